# A hung name lookup took a thread per redial, and delayed a command's exit

- **Found by:** a model that compared our use of libraries with their documentation.
- **Symptom:** With a resolver that does not answer, each redial occupied another of the runtime's blocking threads, and a command that had timed out did not exit before its lookups.
- **Cause:** `tokio::net::lookup_host` runs `getaddrinfo` as a blocking task. A timeout drops only its handle, and a runtime's shutdown waits for it.
- **Fix:** A process runs one lookup per address at a time, on a thread that belongs to no runtime, and every dial waits for that one. A lookup that is slower than one attempt now serves a later attempt.
- **Not chosen:** `Runtime::shutdown_background` would end the wait only in our own programs, and keep the threads. A resolver in Rust would bypass the host's `nsswitch.conf`.
- **Cost:** One short-lived thread per lookup. A name cannot be resolved again until its running lookup returns, which the system's resolver timeouts bound.
- **Test:** `resolver::tests::hung_lookup_is_shared_by_redials_and_does_not_block_the_runtimes_shutdown` in `dimora-transport`.
