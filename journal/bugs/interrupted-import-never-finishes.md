# On a cold id index, an interrupted import could never be finished

- **Found by:** a model that tested the client on running processes.
- **Symptom:** Each further run of a file with 10,000 paid rows ended with `overloaded` after 1,000 to 3,000 of them, and never reached the unpaid rows.
- **Cause:** A node admits a request of old ids whole, and then refuses further ones until the bank has repaid their read time, for about 35 s. The import gave up after the timeout of 10 s, and each run starts at the first row.
- **Fix:** An import submits a request that was refused as overloaded again for 60 timeouts instead of one. A request that waits for a [rate limit](limit-on-one-kind-blocks-all-requests.md) ends as `Overloaded`, never as `Timeout`, so it is always submitted again.
- **Cost:** In a lasting overload an import waits 10 minutes before it stops. The run is as slow as the limit on old ids makes it.
- **Result:** The file of 11,000 rows finishes in one run of 61 s.
- **Test:** `timeouts::client_of_an_import_waits_for_a_rate_limit_that_outlasts_the_timeout` in `dimora-client`. No test runs an import against a cold index.
