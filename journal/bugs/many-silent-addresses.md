# More than 8 silent newer addresses hid a node from clients

- **Found by:** a model, by reading.
- **Symptom:** The address that works was dialled after the client's connect timeout of 2 s.
- **Cause:** A node's addresses were dialled 250 ms apart, newest first, however many it has had.
- **Fix:** All are dialled within 1 s.
- **Cost:** With more than 4 addresses, former ones are dialled sooner.
- **Test:** `oldest_address_is_dialled_in_time_after_many_silent_ones` in `dimora-transport`.
