# A forced exit of an import left its report's temporary file

- **Found by:** a model that tested interrupted imports.
- **How it showed:** after SIGTERM, an import that was blocked on standard error exited with 3 and left a `.tmp` file beside its `--report`. So did SIGKILL.
- **Cause:** only a destructor removed that file.
- **Fix:** the report grows in an unnamed file in the same directory, and is copied to a named one at its commit.
- **Cost:** the commit needs the report's disk space twice. A kill during that copy can still leave the file.
- **Test:** `import::killed_import_leaves_no_temporary_file`.
