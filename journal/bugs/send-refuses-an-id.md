# `transfer send` refused an id that the gateway pays

- **Found by:** a model that tested the clients.
- **How it showed:** `--id 20270109-1030-0001-01` exited with 2, as a cut UUID.
- **Cause:** the command had its own copy of that check, without the exception for a date and a counter.
- **Fix:** the copy is deleted, so every interface uses `parse_text_id`.
- **Cost:** a cut UUID whose first 16 digits are all decimal, about 1 in 1,200, passes here as it does elsewhere.
- **Test:** `repeats::date_with_a_counter_is_an_id_and_a_cut_uuid_is_none`.
