# A renewal signed a header that the node had never derived

**Found by** a model, reviewing the saved headers (`review-storage-3.md`).

**How it showed.** f hostile nodes and a stolen key certified false results for genuine blocks in a repair. The node later signed
such a header under its current key, so a false receipt verified.

**Cause.** A renewal signed the stored certificate's header. A repair, an adopted archive and a restore from a checkpoint store
certificates without executing their blocks.

**Fix.** The file `unconfirmed-heights` lists those blocks before their certificates are stored. The node signs none of them until
an execution has given the header. An equal header confirms the certificate, and another one is saved beside it. The first refused
renewal starts the execution from block 1.

**Not chosen.** Signing while unrevoked keys certify the header: before the revocation the stolen key counts, and this node's
signature would outlast it.

**Cost.** A node that prunes never renews a repaired block. Any other needs one execution from block 1 first. Certificates that an
earlier release has stored still count, since nothing tells which ones it took on trust.

**Test.** `headers::a_header_from_a_repair_*` and `a_header_from_before_a_restored_checkpoint_*`.
