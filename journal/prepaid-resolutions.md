# The payer's share pays for the decision

**Problem.** An overload must shed new payments and complete those that it has begun (`bugs/overload-starves-acceptances.md`). But any bank can sign a resolution, and an entry node cannot look up
its reservation. Whatever goes ahead must be paid for by somebody's share.

| option | verdict |
|---|---|
| all resolutions go first | Any bank takes the whole capacity with invented ones |
| a decision is charged to the payer that it names | A hostile payee uses up its payers' shares, and a hostile payer's decision blocks the head of the payee's queue |
| credit for every open reservation | Two banks save 540,000 on an idle ledger, and spend them on every node in an overload |
| a ticket per reservation, with the rank that its payer had | The reservations of the first second have the worst ranks, and their instant payments would expire. It also needs a table of all recent keys |
| **credit for executed reservations, which fades in 2 s** | Chosen |

None but the last was built.

## The node

Each executed reservation adds 128 bytes to its payer's usage, and gives its payee two credits on every node. A resolution with credit goes ahead, and does not count towards the payee's own share.
Such resolutions get at most three quarters of a lane while others wait, and the smallest banks come first in the rest.

Every node grants the credit, so a payee could spend it on all of them with copies. A resolution therefore takes one credit per node, and gets all but one back when it ends a reservation in this node's lane. A debt for each ineffective
resolution would be tighter, but a hostile lane can order a correct payee's requests first, and so make all of them ineffective. With the deposit, such a payee still has enough on the correct nodes.

| a hostile bank | gets, by calculation |
|---|---|
| sends resolutions without reservations | its one share, for both of its queues together |
| pays itself or an accomplice | half as many reservations, and their decisions |
| also sends copies or invented decisions to all nodes | two per reservation, where its payer was charged for one. So the payer's share buys 1.5 shares of requests, and moves no more money |
| accepts reservations that it has saved for longer | its one share, since the executed acceptances of all lanes count |
| saves credit on an idle ledger | what it has reserved in the last 2 s, once |
| floods a payee with reservations | its share. The payee's own payments keep theirs |

In the simulator, a payer and an accomplice that floods the nodes with invented decisions get 1.2 shares each on 4 nodes, and 1.3 on 13. A deposit of f+2 credits let them spend what the first second of an overload
had earned on all nodes, for 4.7 shares in the next seconds. With one credit per node that is 2.9, while the payer gets almost nothing.

## The client

The node's part alone left the payee's client as the bottleneck, wherever the payee's own payments exceeded its share. Decisions now have a second send window per node, whose barriers carry a flag.
They also overflow beyond f+2 nodes: six lanes of 13 cannot carry half of the load.

Simulated, with 60 payers and a capacity of 3,000 requests/s. Cells are acceptances per second, and the reservations that were never accepted. Even payees complete 1,340 to 1,580.

| | one payee | which also offers 1,000 payments/s | the same on 13 nodes |
|---|---|---|---|
| the node's credit | 1,563; 0 | 262; 11,661 | not run |
| and the second window | 1,565; 0 | 1,561; 0 | 1,342; 1,679 |
| and small windows on further nodes | | | 1,414; 32 |
| and 2 s before a decision fails | | | 0 unaccepted |

With windows of the usual initial size, each further node got the whole backlog and refused most of it. The payee then reached one more node per 250 ms, sent 21,000 decisions again after refusals, and a decision took up to 4.4 s, against 1.9.

Real processes: 4 nodes, 100 payers, one transfer per request, one run each on a shared host. Cells are completed payments per second.

| limit | 486e590 | the node's credit | with the client | even payees, with both |
|---|---|---|---|---|
| links | 117 to 212 | 3,012 | 5,104 | 4,974 |
| one processor | 162 | | 7,727 | 5,227 |

Through gateways, all 12,000 instant payments settled with the node's credit alone.

## Left

- Only the first 128 resolutions of a request count as one operation. With all of them so, a model that tested slow links had 76 to 89 requests of 4,000 invented resolutions ordered, against about 50, which halved the other banks' shares. With the weight it was 66 against 48, in one run.
  The cause remains: a request of any size passes whenever the queue is empty. Large requests of transfers take 8 shares in the simulator (`large_requests_of_one_bank_take_at_most_two_shares_of_an_overload`, expected to fail).
  Holding them back needs evidence of an overload that their own admission does not cause, or it would slow every import.
- A request with over about 450 decisions waits behind the bank's large uploads in the client.
- A payee that decides seconds after a burst of reservations has only its own share for that.
- A payee's feed uses unordered queries, which the fair queue does not hold. Its ordered reads count towards its own share.
