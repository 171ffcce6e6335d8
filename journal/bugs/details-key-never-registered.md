# A gateway gave up registering its details key, and reported ready

- **Found by:** a model that tested the messages on running processes.
- **Symptom:** After one error at its first start, such as a secret file that could not be written for 3 s, every pacs.008 to the bank was rejected for good while `/ready` was 200.
- **Cause:** The registration ended at any error that a caller should not retry, and the readiness check took a missing key for success.
- **Fix:** The gateway retries until the ledger has a key. The readiness check registers a missing key itself, and fails with the cause. That also covers a key that a resumption has rolled back.
- **Cost:** A gateway that cannot write its details secret is never ready, even if its bank sends no details.
- **Test:** `gateway::recovery::details_key_is_registered_once_its_secret_can_be_written` in `dimora`.
