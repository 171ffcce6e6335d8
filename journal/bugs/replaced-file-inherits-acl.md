# A replaced cluster file inherited its directory's default ACL

- **Found by:** a model that tested the replacement of files.
- **Symptom:** After `cluster update`, a file without an ACL had the directory's default one, so other users gained access, or its group lost it.
- **Cause:** The temporary file inherits that ACL, which was overwritten only if the old file had one.
- **Fix:** The inherited ACL is removed. That costs one or two system calls.
- **Test:** `files::tests::replacement_inherits_no_default_acl` in `dimora`.
