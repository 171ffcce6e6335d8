//! Builds CSV in pieces, such that a spreadsheet evaluates none of its text.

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
