# A mark or a line break hid a listed phrase

- **Found by:** a model that tested the clients.
- **How it showed:** the titles `[in thousands]` and `'DRAFT'`, and a note with a line break inside `do not pay`, refused nothing.
- **Cause:** words were split at a list of marks, and a prohibition was compared byte by byte.
- **Fix:** everything but letters, digits and inner apostrophes separates words, and white space is collapsed.
- **Cost:** none.
- **Test:** `csv_columns::marks_and_line_breaks_hide_no_listed_phrase`.
