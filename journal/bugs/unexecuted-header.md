# A renewal signed a header that the node had never derived

**Found by** a model, reviewing the saved headers (`../review-storage-3.md`).

**How it showed.** f hostile nodes and a stolen key certified false results for genuine blocks in a repair. The node later signed
such a header under its current key, so a false receipt verified.

**Cause.** A renewal signed the stored certificate's header. A repair, an adopted archive and a restore from a checkpoint store
certificates without executing their blocks.

**Fix.** The file `unconfirmed-heights` lists those blocks before their certificates are stored. The node signs none of them until
an execution has given the header. An equal header confirms the certificate, and another one is saved beside it. The first refused
renewal starts the execution from block 1.

**Not chosen.** Signing while unrevoked keys certify the header: before the revocation the stolen key counts, and this node's
signature would outlast it.

**Earlier releases** have no such list, so the first start lists every height. A listed certificate still counts if its segment has the sequence
numbers of a group commit, or a compaction's order of records, since no repair or restore writes either. Counting only certificates with the node's own reply
was rejected: a certificate takes the f+1 lowest node numbers, so most nodes would renew nothing.

**Cost.** A node needs one execution from block 1 before it renews such a block, also after a restore by an earlier release.

**Open.** A snapshot that is forged while the stolen key counts has a valid certificate, and the nodes' answers can be forged in the same way. The restored node
derives false headers until it meets f+1 replies and halts (`headers::a_snapshot_that_is_forged_under_a_stolen_key_gives_no_header`, expected to fail).

**Test.** `headers::a_header_from_a_repair_*` and `a_header_from_before_a_restored_checkpoint_*`.
