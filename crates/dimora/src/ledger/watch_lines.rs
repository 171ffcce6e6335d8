//! The JSON lines of `dimora ledger watch`, and their cursors.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context as _, Result};
use dimora_client::DecidedBlock;
use dimora_types::{
    AccountChangeKind, AdminAction, BankId, Currency, DecidedOutcome, Digest, Directory, Height,
    RejectReason, TransferId, TransferStatus,
};
use serde::{Serialize, Serializer};

use super::period::format_day;
use crate::admin::{describe_action, get_action_name};
use crate::output::format_time;

/// Names one line. Its text is `HEIGHT:INDEX:TAG`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LineCursor {
    pub height: Height,
    /// From 0 in each block.
    pub index: u64,
    /// Tells the block from one of the same height in another ledger, or before a rollback.
    pub chain_tag: u64,
}

impl fmt::Display for LineCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}:{}:{:x}",
            self.height, self.index, self.chain_tag
        )
    }
}

impl Serialize for LineCursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl FromStr for LineCursor {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_cursor = || {
            let (height, rest) = text.split_once(':')?;
            let (index, chain_tag) = rest.split_once(':')?;
            Some(Self {
                height: height.parse().ok().filter(|height| *height > 0)?,
                index: index.parse().ok()?,
                chain_tag: u64::from_str_radix(chain_tag, 16).ok()?,
            })
        };
        parse_cursor().context("expected the `cursor` of a line, such as 812:0:5f1c09e2a7b3d648")
    }
}

#[derive(Serialize)]
struct Line<'a> {
    cursor: LineCursor,
    height: Height,
    time: &'a str,
    #[serde(flatten)]
    content: LineContent<'a>,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum LineContent<'a> {
    Transfer(TransferLine<'a>),
    Notice(TransferLine<'a>),
    Command {
        sequence: u64,
        action: &'static str,
        status: &'static str,
        reason: Option<String>,
        description: String,
        digest: Digest,
    },
    /// One action of a batch, other than a funding or a withdrawal.
    Action {
        sequence: u64,
        action: &'static str,
        description: String,
    },
    Funding(Posting<'a>),
    Withdrawal(Posting<'a>),
    Close {
        day: String,
    },
}

#[derive(Serialize)]
struct TransferLine<'a> {
    id: TransferId,
    payer: Option<&'a str>,
    payer_id: BankId,
    payee: Option<&'a str>,
    payee_id: BankId,
    amount: String,
    currency: Currency,
    status: &'static str,
    reason: Option<&'static str>,
    reference: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    return_of: Option<TransferId>,
}

#[derive(Serialize)]
struct Posting<'a> {
    sequence: u64,
    bank: Option<&'a str>,
    bank_id: BankId,
    amount: String,
    currency: Currency,
    reference: Option<&'a str>,
}

/// Appends the lines of `block` from `first_index` on. `directory` has the banks that the block names.
pub fn append_lines(
    block: &DecidedBlock,
    first_index: u64,
    directory: &Directory,
    output: &mut Vec<u8>,
) -> Result<()> {
    let (height, time) = (block.summary.height, format_time(block.summary.time));
    let chain_tag = u64::from_be_bytes(block.summary.chain_tag);
    let contents = (block.outcomes.iter()).flat_map(|outcome| list_contents(outcome, directory));
    for (index, content) in (0..)
        .zip(contents)
        .filter(|(index, _)| *index >= first_index)
    {
        let line = Line {
            cursor: LineCursor {
                height,
                index,
                chain_tag,
            },
            height,
            time: &time,
            content,
        };
        serde_json::to_writer(&mut *output, &line)?;
        output.push(b'\n');
    }
    Ok(())
}

fn list_contents<'a>(
    outcome: &'a DecidedOutcome,
    directory: &'a Directory,
) -> impl Iterator<Item = LineContent<'a>> {
    let mut action_lines = Vec::new();
    let first_line = match outcome {
        DecidedOutcome::DayClose(day) => LineContent::Close {
            day: format_day(*day),
        },
        DecidedOutcome::Transfer(transfer) => {
            let line = TransferLine {
                id: transfer.key.id,
                payer: get_name(directory, transfer.key.payer),
                payer_id: transfer.key.payer,
                payee: get_name(directory, transfer.payee).filter(|_| {
                    transfer.status != TransferStatus::Rejected(RejectReason::UnknownPayee)
                }),
                payee_id: transfer.payee,
                amount: transfer.money.amount.format(transfer.money.currency),
                currency: transfer.money.currency,
                status: transfer.status.as_str(),
                reason: transfer.status.reason(),
                reference: transfer.reference.as_str(),
                return_of: transfer.return_of,
            };
            match transfer.is_notice {
                true => LineContent::Notice(line),
                false => LineContent::Transfer(line),
            }
        }
        DecidedOutcome::Command {
            sequence,
            digest,
            action,
            error,
        } => {
            if error.is_none() {
                action_lines = list_action_contents(*sequence, action, directory);
            }
            LineContent::Command {
                sequence: *sequence,
                action: get_action_name(action),
                status: error.as_ref().map_or("executed", |_| "rejected"),
                reason: error.as_ref().map(ToString::to_string),
                description: describe_action(action, directory),
                digest: *digest,
            }
        }
    };
    std::iter::once(first_line).chain(action_lines)
}

fn list_action_contents<'a>(
    sequence: u64,
    command: &'a AdminAction,
    directory: &'a Directory,
) -> Vec<LineContent<'a>> {
    let build_content = |action: &'a AdminAction| {
        let change = action.as_account_change();
        let Some(change) = change.filter(|it| it.kind != AccountChangeKind::CreditLimit) else {
            return matches!(command, AdminAction::Batch(_)).then(|| LineContent::Action {
                sequence,
                action: get_action_name(action),
                description: describe_action(action, directory),
            });
        };
        let posting = Posting {
            sequence,
            bank: get_name(directory, change.bank),
            bank_id: change.bank,
            amount: change.money.amount.format(change.money.currency),
            currency: change.money.currency,
            reference: change.reference.map(|it| it.as_str()),
        };
        Some(match change.kind {
            AccountChangeKind::Funding => LineContent::Funding(posting),
            _ => LineContent::Withdrawal(posting),
        })
    };
    command.list_actions().filter_map(build_content).collect()
}

fn get_name(directory: &Directory, bank: BankId) -> Option<&str> {
    directory.get_bank(bank).map(|bank| bank.name.as_str())
}
