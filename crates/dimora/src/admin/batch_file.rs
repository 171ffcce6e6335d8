//! Reads the CSV file of `dimora admin create batch`: one action per row.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use dimora_gateway::import::{TableLayout, TableRow, find_padded_alias, normalize_reference};
use dimora_types::{
    ActionBatch, AdminAction, AliasIndex, Digest, Directory, MAX_BATCH_ACTION_COUNT,
    MAX_REQUEST_BYTES, encode, measure_encoded_len,
};

use super::action::{AccountOptions, ActionOptions, BankOptions, FundingOptions};
use crate::output::print_diagnostic;
use crate::table::{TableFile, TableOptions, parse_cell, parse_required_cell};

const COLUMNS: &[&str] = &[
    "action",
    "bank",
    "public_key",
    "bic",
    "member_id",
    "amount",
    "currency",
    "reference",
];

const LAYOUT: TableLayout = TableLayout {
    columns: COLUMNS,
    bank_column: "bank",
    amount_columns: &["amount"],
    text_columns: &["reference"],
    is_founding: false,
};

/// Each action with the columns that it takes. Every row may have a currency, since that alone
/// changes nothing, and spreadsheets often fill the whole column.
const ACTION_COLUMNS: &[(&str, &[&str])] = &[
    ("register-bank", &["public_key", "bic", "member_id"]),
    ("add-bank-key", &["public_key"]),
    ("set-bank-key", &["public_key"]),
    ("suspend-bank", &[]),
    ("suspend-debits", &[]),
    ("resume-bank", &[]),
    ("resume-debits", &[]),
    ("fund", &["amount", "reference"]),
    ("withdraw", &["amount", "reference"]),
    ("set-credit-limit", &["amount"]),
];
const COMMON_COLUMNS: &[&str] = &["action", "bank", "currency"];

/// Leaves room in the request for the signatures of all operators.
const MAX_BATCH_BYTES: usize = MAX_REQUEST_BYTES - 4096;

#[derive(Args)]
pub struct BatchOptions {
    /// A CSV file with the columns action, bank, public_key, bic, member_id, amount, currency and
    /// reference, as far as its actions need them
    file: PathBuf,
    #[command(flatten)]
    table: TableOptions,
}

impl BatchOptions {
    /// Checks each row against the members after the rows before it.
    pub fn read_batch(&self, directory: &Directory) -> Result<AdminAction> {
        let path = self.file.display();
        let table = TableFile::read(&self.file, &LAYOUT, &self.table, |cell| {
            find_action(cell).is_some()
        })?;
        ensure!(
            (1..=MAX_BATCH_ACTION_COUNT).contains(&table.rows.len()),
            "{path} has {} actions, and a batch holds 1 to {MAX_BATCH_ACTION_COUNT}",
            table.rows.len()
        );
        let mut directory = directory.clone();
        let mut aliases = AliasIndex::default();
        let mut debit_suspensions = BTreeSet::new();
        let actions = table.convert_rows(|row| {
            let action = parse_row(row, &table)?.build_action(&directory)?;
            directory.check_action(&action, &mut aliases)?;
            directory.apply_action(&action)?;
            if let AdminAction::SuspendDebits { bank } = action {
                debit_suspensions.insert(bank);
            }
            ensure!(
                !matches!(action, AdminAction::ResumeBank { bank } if debit_suspensions.contains(&bank)),
                "resume-bank would execute before the bank's suspend-debits above; remove that row"
            );
            Ok(action)
        })?;
        // A later row may register the bank that a number stands for.
        table.convert_rows(|row| {
            let bank = row.get_cell("bank").unwrap_or_default();
            let find_id = |alias| directory.find_bank(alias).map(|it| it.id);
            for (column, alias) in row.list_note_aliases() {
                ensure!(
                    find_id(alias).zip(find_id(bank)).is_none_or(|(first, second)| first == second),
                    "column {column:?} names {alias:?}, which is another bank than {bank:?}; \
                     correct the row, or pass --ignore-column {column:?}"
                );
            }
            match find_padded_alias(directory.banks(), bank) {
                Some(other) => bail!(
                    "bank {bank:?} may be {:?}, another bank, after a spreadsheet dropped its zeros; \
                     write the bank's name or BIC",
                    other.as_str()
                ),
                None => Ok(()),
            }
        })?;
        warn_of_repeated_rows(&table.rows, &actions);
        let batch = ActionBatch::new(actions, Digest(rand::random()));
        let size_bytes = measure_encoded_len(&batch);
        ensure!(
            size_bytes <= MAX_BATCH_BYTES,
            "the actions of {path} take {size_bytes} bytes, and the limit is {MAX_BATCH_BYTES}; \
             split the file"
        );
        Ok(AdminAction::Batch(batch.into()))
    }
}

fn find_action(cell: &str) -> Option<(&'static str, &'static [&'static str])> {
    let name = cell.to_lowercase().replace([' ', '_'], "-");
    ACTION_COLUMNS.iter().copied().find(|entry| entry.0 == name)
}

fn parse_row(row: &TableRow, table: &TableFile) -> Result<ActionOptions> {
    let cell: String = parse_required_cell(row, "action")?;
    let (name, used_columns) = find_action(&cell).with_context(|| {
        let names: Vec<_> = ACTION_COLUMNS.iter().map(|entry| entry.0).collect();
        format!("action {cell:?} is not one of {}", names.join(", "))
    })?;
    let is_used = |column: &&&str| COMMON_COLUMNS.contains(column) || used_columns.contains(column);
    for column in COLUMNS.iter().filter(|column| !is_used(column)) {
        if let Some(text) = row.get_cell(column) {
            bail!("{name} takes no {column}, and the row has {text:?}; use one row per action");
        }
    }
    let read_bank = || parse_required_cell(row, "bank").map(|bank| BankOptions { bank });
    let read_account = || {
        anyhow::Ok(AccountOptions {
            bank: read_bank()?,
            amount: (row.parse_money()?).context("amount is missing")?,
        })
    };
    let read_funding = || {
        let reference = row.get_cell("reference").map(normalize_reference);
        anyhow::Ok(FundingOptions {
            account: read_account()?,
            reference: reference.transpose().context("reference")?,
        })
    };
    Ok(match name {
        "register-bank" => ActionOptions::RegisterBank {
            name: parse_required_cell(row, "bank")?,
            public_key: table.read_key_cell(row)?,
            bic: parse_cell(row, "bic")?,
            member_id: row.parse_identifier("member_id")?,
        },
        "add-bank-key" => ActionOptions::AddBankKey {
            bank: read_bank()?,
            public_key: table.read_key_cell(row)?,
        },
        "set-bank-key" => ActionOptions::SetBankKey {
            bank: read_bank()?,
            public_key: table.read_key_cell(row)?,
        },
        "suspend-bank" | "suspend-debits" => ActionOptions::SuspendBank {
            bank: read_bank()?,
            debits_only: name == "suspend-debits",
        },
        "resume-bank" | "resume-debits" => ActionOptions::ResumeBank {
            bank: read_bank()?,
            debits_only: name == "resume-debits",
        },
        "fund" => ActionOptions::Fund(read_funding()?),
        "withdraw" => ActionOptions::Withdraw(read_funding()?),
        "set-credit-limit" => ActionOptions::SetCreditLimit(read_account()?),
        _ => unreachable!("{name} is in ACTION_COLUMNS"),
    })
}

/// Two equal fundings may be intended, so they are not refused.
fn warn_of_repeated_rows(rows: &[TableRow], actions: &[AdminAction]) {
    let mut first_numbers = BTreeMap::new();
    for (row, action) in rows.iter().zip(actions) {
        let first_number = *first_numbers.entry(encode(action)).or_insert(row.number);
        if first_number != row.number {
            print_diagnostic(format_args!(
                "warning: row {} repeats row {first_number}, and both will execute",
                row.number
            ));
        }
    }
}
