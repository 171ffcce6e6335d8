# Long element names occupied a gateway's imports

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** after four uploads of 12 MB, ordinary files got 429 for minutes.
- **Cause:** the whole path, of up to 16 MB, was scanned for each element.
- **Fix:** the envelope keeps a stack of scopes instead. A path and a namespace have at most 1 KiB, and an element 64 attributes.
- **Cost:** none for real files.
- **Test:** `pacs_import::work_for_one_element_is_limited`.
