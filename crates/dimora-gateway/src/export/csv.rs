//! Builds CSV in chunks, such that a spreadsheet evaluates none of its text.

use std::borrow::Cow;

/// Prefixes an apostrophe to text that a spreadsheet would take for a formula. Text that starts
/// with an apostrophe gets one too, so removing one leading apostrophe restores the original.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    if text.starts_with('\'') || text.trim_start().starts_with(['=', '+', '-', '@']) {
        Cow::Owned(format!("'{text}"))
    } else {
        Cow::Borrowed(text)
    }
}

/// Also quotes a cell with another delimiter, which the `csv` crate does not. A spreadsheet that
/// splits at `;` would otherwise evaluate the end of `a;=1+1`.
pub fn append_row(output: &mut String, cells: &[&str]) {
    for (index, cell) in cells.iter().enumerate() {
        if index > 0 {
            output.push(',');
        }
        if cell.contains([',', ';', '"', '\r', '\n', '\t']) {
            output.extend(["\"", &cell.replace('"', "\"\""), "\""]);
        } else {
            output.push_str(cell);
        }
    }
    output.push('\n');
}
