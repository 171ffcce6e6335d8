# Large requests were resent while their node was still relaying them

**Found by** the model that sent requests of 1.9 MB over links of 400 Mbit/s. Each was ordered twice, and small banks waited 7.8 s.

**Cause.** The entry node needs 460 ms to send one to its peers. The client resent it after 300 to 500 ms, four at a time, and moved all of them when a small request behind them was overtaken.

**Fix.** Once a node has read a large request, it gets 1 s per 2 MiB more, at most 500 ms. One is resent at a time, and only the copy of a large one moves the others (`relay.rs`).

**Not built.** The second node could hold such a copy instead. The bank would wait as long, and upload four copies. A delay that each bank learns comes too late, since each sends only three such requests.

**Gain and cost.** This change alone left 3.2 s and 29% of copies, since the nodes also fetched each batch again. With that fixed too: 1.01 s and 8.7% of the requests, in one run each. A censor holds such a request for up to 500 ms longer, and the tests of the bound of 1.5 s are unchanged.

**Tests.** `large_requests_on_links_with_spare_capacity_are_ordered_once`, `large_requests_that_their_node_is_relaying_are_sent_once`, `large_request_that_a_node_has_read_is_resent_by_1_s`.
