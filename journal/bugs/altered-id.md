# A visibly altered id paid again

- **Found by:** the models that tested payment files and public bug reports, and earlier reviews.
- **How it showed:** `4.711`, `4 713`, `PAY-1"`, `01-Feb`, `Op?ata`, a cut UUID, and ids with U+061C or U+FE0F were new payments.
- **Cause:** the checks were lists of English number formats, of one code page and of some invisible characters. XML identifiers had none.
- **Fix:** an id that the amount parser reads as an integer must be plain digits. Invisible means Unicode's default ignorable code points and any space but U+0020. Misdecoding is found by encoding the id again. Identifiers that derive an XML id get the character checks too.
- **Tried and dropped:** a grammar of accepted ids. It refuses `INV[1]`, `Nº 7` and `請求A1`, and a refused retry invites a new id. Taking any UTF-8 sequence as misdecoding refuses `SPÓŁKA-1`.
- **Cost:** real ids such as `1.001`, `Jan-27` and `a?b` are refused on every interface. Lost leading zeros [are looked up](id-variants.md).
- **Second find**, by a model that tested this fix: `01. Feb`, `Jan 27`, `03-févr` and `1/5/2027` paid again. The first two are now refused. Refusing whole dates also refused real invoice numbers such as `7/01/2027`, so the others are looked up too.
- **Test:** `text_ids::altered_id_is_refused`, `altered_identifier_derives_no_id` and `ordinary_id_keeps_its_derivation`.
