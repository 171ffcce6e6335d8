# Altered evidence verified, and genuine evidence did not

**Found by** a model that tested the `watchdog` area on real processes, and by earlier reviews.

**Symptoms.** A file verified with another `format`, with signers removed, or with older complaints of the same view. Genuine
evidence failed offline for good once a signer's key was revoked. By reading: a genuine `unconfirmed` record without an
endorser was refused, and f hostile nodes beside one node that lacked a record made `watchdog` report none.

**Cause.** Each signed message verified by itself, and nothing covered their set, which only the ledger decides.

**Fix.** Evidence format 3 has exactly f+1 attestations: signatures under current keys on the digest of the record.
`watchdog export` and `/api/evidence` collect them with a new node query, so a new export also outlives a revocation. Each new
endorsement has a signed flag that demands them, or the file could be relabelled as format 2. An empty answer needs 2f+1 nodes.

**Rejected** (argued). An endorsement that lists its complaints stops the exchange but not the removal, and a hostile endorser lists
what it likes. A receipt of an ordered read needs a member's key, and an auditor has none.

**Cost.** The previous release's `watchdog` and `verify evidence` cannot read evidence that is recorded after the upgrade.
`/api/evidence` needs f+1 nodes. Files of formats 1 and 2 still verify, with `is_attested: false`. In a cluster that began under rule
version 1, a file without any endorsement still verifies, and says that it does not prove why the view ended.

**Tests.** `no_selection_of_signed_messages_passes_for_the_ledgers_record`,
`a_replacement_leaves_evidence_of_which_no_field_can_be_altered`, `a_revoked_key_alone_proves_no_evidence`,
`unconfirmed_evidence_verifies` and `hostile_node_and_lagging_node_cannot_hide_evidence`.
