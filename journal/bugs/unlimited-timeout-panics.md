# A client with an unlimited timeout panicked

**Found by** a model that tested the `clients` area, as a lead from reading.

**Symptom and cause.** With `ClientConfig::timeout = Duration::MAX`, adding it to the clock overflowed.

**Fix.** The client limits it to a year.

**Test.** `unlimited_timeout_is_accepted`.

**Cost.** No call waits longer than a year.
