# An import's JSON result had many lines

- **Found by:** a model that tested the clients.
- **How it showed:** `--json` printed one line per transfer, although a result is documented as one line.
- **Cause:** the streamed report separated its items with line ends.
- **Fix:** it uses commas only, in the dry run and the gateway too.
- **Cost:** a reader that counted lines for progress must count items.
- **Test:** `import::json_result_is_one_line`.
