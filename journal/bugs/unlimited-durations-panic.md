# An unlimited duration panicked the client's timer

**Found by** a model that tested the `clients` area.

**Symptom.** With `Duration::MAX` as `idle_timeout`, `probe_interval` or `resend_delay`, calls panicked, failed with
`Closed`, or went on without a timer.

**Cause.** Adding the value to the clock overflowed. [The earlier fix](unlimited-timeout-panics.md) limited only `timeout`.

**Fix.** The client limits all six durations of `ClientConfig` to a year, in one function.

**Test.** `request_times_out_although_another_duration_is_unlimited`.

**Cost.** None of them lasts longer than a year.
