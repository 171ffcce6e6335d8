# A batch funded a bank although its row named another

**Found by** a model that tested the fixes of messages and files, before their release.

**How it showed.** A row had `bank-2` as its bank, and `bank-3` in a column `name`. A payment file is refused for that, and 0.3.0 refused the column.

**Cause.** Tables had come to ignore the notes that a payment file ignores, without comparing them with the members.

**Fix.** A note of a batch that names another member than its row refuses the file. `banks.csv` and `nodes.csv` ignore only a column that is named as a
note, since one such as `customer number` may hold the member ids. Their titles may again name a test or a later date.

**Tests.** `each_form_of_a_file_gives_the_same_actions`.
