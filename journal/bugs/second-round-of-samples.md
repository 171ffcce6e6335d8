# Hostile entry nodes cost a bank a second round of samples

**Found by** the models that wrote the client's tests of collusion and of a censor in a slow cluster.

| in the client's model | cause | fix | before | after |
|---|---|---|---|---|
| a censor, while receipts take 1.5 s | A queue could explain the first samples | An overtaken node must order something within half a latency | 5.9 s | under 4.2 s |
| four nodes order only the samples of 1,000 requests | The requests went to a colluder next | No correct node reorders a class, so they go to f+1 nodes at once | 1.9 s | 0.95 s |
| the same with 5,000 | Those that waited for a send window went to one node only | They spread when they are sent | 3.9 s | 0.96 s |

**What failed.** Moving the requests of the second node without counting the move cost 1.65 s instead of 1.2 beside three censors.

**Cost.** One node that reorders can have a bank's backlog sent to f+1 nodes, which took two nodes before. None of this ran on real processes.

**What remains.** A node that reads slowly ahead of three colluders costs 1.85 s (`slow_reader_and_its_colluders_delay_a_burst_at_most_1500_ms`, expected to fail), and nodes that take turns 1.59 s.

**Tests.** `censoring_entry_node_in_a_slow_cluster_delays_a_bank_at_most_4200_ms`, and the `colluding_entry_nodes_*` of `collusion.rs`.
