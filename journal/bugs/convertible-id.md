# An id that a spreadsheet had converted paid twice

**Found by** a model that rewrote 2,067 ids in a spreadsheet.

**How it showed.** 32 of them paid again: day and month had swapped, or the id had become a serial number, a time or a rounded number.

**Cause.** A guard recognises another spelling of a value. These rewrites change the value.

**Fix.** Such an id is refused at its first use in a CSV file, before any row is sent. The import asks the ledger whether it is new, so a repeat of an earlier
file still gets its outcomes. `--allow-ambiguous-ids` lifts the refusal.

An id that was paid by 0.3.0 or with that option can still pay again as a serial number: `paid_id_that_becomes_a_serial_number_is_not_paid_again` is expected
to fail.

**Cost.** Files with dates as ids need a prefix or the option.

**Tests.** `deduplication::new_ids` and `id_whose_rewrite_no_guard_recognises_is_refused_from_its_first_use`.
