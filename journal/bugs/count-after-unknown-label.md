# A cut file was paid against the count in its title

**Found by** a model that cut and extended generated files.

**How it showed.** A file with one row under the title `Aantal: 2` was paid.

**Cause.** A whole number was compared only after a listed label, so every word that the list lacked meant a payment.

**Fix.** The list now names the labels of identifiers, such as `Batch`. A whole number of up to 7 digits after any other label must be the count or a sum,
unless a known control total covers the file. So must one before a noun such as `payments`. A word that the list lacks now means a refusal, which
`--ignore-column` lifts.

**Cost.** A title such as `Filiale: 7` is refused. Of the ordinary titles in the tests, one was newly refused: it stated 28 payments above one row.
A second model found ten more, such as `Week 2 payments`, `BatchID: 17` and `Time: 1430`, which now pass.
That correction also passed `Supplier run - 7 payments` above 2 rows, as a third model found. Only white space may now separate such a label from its number.

**Tests.** `whole_number_after_an_unknown_label_is_the_count_or_the_sum`. A number with no colon or cell of its own, as in `Aantal 2`, is still not compared,
since `Week 2` and most other titles with a number have that form.
