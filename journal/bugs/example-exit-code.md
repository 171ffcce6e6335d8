# The example client reported a settled payment as rejected or not sent

**Found by** a model that tested the `clients` area on real processes.

**Symptom.** `examples/pay.py` exited with 1 or 2 after a proxy's JSON error page, or when its output was on a full disk.

**Cause.** It took any JSON for an answer of the gateway, and an uncaught exception exits with 1.

**Fix.** Only the documented pairs of HTTP status and `status` are final, and anything else is retried. After the first send no exception changes the exit code.

**Test.** `json_error_page_of_a_proxy_is_retried`, `failed_output_leaves_the_exit_code_of_the_outcome`.

**Cost.** A proxy's permanent error is retried until the example gives up, and is then reported as unknown.
