# The lookups of ids timed out when imports shared a slow uplink

- **Found by:** a model that measured the [lookups of 250 ids](id-variants.md).
- **How it showed:** at a round trip of 300 ms, with files of 250 numeric ids, 2 of 8 concurrent commands on 1 Mbit/s and 2 of 4 on 256 kbit/s ended with exit code 3, and 4 of 4 imports through one gateway on 256 kbit/s settled nothing. Before those lookups each took 1 to 3 s. A single import passed down to 64 kbit/s.
- **Cause:** each import kept 128 reads in flight, whatever the link carried. A request has one read, so they cannot be batched without a new protocol.
- **Fix:** the window starts at 16 reads, and grows to 512 only while their latency is within 150 ms of the lowest. Those three cases then passed, in one run each, and so did 4 imports on 256 kbit/s with 13 nodes, in 170 s through a gateway and 280 s as commands.
- **Tried and dropped:** a minimum of 4 reads and a delay of 100 ms. It shortened the last case to 190 s, but 8 commands on 1 Mbit/s took 112 to 132 s.
- **Cost:** the bytes remain. On a loaded host those imports took 72 to 108 s. A single one took 6 s instead of 12 s on a fast link, 11 s instead of 12 s on 1 Mbit/s, and 33 and 68 s instead of 27 s on 256 kbit/s with 13 nodes.
- **Test:** `read_window_fills_a_fast_uplink_and_keeps_the_queue_of_a_slow_one_short`.
