# Unregistered keys drew 18 times their byte rate

- **Found by:** a model that tested the guards against tolerated parties, on running processes.
- **Symptom:** 200 connections that asked for a page of updates of 299 kB got 36 MiB/s, against a limit of 2 MiB/s.
- **Cause:** The debt of unregistered keys stops at one second, so that reconnecting cannot delay all of them without a limit. That also applied to answers, which were free while the debt was full.
- **Fix:** A large answer to an unregistered key waits for those before it, and is then charged in full. The debt exceeds its cap by one answer at most, and a connection that is evicted leaves the queue uncharged.
- **Not taken:** Refusing large answers while the debt is full would let a flood keep a node with a new key from its updates for ever.
- **Cost:** During such a flood an unregistered key's large answer waits for up to 256 others. Small ones, such as `status`, do not.
- **Test:** `fair_shares::large_answers_on_many_connections_keep_to_the_rate_of_unregistered_keys` in `dimora-node`.
