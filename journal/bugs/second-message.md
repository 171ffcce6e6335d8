# A second message in an XML file was ignored

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** a payment settled beside the camt.056 that cancels it. A pacs.008 as CDATA and an MT103 were neither paid nor reported.
- **Cause:** another message was recognised only below `Document` in the ISO namespace, and all other text of an envelope was discarded.
- **Fix:** any namespace that names another message is refused, and so is text between elements. A value in the envelope must have a listed name.
- **Cost:** an unlisted envelope value needs `--ignore-column`.
- **Test:** `pacs_elements::second_message_is_never_dropped`.
