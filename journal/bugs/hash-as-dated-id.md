# A hash that resembles a version 7 UUID could never be paid

- **Found by:** the models that tested payment files and the clients.
- **How it showed:** 1 in 10,000 MD5 digests got `created_too_long_ago` in every run.
- **Cause:** any time since 1970 in such bits dated the transfer.
- **Fix:** an id without hyphens dates its transfer only from 2022 on, the year in which the layout of version 7 was published. A hyphenated id from before then does so only if the transfer has no other date.
- **Tried and undone:** no date before December 2026, in any form. A model that tested it saw that a real id from before then was paid, and paid again after the id window. Dating only the hyphenated form does the same to a compact id.
- **Sibling:** an id over a day ahead was undated at first and dated later, so its repeat could pay again. A hyphenated one now dates its transfer up to a year ahead, and gets `created_in_future`.
- **Cost:** no rule can tell a hash from a real id of the same time, so the side that never pays twice wins: 1 in 114,000 compact hashes is not paid, and 1 in 570,000 more each year (computed). For hashes that are written with hyphens, as two testers showed, it stays 1 in 10,000 unless the transfer has a date.
- **Tests:** `dates::version_7_id_dates_its_transfer_unless_it_is_probably_a_hash`, `repeats::hash_with_the_bits_of_an_old_version_7_id_is_paid_by_every_interface`.
