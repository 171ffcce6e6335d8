# A hash that resembles a version 7 UUID could never be paid

- **Found by:** the models that tested payment files and the clients.
- **How it showed:** 1 in 10,000 MD5 digests got `created_too_long_ago` in every run.
- **Cause:** any time since 1970 in such bits dated the transfer.
- **Fix:** a time before December 2026, when no ledger existed, dates nothing.
- **Tried and dropped:** the ledger's genesis as the bound, which no cluster file records; dating only the hyphenated form, which takes the protection from a compact id.
- **Cost:** the chance is not zero, and grows by 1 in 570,000 each year (computed). No rule can tell such a hash from a real id of that time.
- **Test:** `dates::version_7_id_dates_its_transfer`.
