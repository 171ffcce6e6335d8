# A signal during the lookups of ids killed an import silently

- **Found by:** a model that tested the [lookups of 250 ids](id-variants.md) on a slow uplink.
- **How it showed:** SIGTERM ended `transfer import` without a message or exit code 3. The gateway finished all lookups, for 20 s, before it reported the file as `not_sent` and exited.
- **Cause:** both began to observe signals only after the lookups, which had taken milliseconds before.
- **Fix:** a signal cancels the lookups. The command exits with 3, and the gateway reports every row as `not_sent`.
- **Cost:** none. A signal while the command still reads the file ends it by the default action, before anything is sent.
- **Tests:** `import::signal_during_the_id_lookups_exits_with_3`, `gateway_streams::shutdown_cancels_the_id_lookups_of_an_import`.
