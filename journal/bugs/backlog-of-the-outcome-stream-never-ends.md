# `ledger watch` never got through a backlog on a slow link

- **Found by:** a model that tested the clearing house's tools on running processes.
- **Symptom:** Behind by 30 blocks of 1.3 MB, on a downlink of 30 Mbit/s, `ledger watch` printed nothing in 90 s and downloaded 338 MB. At 8 Mbit/s the day's export failed after a quarter of its rows.
- **Cause:** 16 ranges were in flight whatever their size. Each was requested from a further node every 500 ms although it was arriving, and was dropped at a fixed deadline. A connection counted as silent until a whole message had arrived.
- **Fix:** The connection reports the parts of a large message. They end its silence, and stop the timeout of that node's queries while they arrive at 100 kbit/s. All streams of a client share a [window of bytes](../byte-windows.md). A further node is asked when the downlink is idle, or when a download takes 2.5 times as long as the best recent rate needs. Each download has its own task, so a caller that does not poll the stream causes no timeout.
- **Sibling:** Queries that need f+1 equal answers also asked further nodes, and timed out, while their answers were arriving. The time in which f+1 answers arrive now postpones both.
- **Result:** The backlog takes 15 s and 55 MB, and the export 25 s for 25 MB.
- **Cost:** A hostile node that sends its range slowly holds the first download of a client for 2.5 times what it would need at 1 Mbit/s, or 24 s per MiB, instead of 500 ms, and an extract for 6 s. That time doubles for each further hostile node. Once a correct node has delivered a range, its rate is the measure.
- **Tests:** `slow_link::every_large_call_finishes_on_a_slow_link_without_repeating_its_bytes` in `dimora`, and `tests::queries` in `dimora-dispatch`.
