//! Builds CSV in chunks, such that a spreadsheet evaluates none of its text.

use std::borrow::Cow;

/// A spreadsheet that splits at one of these ignores the quotes of a comma-separated cell.
const OTHER_SEPARATORS: [char; 5] = [';', '|', '\t', '\r', '\n'];
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// Inserts an apostrophe where a spreadsheet could find a formula: at the start, and after each of
/// `OTHER_SEPARATORS`. An apostrophe at such an index gets one too, so removing one at each of
/// them restores the original.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    let needs_apostrophe = |part: &str| {
        let content = part.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
        part.starts_with('\'') || content.starts_with(FORMULA_PREFIXES)
    };
    let parts = text.split_inclusive(OTHER_SEPARATORS);
    if !parts.clone().any(needs_apostrophe) {
        return Cow::Borrowed(text);
    }
    parts
        .flat_map(|part| [if needs_apostrophe(part) { "'" } else { "" }, part])
        .collect()
}

/// Also quotes a cell with another delimiter, which the `csv` crate does not, for a spreadsheet
/// that splits at several.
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
