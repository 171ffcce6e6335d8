# Feeds that resumed together delivered nothing

**Found by** a model that tested the `clients` area on real processes.

**Symptom.** 80 feeds, each 256 credits of bulk requests behind, delivered nothing in 180 s. One feed on a link of 2 Mbit/s did the same. The testbed had hidden it by reading fewer pages at once.

**Cause.** A node decoded a whole request per entry, in slices of 128 entries. The client asked for 1,000 entries, added f nodes every 500 ms, discarded everything after 10 s and asked for the same again.

**Fix.** The size of a query follows the time that earlier ones took (`history.rs`), and the delay before further nodes are asked grows. A node decodes one transfer, sizes its slices by time, and stops a query after 10 s. The testbed reads 8 pages per bank again. The 80 feeds now finish in 27 s on 3 cores, with a development build.

**Cost.** A new client's first 1,000 entries take five queries instead of one.

**Test.** `feed_advances_while_the_nodes_answer_only_small_queries_in_time`.
