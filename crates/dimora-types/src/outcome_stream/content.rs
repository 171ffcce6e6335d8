//! The content of a block, as a node sends it to a reader of the outcome stream.
//!
//! Encoding: the encoded [`BlockResults`] with their length, the number of requests, and for each request
//! its lane and its body with the length. It omits the signatures, which the nodes have checked.

use borsh::BorshDeserialize;

use super::{BlockResults, BlockSummary, LedgerEvent, StoredOutcome, compute_content_digest};
use crate::admin::{AdminAction, SignedCommand};
use crate::admin_error::AdminError;
use crate::cut_off::Day;
use crate::encoding::decode;
use crate::hash::Digest;
use crate::ids::{BankId, Height, NodeId};
use crate::keys::Signature;
use crate::merkle::MerkleTree;
use crate::money::Money;
use crate::operation::{Operation, Submitter};
use crate::outcome::{Outcome, TransferResult, TransferStatus};
use crate::receipt::hash_outcome;
use crate::reference::Reference;
use crate::request::SignedRequest;
use crate::transfer::{TransferId, TransferKey};

/// One item of the stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DecidedOutcome {
    Transfer(DecidedTransfer),
    Command {
        sequence: u64,
        digest: Digest,
        /// Its new banks have the ids that the ledger has assigned.
        action: Box<AdminAction>,
        error: Option<Box<AdminError>>,
    },
    DayClose(Day),
}

/// A transfer has reached `status`, which is settled, pending or rejected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecidedTransfer {
    pub key: TransferKey,
    pub payee: BankId,
    pub money: Money,
    pub status: TransferStatus,
    pub reference: Reference,
    /// True if the transfer was pending before.
    pub is_reservation_end: bool,
    /// The id of the transfer that this one returns.
    pub return_of: Option<TransferId>,
    /// True if this is no payment, but a recall of `return_of` or its answer.
    pub is_notice: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("the content of block {0} does not match its summary")]
pub struct ContentError(pub Height);

struct ExecutedRequest {
    request: SignedRequest,
    /// Empty unless the outcome is [`Outcome::Transfers`].
    results: Vec<TransferResult>,
}

/// Starts the content of a block. With its requests, that takes at most the length of `results` plus that of the
/// signed requests plus 8 bytes.
pub fn append_content_header(results: &[u8], request_count: u32, output: &mut Vec<u8>) {
    output.extend_from_slice(&(results.len() as u32).to_le_bytes());
    output.extend_from_slice(results);
    output.extend_from_slice(&request_count.to_le_bytes());
}

/// `sender` and `operation` are the parts of [`SignedRequest::split_body`].
pub fn append_request_content(lane: NodeId, sender: &[u8], operation: &[u8], output: &mut Vec<u8>) {
    output.push(lane.0);
    output.extend_from_slice(&((sender.len() + operation.len()) as u32).to_le_bytes());
    output.extend_from_slice(sender);
    output.extend_from_slice(operation);
}

/// Consumes one block's content from `reader`, checks it against `summary`, and returns the outcomes in the
/// order of execution. A submission that has decided nothing, such as a repeat, has none.
pub fn decode_block_content(
    summary: &BlockSummary,
    reader: &mut &[u8],
) -> Result<Vec<DecidedOutcome>, ContentError> {
    if summary.max_content_bytes == 0 {
        return Ok(Vec::new());
    }
    let (requests, events) =
        read_verified_requests(summary, reader).ok_or(ContentError(summary.height))?;
    let mut outcomes = Vec::with_capacity(requests.len());
    let mut events = events.into_iter().peekable();
    for index in 0..=requests.len() {
        let executed = requests.get(index);
        while let Some((_, event)) = events.next_if(|(other, _)| *other as usize <= index) {
            let outcome = convert_event(event, executed.map(|it| &it.request));
            outcomes.push(outcome.ok_or(ContentError(summary.height))?);
        }
        outcomes.extend(executed.into_iter().flat_map(list_decided_transfers));
    }
    Ok(outcomes)
}

type Events = Vec<(u32, LedgerEvent)>;

fn read_verified_requests(
    summary: &BlockSummary,
    reader: &mut &[u8],
) -> Option<(Vec<ExecutedRequest>, Events)> {
    let encoded_results = read_bytes(reader)?;
    let BlockResults { outcomes, events } = decode(encoded_results).ok()?;
    let mut stored_outcomes = outcomes.into_iter().peekable();
    let settled = TransferResult::new(TransferStatus::Settled, summary.height);
    let (mut requests, mut leaves) = (Vec::new(), Vec::new());
    for index in 0..u32::deserialize(reader).ok()? {
        let lane = NodeId::deserialize(reader).ok()?;
        let body = read_bytes(reader)?.into();
        let request = SignedRequest::from_parts(body, Signature([0; 64])).ok()?;
        let stored = stored_outcomes.next_if(|(other, _)| *other == index);
        let stored = stored.map_or_else(
            || StoredOutcome::Transfers(Outcome::Transfers(vec![settled; request.item_count()])),
            |(_, stored)| stored,
        );
        leaves.push(match &stored {
            StoredOutcome::Transfers(outcome) => hash_outcome(&request.digest(), lane, outcome),
            StoredOutcome::Leaf(leaf) => *leaf,
        });
        let results = match stored {
            StoredOutcome::Transfers(Outcome::Transfers(results)) => results,
            _ => Vec::new(),
        };
        requests.push(ExecutedRequest { request, results });
    }
    let digest = compute_content_digest(&MerkleTree::build(leaves).root(), encoded_results);
    (digest == summary.content_digest).then_some((requests, events))
}

fn read_bytes<'a>(reader: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::deserialize(reader).ok()?;
    reader.split_off(..length as usize)
}

fn list_decided_transfers(executed: &ExecutedRequest) -> impl Iterator<Item = DecidedOutcome> {
    let payer = executed.request.submitter().as_bank();
    let pairs = executed.request.transfers().zip(&executed.results);
    pairs.filter_map(move |(transfer, result)| {
        let status = result
            .status
            .as_outcome()
            .filter(|_| !result.is_duplicate)?;
        let (id, amount, currency) = (transfer.id, transfer.amount, transfer.currency);
        Some(DecidedOutcome::Transfer(DecidedTransfer {
            key: TransferKey { payer: payer?, id },
            payee: transfer.payee,
            money: Money { amount, currency },
            status: status.into(),
            is_notice: transfer.is_notice(),
            reference: transfer.reference,
            is_reservation_end: false,
            return_of: transfer.return_of.map(|it| it.original_id),
        }))
    })
}

/// Returns `None` if `request` lacks the event's command. No leaf covers that request's body, so the
/// command's digest must.
fn convert_event(event: LedgerEvent, request: Option<&SignedRequest>) -> Option<DecidedOutcome> {
    Some(match event {
        LedgerEvent::DayClose(day) => DecidedOutcome::DayClose(day),
        LedgerEvent::ReservationEnd {
            key,
            payee,
            money,
            status,
            reference,
        } => DecidedOutcome::Transfer(DecidedTransfer {
            key,
            payee,
            money,
            status,
            reference,
            is_reservation_end: true,
            return_of: None,
            is_notice: false,
        }),
        LedgerEvent::EraCommand {
            command,
            error,
            next_bank_id,
        } => convert_command(&command, error, next_bank_id),
        LedgerEvent::Command {
            digest,
            error,
            next_bank_id,
        } => {
            let request = request.filter(|it| matches!(it.submitter(), Submitter::Operator(_)))?;
            let Operation::Admin(command) = request.decode_operation() else {
                return None;
            };
            if command.compute_digest() != digest || command.action.is_redacted() {
                return None;
            }
            convert_command(&command, error, next_bank_id)
        }
    })
}

fn convert_command(
    command: &SignedCommand,
    error: Option<AdminError>,
    next_bank_id: BankId,
) -> DecidedOutcome {
    DecidedOutcome::Command {
        sequence: command.sequence,
        digest: command.compute_digest(),
        action: Box::new(command.action.renumber_new_banks(next_bank_id).into_owned()),
        error: error.map(Box::new),
    }
}
