# A gateway passed credits as unreadable after its secret file was repaired

**Found by** a model that read the code of the clients.

**How it showed.** A gateway that had started with a file without an earlier details key went on reporting `details_key_missing` after the whole file was copied, until a request to `/ready`.

**Cause.** The keyring read the file again only for a later key than its current one.

**Fix.** It reads the file again for every page that needs a key which it lacks.

**Cost.** One read of the file per such page.

**Test.** `customer_details::gateway_reads_a_repaired_secret_file_at_once`.
