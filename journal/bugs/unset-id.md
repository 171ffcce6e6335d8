# Two payments under the nil UUID both read `settled`

**Symptom.** A caller that left its UUID field unset sent every payment under the nil UUID. The second one with equal details was a duplicate, so it
read `settled` and moved nothing.

**Cause.** Any UUID was returned before the check for missing values, a UETR had no such check, and the check compared a list of exact spellings.

**Fix.** `unset_id.rs` runs first, for text ids and UETRs. It uses forms where it can: no letter or digit, an unexpanded template, or over
20 digits that are all `0` or all `f`. The word list ignores case and punctuation. Its first version stripped only brackets and hyphens, and took `NOT_PROVIDED`, `N.A.` and `.` as ids.

**Not refused.** `0` and `0000` are also the default of an integer, but counters start there, and a file that repeats one is refused for its duplicate id.
`00000000-0000-4000-8000-000000000000` is the first id of a counter too.

**Test.** `value_of_an_unset_field_is_no_id`, `nil_uuid_is_refused_as_a_new_id_and_its_status_can_be_read`.
