//! One row of `dimora ledger transfers`, in each format.

use dimora_gateway::export::escape_formula;
use dimora_types::{
    AccountEntry, BankId, BlockSummary, Currency, DecidedTransfer, Direction, Directory, EntryKind,
    Height, TransferId, TransferStatus,
};
use serde::Serialize;

use super::format::{ListItem, format_csv_row};
use crate::output::{format_time, get_bank_name};

#[derive(Serialize)]
pub struct TransferRow {
    pub height: Height,
    /// `None` if the block is pruned.
    pub time: Option<String>,
    pub id: TransferId,
    pub payer: String,
    pub payee: String,
    pub amount: String,
    pub currency: Currency,
    pub status: &'static str,
    pub reason: Option<&'static str>,
    /// `None` if the row comes from the id window, which does not keep it.
    pub reference: Option<String>,
}

impl TransferRow {
    /// Returns `None` for a funding, a withdrawal or a notice. `bank` owns the entry.
    pub fn from_entry(bank: BankId, entry: &AccountEntry, directory: &Directory) -> Option<Self> {
        let (payer, payee) = match entry.direction {
            Direction::Debit => (bank, entry.counterparty?),
            Direction::Credit => (entry.counterparty?, bank),
        };
        Some(Self {
            height: entry.height,
            time: Some(format_time(entry.time)),
            id: entry.id,
            payer: get_bank_name(directory, payer),
            payee: get_bank_name(directory, payee),
            amount: entry.amount.format(entry.currency),
            currency: entry.currency,
            status: match entry.kind {
                EntryKind::Transfer => "settled",
                EntryKind::Reservation => "pending",
                EntryKind::Release => "rejected",
                EntryKind::Funding | EntryKind::Withdrawal | EntryKind::Notice => return None,
            },
            reason: entry.extras.reject_reason.map(|reason| reason.as_str()),
            reference: Some(entry.reference.to_string()),
        })
    }

    /// Returns `None` for a notice, and for a transfer that was rejected at its submission, which has no entry.
    pub fn from_outcome(
        block: &BlockSummary,
        transfer: &DecidedTransfer,
        directory: &Directory,
    ) -> Option<Self> {
        let is_rejected = matches!(transfer.status, TransferStatus::Rejected(_));
        (!transfer.is_notice && (!is_rejected || transfer.is_reservation_end)).then(|| Self {
            height: block.height,
            time: Some(format_time(block.time)),
            id: transfer.key.id,
            payer: get_bank_name(directory, transfer.key.payer),
            payee: get_bank_name(directory, transfer.payee),
            amount: transfer.money.amount.format(transfer.money.currency),
            currency: transfer.money.currency,
            status: transfer.status.as_str(),
            reason: transfer.status.reason(),
            reference: Some(transfer.reference.to_string()),
        })
    }
}

impl ListItem for TransferRow {
    const LIST_NAME: &'static str = "transfers";
    const CSV_HEADER: &'static str =
        "height,time,id,payer,payee,amount,currency,status,reason,reference";

    fn format_text(&self) -> String {
        let Self {
            height,
            id,
            payer,
            payee,
            amount,
            currency,
            status,
            ..
        } = self;
        let time = self.time.as_deref().unwrap_or_default();
        let mut line = format!(
            "{height:>8} {time:<24} {id} {status:<8} {amount:>14} {currency} {payer} -> {payee}"
        );
        line.extend(self.reason.map(|reason| format!(" ({reason})")));
        // A bank wrote this text, so it is quoted and escaped.
        let reference = self.reference.as_ref().filter(|text| !text.is_empty());
        line.extend(reference.map(|text| format!(" {text:?}")));
        line + "\n"
    }

    fn format_csv(&self) -> String {
        format_csv_row(&[
            self.height.to_string().as_str(),
            self.time.as_deref().unwrap_or_default(),
            &self.id.to_string(),
            &escape_formula(&self.payer),
            &escape_formula(&self.payee),
            &self.amount,
            self.currency.as_str(),
            self.status,
            self.reason.unwrap_or_default(),
            &escape_formula(self.reference.as_deref().unwrap_or_default()),
        ])
    }
}
