# A vote vector left its node before its sync, inside a lane's certificate

**Found by** seeds 717216, 801122 and 805710, among 14,500 fresh ones.

**How it showed.** Node 0 had a disk that took 1.5 s per sync, and was killed. After its restart a peer showed it a vote vector one sequence number above
the last one in its journal, so it reported the loss of an intact disk. The first guess was that an interrupted start had cut the journal. A trace of the
group commits showed that the vote vector had never been written.

**Cause.** A node's acks count in a lane once they are durable, and since 54269283 a node with a slow disk serves a lane's certificate without waiting for
the group commit. But the certificate of an epoch's origin took the vote vectors from `Peers`, which holds the node's own from the moment of signing.
A vote vector also holds the votes, so a node that then crashed could forget a vote that a peer held. 2d7b256 sent every certificate after the group commit.

**Fix.** While a group commit is in flight, that certificate takes the node's previous vote vector. Leaving the node out instead could starve the
certificate, since a busy node nearly always has a group commit in flight. No other message that is sent at once holds a vote vector of its sender.

**Tests.** The simulator noticed this only if the node crashed before the sync. It now searches every message of a correct node for the signature of its unsynced
vote vector. With such a check, 13 of 48 runs of 20 s with a slow disk and an owner that abandons its epochs failed.
`certificate_of_an_origin_holds_no_ack_before_its_sync` has five of them, and `origin_ack_before_sync` is a planted bug.
