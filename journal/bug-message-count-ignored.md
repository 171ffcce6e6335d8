# A file that lacked a message was paid despite its header's count

- **Found by:** a model that read the importer.
- **How it showed:** a business file header (head.002) with `TtlNbOfDocs` 2 and one message passed the check.
- **Cause:** everything in `PyldDesc` counted as harmless.
- **Fix:** the count must be that of the messages, or of the `Pyld` elements, up to the next count. The schema allows an application header a `Pyld` of its own, and does not say whether that counts.
- **Cost:** a file that counts something else there needs `--ignore-column TtlNbOfDocs`.
- **Test:** `pacs_elements::message_count_of_a_business_file_header_is_compared`.
