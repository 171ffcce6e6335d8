# A file that lacked a message was paid despite its header's count

- **Found by:** a model that read the importer.
- **How it showed:** a business file header (head.002) with `TtlNbOfDocs` 2 and one message passed the check.
- **Cause:** everything in `PyldDesc` counted as harmless.
- **Fix:** the count must be that of the messages, up to the next count.
- **Second find**, by a model that tested this fix: the number of `Pyld` elements was accepted too, since an application header may have one of its own. So a count of 4 passed a file that had lost two of four such messages. Only messages count now.
- **Cost:** a file that counts something else there, such as its headers, needs `--ignore-column TtlNbOfDocs`.
- **Test:** `pacs_elements::message_count_of_a_business_file_header_is_compared`.
