# A forced exit of an import leaves its report's temporary file

- **Found by:** a model that tested interrupted imports.
- **How it showed:** after SIGTERM, an import that was blocked on standard error exited with 3 and left a `.tmp` file beside its `--report`. So did SIGKILL.
- **Cause:** only a destructor removes that file.
- **Attempt, taken back:** the report grew in an unnamed file, and was copied to a named one at its commit. A model then found that this needs the report's space twice: on a volume with room for 1.8 reports, all rows were paid, and every run ended with exit code 3 and no report. That was worse than a leftover file. Linking the unnamed file into place was not tried.
- **State:** open. The leftover file is readable by its owner alone, and can be deleted.
- **Test:** `import::killed_import_leaves_no_temporary_file`, an expected failure.
- **Cost:** none, since the attempt was taken back.
