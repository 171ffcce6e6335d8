# A returning node voted from 1,024 blocks behind

A node that restarts, or has been far behind, took the voting role once it was within two windows of its peers: 20 s at 20 ms per block. It could ack no batch then, because its lanes held
their whole budget of unexecuted bytes. Its peers counted it towards their quorum, and `status` showed the role `voting`. The margin in `status` left it out only while it was over 3 s behind.

It now stays `catching_up` until it needs no range of blocks, which is at most 64 blocks behind. A node that has been voting still stops only two windows behind, because one certificate can commit
a whole window (W8). If the quorum needs the returning node, the ledger stands still and the node closes the distance at its full rate.

Test: `node_neither_votes_nor_serves_banks_until_it_has_the_missed_blocks`. It replaces a test that required the early vote.
