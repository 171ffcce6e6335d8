# Hostile entry nodes and primaries exceed the bounds on a bank's wait (open)

- **Found by:** the coalition search and two written trials (`../review-late-proposals.md`), and the client's test model.
- **Symptom:** In the cooldown a bank waits 5.0 s under one hostile primary and 6.5 s under four, against bounds of 4.2 and 5.8 s. Four colluding entry nodes delay a burst by 1.9 s, against 1.5 s.
- **Cause:** The waits add up: 0.8 s until a correct node has the request, the 3.3 s that the cooldown grants a paused primary, and 0.7 s for each hostile successor. A hostile primary can act exactly like a paused one. The client sends a request to f+1 nodes only after two have held it.
- **Fix:** None. Two attempts were run and dropped:

| attempt | gain | why it was dropped |
|---|---|---|
| a new-view timeout of 250 ms or twice the backups' latency, and 3.05 s in the cooldown | `drop-fill-four-stalls` 6.45 to 5.42 s, `worst-of-7` 4.67 to 4.22 s, `drop-fill-stall` 4.98 to 4.74 s | One primary still misses its bound. The simulator's tests of view changes passed, but on busy hosts a correct successor's stall was 0.4 to 1.1 s, and a pause of 3 s already outlasts the 3.3 s there. |
| a request of up to 16 KiB goes to f+1 nodes once one has held it | 1.9 and 1.6 s become at most 0.95 s, and all tests of the dispatcher pass | A slow uplink makes a correct node look like a holder. With 13 real nodes, 4 Mbit/s and bursts of 40 and 100 requests of 11 KB, 33 and 21 requests timed out, against 0 and 7 without it (one run each). |

- **Tests:** `long_waits::dropped_request_and_a_stall_in_the_cooldown_stay_within_the_bound` and the client's `colluding_entry_nodes_delay_a_bank_at_most_1500_ms`, both expected to fail.
- **Cost:** None: nothing changed.
