# Payments settled with details that their payee could never read

**Found by** a model that tested the clients on real processes.

**How it showed.** A resumption rolled back the payee's details key 2, and the payee registered another key 2. Every payment from a payer's running gateway then settled with `details_unreadable`.

**Cause.** The keyring cached keys without an end, since the ledger refuses an outdated number. A resumption uses numbers again. The client also signed a request that was in flight for the new era, with its old seals.

**Fix.** The cache belongs to one era, and takes no answer to a read that began in another. A request with details is never signed again: the keyring seals it again. Seals and signature are from one era, so the nodes' check of the signature is also one of the seals.

**Rejected.** A hash of the key in each transfer would let the ledger decide, but changes the format and adds bytes to every payment.

**Cost.** A payment with details that executed just before the disaster, and whose call spans it, is reported as a duplicate. A program that submits its own sealed details gets an error at a resumption, and must read the keys again.

**Tests.** `resume::positions::details_keys::cached_keys_end_with_their_era`.
