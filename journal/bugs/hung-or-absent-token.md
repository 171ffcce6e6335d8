# A token that hung froze the gateway, and one that was briefly away never signed again

- **Found by:** two models that reviewed the code and tested the messages, with SoftHSM. No hardware was tested.
- **Symptom:** While one signature took 27 s, the gateway answered nothing, not even `/health`, and commands ignored `--timeout`. After the token had been away for two payments, every signature failed until a restart.
- **Cause:** The module was called under a mutex on the runtime's workers, so each waiting task blocked one more, until no timer ran. The module was initialized once, and kept the token as lost.
- **Fix:** One thread makes all calls. A caller hands its worker to other tasks, and waits at most `--timeout` from the start of the call in progress, so behind a hung call the others fail at once. The readiness check has its timeout in another task. Each new login finalizes and initializes the module first.
- **Not taken:** An asynchronous `Signer` would break the library's users, and the TLS handshake signs synchronously anyway.
- **Rest:** Over 512 callers that start within one timeout use up the runtime's threads, until that timeout ends. `admin sign` and `cluster found` wait without a limit, since a token may ask a person for approval.
- **Cost:** Two switches of threads per signature in a token; not measured.
- **Test:** `token_thread::tests` and `bank_keys::bank_and_operator_sign_in_a_pkcs11_token` in `dimora`.
