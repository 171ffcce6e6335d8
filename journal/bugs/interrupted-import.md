# An interrupted import ended without an answer

- **Found by:** models that tested payment files and the clients, and one that read the code.
- **How it showed:** on SIGTERM the gateway cut an import's report after 11 s. SIGHUP killed `transfer import` without exit code 3.
- **Cause:** the gateway went on sending, with a drain time for one transfer. The command had no handler for SIGHUP.
- **Fix:** the gateway stops sending, reports the rest as `not_sent`, and starts its drain time after the last import or export. The commands handle SIGHUP, unless it is ignored as under `nohup`.
- **Cost:** a caller that reads slowly delays the gateway's exit.
- **Test:** `gateway_streams::shutdown_ends_an_import_with_a_status_for_every_row`, `import::import_is_unknown_after_a_hangup_or_a_closed_pipe`.
- **Second find**, by a model that tested this fix: over HTTP/1.0 the report is collected first, and its permit ended there, so SIGTERM still cut it after 11 s. The response's body now holds the permit (`response_over_http_1_0_holds_its_permit_until_it_is_read`).
- **Third find**, by the same model: while its standard output was not read, `transfer import` ignored SIGTERM, because the write blocked the thread that polls the signals. It now writes on another thread. If standard error or a terminal blocks too, a further thread exits with 3, which can leave the report's temporary file. It first waited a fixed 10 s, so that a slow process could print its advice; it now waits only while standard error accepts output, and for 1 s more (`only_a_full_pipe_is_blocked`, `signal_ends_an_import_whose_standard_error_is_blocked_too`, `import_is_unknown_after_a_hangup_or_a_closed_pipe`).
