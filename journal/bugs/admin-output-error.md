# `admin submit` funded a bank and exited with 2

- **Found by:** a model that read the public interfaces.
- **Symptom:** With standard output on a full disk the exit code said "bad input", and no receipt was written. A closed pipe gave 141 and no receipt.
- **Cause:** The error of printing was returned, and a broken pipe ended the process inside the print function.
- **Fix:** A failed print is a warning that holds the result. A broken pipe is an error value, which only `main` turns into 141.
- **Cost:** `transfer send` into a closed pipe now exits with 3, as for any other failed output.
- **Test:** `admin::executed_command_exits_with_0_and_has_its_receipt_if_standard_output_fails`.
