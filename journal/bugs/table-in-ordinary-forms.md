# An ordinary batch file was refused

**Found by** a model that used the product by its manual.

**How it showed.** A batch in a legacy encoding was refused, and the error named an option that the command did not have.

**Cause.** Tables had their own search for the header, and took no options.

**Fix.** `admin create batch` and `cluster init` take the forms of a payment file, with `--encoding`, `--decimal-separator` and `--ignore-column`.

**Tests.** `each_form_of_a_file_gives_the_same_actions`.
