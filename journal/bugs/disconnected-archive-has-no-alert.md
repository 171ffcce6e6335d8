# A disconnected archive raised no alert

**Found by** a model that tested the archive on real nodes.

**Symptom and cause.** After the server of the archive's mount had exited, the measurement failed, so `dimora_archive_available_bytes` kept its last value.

**Fix.** It is 0 while the measurement fails.

**Test.** `an_archive_has_no_available_space_while_its_measurement_fails`.

**Cost.** After a longer failure, the alert's trend can last for up to six hours.
