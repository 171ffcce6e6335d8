# Two hostile entry nodes could keep a bank's requests

**Found by** a model that reviewed flow control, by reading. It was then shown in the client's model of the cluster.

**How it showed.** Two nodes refused each request and then sent a pong. Of 500 requests, 299 timed out.

**Cause.** A pong ends a node's back-off, so each request went back and forth between the two. Only four at a time are resent.

**Fix.** A request remembers up to f nodes that have failed it, and avoids those that no longer have a recorded failure. Avoiding all of them caused a needless resend after a real overload.

**Cost.** None measured.

**Test.** `collusion::entry_nodes_cannot_end_their_own_backoff_to_keep_requests`.
