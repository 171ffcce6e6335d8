//! Reads the CSV file of `dimora admin create batch`: one action per row.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use dimora_gateway::import::{DecimalSeparator, Encoding, ImportOptions, TableRow, read_table};
use dimora_types::{
    ActionBatch, AdminAction, AliasIndex, Digest, Directory, MAX_BATCH_ACTION_COUNT,
    MAX_REQUEST_BYTES, encode, measure_encoded_len,
};

use super::action::{AccountOptions, ActionOptions, BankOptions, PostingOptions};
use crate::cluster::{parse_cell, parse_required_cell, read_key_cell};
use crate::files::get_parent_directory;
use crate::output::print_diagnostic;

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

/// Leaves room in the request for the signatures of all operators.
const MAX_BATCH_BYTES: usize = MAX_REQUEST_BYTES - 4096;

/// Several times the size of the largest valid file.
const MAX_FILE_BYTES: u64 = 32 << 20;

#[derive(Args)]
pub struct BatchOptions {
    /// A CSV file with the columns action, bank, public_key, bic, member_id, amount, currency and
    /// reference, as far as its actions need them
    file: PathBuf,
    /// The file's encoding, if it is not UTF-8 and has no byte order mark
    #[arg(long)]
    encoding: Option<Encoding>,
    /// `point` or `comma`. Without it, an amount such as 1,250 is refused
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
}

impl BatchOptions {
    /// Checks each row against the members after the rows before it.
    pub fn read_batch(&self, directory: &Directory) -> Result<AdminAction> {
        let path = self.file.display();
        let rows = (self.read_rows()).with_context(|| format!("cannot read CSV file {path}"))?;
        let mut directory = directory.clone();
        let mut aliases = AliasIndex::default();
        let mut convert_row = |row: &TableRow| {
            let action = self.parse_row(row)?.build_action(&directory)?;
            directory.check_action(&action, &mut aliases)?;
            directory.apply_action(&action)?;
            anyhow::Ok(action)
        };
        let actions = (rows.iter())
            .map(|row| convert_row(row).with_context(|| format!("{path}, row {}", row.number)))
            .collect::<Result<Vec<_>>>()?;
        warn_of_repeated_rows(&rows, &actions);
        let batch = ActionBatch::new(actions, Digest(rand::random()));
        let size_bytes = measure_encoded_len(&batch);
        ensure!(
            size_bytes <= MAX_BATCH_BYTES,
            "the actions of {path} take {size_bytes} bytes, and the limit is {MAX_BATCH_BYTES}; \
             split the file"
        );
        Ok(AdminAction::Batch(batch.into()))
    }

    fn read_rows(&self) -> Result<Vec<TableRow>> {
        let file = File::open(&self.file)?;
        ensure!(
            file.metadata()?.len() <= MAX_FILE_BYTES,
            "it has over {MAX_FILE_BYTES} bytes"
        );
        let options = ImportOptions {
            encoding: self.encoding,
            decimal_separator: self.decimal_separator,
            ..ImportOptions::default()
        };
        let rows = read_table(file, COLUMNS, &options)?;
        ensure!(
            (1..=MAX_BATCH_ACTION_COUNT).contains(&rows.len()),
            "it has {} actions, and a batch holds 1 to {MAX_BATCH_ACTION_COUNT}",
            rows.len()
        );
        Ok(rows)
    }

    fn parse_row(&self, row: &TableRow) -> Result<ActionOptions> {
        let name: String = parse_required_cell(row, "action")?;
        let read_bank = || parse_required_cell(row, "bank").map(|bank| BankOptions { bank });
        let read_key = || read_key_cell(row, get_parent_directory(&self.file));
        let read_account = || {
            anyhow::Ok(AccountOptions {
                bank: read_bank()?,
                amount: row.money.context("amount is missing")?,
            })
        };
        let read_posting = || {
            anyhow::Ok(PostingOptions {
                account: read_account()?,
                reference: parse_cell(row, "reference")?,
            })
        };
        let posting_columns = &["amount", "reference"];
        let (options, used_columns): (_, &[&str]) =
            match name.to_lowercase().replace([' ', '_'], "-").as_str() {
                "register-bank" => (
                    ActionOptions::RegisterBank {
                        name: parse_required_cell(row, "bank")?,
                        public_key: read_key()?,
                        bic: parse_cell(row, "bic")?,
                        member_id: parse_cell(row, "member_id")?,
                    },
                    &["public_key", "bic", "member_id"],
                ),
                "set-bank-key" => (
                    ActionOptions::SetBankKey {
                        bank: read_bank()?,
                        public_key: read_key()?,
                    },
                    &["public_key"],
                ),
                kind @ ("suspend-bank" | "suspend-debits") => (
                    ActionOptions::SuspendBank {
                        bank: read_bank()?,
                        debits_only: kind == "suspend-debits",
                    },
                    &[],
                ),
                "resume-bank" => (ActionOptions::ResumeBank(read_bank()?), &[]),
                "fund" => (ActionOptions::Fund(read_posting()?), posting_columns),
                "withdraw" => (ActionOptions::Withdraw(read_posting()?), posting_columns),
                "set-credit-limit" => (ActionOptions::SetCreditLimit(read_account()?), &["amount"]),
                _ => bail!(
                    "action {name:?} is not one of register-bank, set-bank-key, suspend-bank, \
                 suspend-debits, resume-bank, fund, withdraw and set-credit-limit"
                ),
            };
        // A currency alone changes nothing, and spreadsheets often have it in every row.
        let is_used = |column: &&str| {
            ["action", "bank", "currency"].contains(column) || used_columns.contains(column)
        };
        for column in COLUMNS.iter().filter(|column| !is_used(column)) {
            if let Some(text) = row.get_cell(column) {
                bail!("{name} takes no {column}, and the row has {text:?}; use one row per action");
            }
        }
        Ok(options)
    }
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
