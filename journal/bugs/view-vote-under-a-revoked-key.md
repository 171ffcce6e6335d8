# A stored vote under a revoked key completed a view certificate

**Found by** the simulator: seed 400565.

**How it showed.** A node entered a view, and a correct peer blamed it for an invalid view certificate.

**Cause.** The node counted the stored statement of a key that had been revoked since. It left that statement out of the certificate, which then had
only 2f.

**Fix.** The count leaves it out too.

**Cost.** None.

**Test.** `revoked_keys::stored_vote_for_a_view_stops_counting_when_its_key_is_revoked` in `dimora-sim`, and the seed.
