# A later XML declaration was ignored

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** in concatenated messages, `Müller-7` became `MÃ¼ller-7`, derived a new id and was paid again.
- **Cause:** only the first declaration was read.
- **Fix:** a later declaration must name the same encoding. Text that is valid UTF-8 is refused under another encoding, whether an option or a declaration states it.
- **Cost:** such documents must be imported separately.
- **Test:** `encodings::later_declaration_must_name_the_same_encoding`, `utf8_is_never_read_in_another_encoding`.
