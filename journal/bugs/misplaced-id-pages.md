# Intact pages of another ledger hid an id

**Found by** a model, reviewing a later id index.

**How it showed.** With another ledger's file of the id log under the same name, a node took repeated ids for new ones, and its
results differed from the certificates.

**Cause.** A page is checked against its own file's salt, and a start checks the digests of only the newest files. An entry that
led to a page without its key meant "absent".

**Fix.** A page without any key of the entry's hash is damage. The scrub checks every digest too.

**Cost.** A page that is read in vain has its keys hashed.

**Test.** `id_window::intact_pages_of_another_ledger_hide_no_id`.
