# The node's threads

Thirteen nodes have 10 cores for 40,000 requests/s, and signatures alone need about half of that. At
4 ms intervals a node receives an estimated 8,000 peer messages a second whatever the load, so the shell's cost is mostly
wake-ups.

## Options

Only the last was built. The others were rejected by counting wake-ups per message.

| layout | wake-ups per peer message |
|---|---|
| a multi-threaded runtime, and the core on a thread behind a channel | two: the reader, then the core |
| the core as a task of a multi-threaded runtime | one, and more whenever its sends wake idle workers |
| **the core and the peers' sockets on one single-threaded runtime** | at most one, shared by all messages that are ready |

The risk of the chosen layout is that socket work delays the core. So what grows with load or with
strangers is elsewhere: handshakes and HTTP on `accept`, and client sessions and the twelvefold
encryption of the own lane on `banks`. What remains is charged to each link's CPU budget. Incoming
batches are still decoded on the core thread, and at the highest batched rates that is the first
thing to move.

The commit thread puts a group commit's votes into the send queues itself, so no code path holds a
vote that could be sent before its sync.

## One verification for all lanes

At the reference load a batch has about 12 requests, and a signature costs 17 µs in a batch of 16
against 10 µs in one of 256. So the verifier merges every lane's batches and the node's own admissions
into one round. Merging lets one bad signature fail everybody's round. A lane can do that once, since
the core stores nothing above an invalid batch. A bank could do it for ever, so after one invalid
signature it is verified alone for 30 s.

## First profile

The reference scenario on a host at load 93, so the figures are inflated. Cores for all 13 nodes:
`verify` 9.1, `core` 3.2, `execute` 1.7, `banks` 1.5, `accept` 0.7, `commit` 0.5. We had expected the
wake-ups to come first, and the signatures did. The 0.7 on `accept` was not expected at all: when
receipts are late, banks connect to further nodes, and thousands of handshakes arrive just when CPU is
short. On a thread of their own they cannot block votes or receipts, but they still compete for cores.

## Stopping

A failed write does not put the node into a degraded mode. Any thread's end stops all threads and
closes all sockets. Peers and banks then react as to a crash, which is the best-tested fault, and no
request handler needs to check a flag.

On SIGTERM a master primary resigns first. With 13 idle nodes on loopback it entered the next view
5 ms after the signal and had stopped after 23 ms. The cost is one `handover` record in the ledger per
stop.
