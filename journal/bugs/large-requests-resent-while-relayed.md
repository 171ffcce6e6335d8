# Large requests were resent while their node was still relaying them

**Found by** the model that sent requests of 1.9 MB over links of 400 Mbit/s. Each was ordered twice, and small banks waited 7.8 s.

**Cause.** The entry node needs 460 ms to send one to its peers. The client resent it after 300 to 500 ms, four at a time, and moved all of them when a small request behind them was overtaken.

**Fix.** Once a node has read a large request, it gets 1 s per 3 MiB more: at most 500 ms, or 750 ms behind another. Small ones of those are resent one at a time, and only the copy of a large one moves the others (`relay.rs`).

**What failed.** The first version added the time of all earlier large requests while any got receipts, and always resent one at a time. It had no copies in the simulator. But a model that tested it on real processes had censors hold
four requests of 1 MB for 2.5 to 3 s, and one of 21 kB for up to 6.7 s, against the promised 1.5 s. A move also restarted the allowance at the same node. Without any allowance for an earlier request, 27% were copies.

**Not built.** The second node could hold such a copy instead. The bank would wait as long, and upload four copies. A delay that each bank learns comes too late, since each sends only three such requests.

**Gain and cost.** The first version alone left 3.2 s and 29% of copies, since the nodes also fetched each batch again. With that fixed too, it gave 1.01 s and 8.7% of the requests, in one run each. The final version gave 1.16 s and 5.6%, and the censored bursts waited 0.9 to 1.4 s. A censor now holds such a request for up to 750 ms longer than before.

**What remains.** The simulator has 5.0% of copies. The third request in a row on one lane needs 1.4 s, and the client cannot tell that from a censor (`large_requests_on_links_with_spare_capacity_are_ordered_once`, expected to fail).

**Tests.** `large_requests_on_links_with_spare_capacity_are_rarely_ordered_twice`, `large_requests_that_their_node_is_relaying_are_sent_once`, `censoring_entry_nodes_hold_a_burst_of_large_requests_at_most_1500_ms`, `receipts_of_other_large_requests_give_a_censor_no_time`.
