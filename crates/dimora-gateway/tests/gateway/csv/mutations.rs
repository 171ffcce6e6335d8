//! After one deleted, inserted or moved delimiter, quote or line end, a file pays the same or is
//! refused, unless it has become another well-formed file.

use dimora_gateway::import::Instruction;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::support::*;

/// The name of each column, and the values that its cells can have.
const COLUMNS: [(&str, &[&str]); 6] = [
    ("id", &["INV-", "7"]),
    ("payee", &["bank-2", "DIMOZZ03"]),
    ("amount", &["12.55", "100", "1,250.00", "9000.5"]),
    ("currency", &["EUR"]),
    (
        "reference",
        &["", "Rent", "4711", "Fee for 1,250.00", "Screen 27\""],
    ),
    ("invoice no", &["", "4710", "25.00"]),
];

#[derive(Debug)]
struct Table {
    delimiter: char,
    quotes_every_cell: bool,
    rows: Vec<Vec<String>>,
}

impl Table {
    fn format_csv(&self) -> String {
        let format_cell =
            |cell: &String| match self.quotes_every_cell || cell.contains([self.delimiter, '"']) {
                true => format!("\"{}\"", cell.replace('"', "\"\"")),
                false => cell.clone(),
            };
        let format_row = |row: &Vec<String>| {
            let cells: Vec<_> = row.iter().map(format_cell).collect();
            cells.join(&self.delimiter.to_string()) + "\n"
        };
        self.rows.iter().map(format_row).collect()
    }

    /// Returns true if `text` follows RFC 4180, and each row has as many cells as the header.
    fn is_well_formed(&self, text: &str) -> bool {
        let (mut cell_counts, mut cell_count) = (Vec::new(), 1);
        let (mut is_in_quotes, mut previous) = (false, '\n');
        for character in text.chars() {
            let is_separator = |it| it == self.delimiter || it == '\n';
            match character {
                '"' if is_in_quotes || is_separator(previous) || previous == '"' => {
                    is_in_quotes ^= true
                }
                '"' => return false,
                _ if is_in_quotes => {}
                '\n' => cell_counts.push(std::mem::replace(&mut cell_count, 1)),
                _ if character == self.delimiter => cell_count += 1,
                _ if previous == '"' => return false,
                _ => {}
            }
            previous = character;
        }
        !is_in_quotes && previous == '\n' && cell_counts.iter().all(|it| *it == self.rows[0].len())
    }

    fn list_mutations(&self) -> Vec<String> {
        let (text, marks) = (self.format_csv(), [self.delimiter, '"', '\n']);
        let mut mutations = Vec::new();
        for (index, character) in text.char_indices() {
            let (start, end) = text.split_at(index);
            mutations.extend(marks.map(|mark| format!("{start}{mark}{end}")));
            if marks.contains(&character) {
                let rest = format!("{start}{}", &end[1..]);
                let targets = index.saturating_sub(3)..=(index + 3).min(rest.len());
                mutations
                    .extend(targets.map(|it| format!("{}{character}{}", &rest[..it], &rest[it..])));
                mutations.push(rest);
            }
        }
        mutations
    }
}

fn generate_table() -> impl Strategy<Value = Table> {
    let optional_columns = prop::sample::subsequence(vec![3, 4, 5], 0..=3);
    let columns = optional_columns.prop_map(|it| [vec![0, 1, 2], it].concat());
    let choices = prop::collection::vec(any::<[prop::sample::Index; 6]>(), 2..4);
    let delimiter = prop::sample::select(vec![',', ';', '\t']);
    (columns.prop_shuffle(), choices, delimiter, any::<bool>()).prop_map(
        |(columns, choices, delimiter, quotes_every_cell)| {
            let mut rows = vec![columns.iter().map(|&it| COLUMNS[it].0.to_owned()).collect()];
            for (number, choice) in choices.iter().enumerate() {
                let build_cell = |&column: &usize| match *choice[column].get(COLUMNS[column].1) {
                    prefix if column == 0 => format!("{prefix}{number}"),
                    text => text.to_owned(),
                };
                rows.push(columns.iter().map(build_cell).collect());
            }
            Table {
                delimiter,
                quotes_every_cell,
                rows,
            }
        },
    )
}

/// Returns the id, the payee and the amount of each transfer. A row may omit its last cells, so a
/// reference that has absorbed the cell after it is well-formed.
fn list_settlements(input: &str) -> Option<Vec<String>> {
    let instructions = import_with_options(input, &build_euro_options()).ok()?;
    // The submission refuses a file with an unknown payee.
    let has_known_payees = instructions
        .iter()
        .all(|it| COLUMNS[1].1.contains(&it.payee.as_str()));
    let format_settlement = |it: &Instruction| format!("{} {} {}", it.id, it.payee, it.amount.0);
    has_known_payees.then(|| instructions.iter().map(format_settlement).collect())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), max_shrink_iters: 0, failure_persistence: None, ..ProptestConfig::with_cases(60) })]

    #[test]
    fn file_with_one_misplaced_mark_pays_the_same_or_is_refused(table in generate_table()) {
        let expected = list_settlements(&table.format_csv());
        prop_assume!(expected.is_some());
        for text in table.list_mutations().iter().filter(|it| !table.is_well_formed(it)) {
            let actual = list_settlements(text);
            prop_assert!(actual.is_none() || actual == expected, "{text:?}: {actual:?}");
        }
    }
}
