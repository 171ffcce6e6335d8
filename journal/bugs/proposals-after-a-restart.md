# Each restart let a node store another window of uncommitted proposals

**Found by** a model that wrote the threat model, by reading.

**How it showed.** In a unit test, a restored master with four windows of uncommitted proposals accepted a fifth.

**Cause.** The backlog was measured only on entering a view.

**Fix.** It is also measured after the journal is read. Each view without a commit still adds one proposal. That stays open: a view commits its base
only through a new proposal, which can become the ancestor of a hidden lock, so an absolute bound would end liveness. A bound of five windows was
written and run: it held, and the node then accepted no proposal in 100 further views, so nothing could ever free the backlog. Dropping the oldest instead
loses the only copies of a hidden lock's ancestors. What is left is a view that commits its base without a new proposal, which changes the protocol.

A start also drops the proposals below its log and its lock. The simulator's `Memory` check had excused whatever a process read from its journal. It no
longer does, and seeds 180 and 500 failed it until this change.

**Cost.** None.

**Test.** `instance::tests::restart_opens_no_window_once_four_are_stored` in `dimora-consensus`.
`views_without_a_commit_stay_within_five_windows_of_proposals` is expected to fail.
