# A UTF-8 byte order mark did not override a stated encoding

- **Found by:** a model that tested the clients.
- **How it showed:** a file that was saved again as UTF-8 got new ids under `--encoding`, and was paid twice.
- **Cause:** `encoding_rs_io` keeps the explicit decoder at a UTF-8 mark when `utf8_passthru` is set.
- **Fix:** a mark discards the stated encoding before the decoder is built. If that changes an id, the file is refused, with a warning about earlier imports.
- **Tried and dropped:** reading such an id as UTF-8 without a word. A second model showed that a file which the last release had paid under the garbled id was then paid again.
- **Cost:** such a file needs `--encoding utf-8`.
- **Test:** `encodings::utf8_is_never_read_in_another_encoding`.
