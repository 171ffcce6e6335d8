//! The errors of administration commands.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bank::Label;
use crate::ids::{BankId, Height, NodeId, View};
use crate::keys::PublicKey;
use crate::leaf::Leaf;
use crate::limits::{
    MAX_AUDITOR_COUNT, MAX_BATCH_ACTION_COUNT, MAX_CURRENCY_COUNT, MAX_OPERATOR_COUNT,
};
use crate::money::Money;

/// The first byte of an encoded [`AdminError::BatchAction`].
const TAG_BATCH_ERROR: u8 = 26;

/// Why a command has no effect. New variants go last, because the index is the encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum AdminError {
    #[error("the command has {valid} valid operator signatures, and needs {required}")]
    TooFewSignatures { valid: u8, required: u8 },
    #[error("the command has sequence number {actual}, and the next one is {expected}")]
    WrongSequence { actual: u64, expected: u64 },
    #[error("bank {0} is not registered")]
    UnknownBank(BankId),
    #[error("the new bank has id {actual}, and the next id is {expected}")]
    WrongBankId { actual: BankId, expected: BankId },
    #[error("the ledger has reached its limit on banks")]
    TooManyBanks,
    #[error("{alias} already identifies bank {bank}")]
    AliasInUse { alias: Label, bank: BankId },
    #[error("{0} is not a BIC of 8 or 11 capital letters and digits")]
    InvalidBic(Label),
    #[error("member id {0} has more than 35 characters")]
    InvalidMemberId(Label),
    #[error("public key {0} is not a curve point, or has small order")]
    InvalidKey(PublicKey),
    #[error("public key {0} already belongs to a member or an auditor, or once did")]
    KeyInUse(PublicKey),
    #[error("a threshold of {threshold} needs 1 <= threshold <= operators <= {MAX_OPERATOR_COUNT}")]
    InvalidThreshold { threshold: u8 },
    #[error("amount {0} is zero, or it or the resulting balance has more than 18 digits")]
    InvalidAmount(Money),
    #[error("the account has only {available} that is neither credit nor reserved")]
    InsufficientFunds { available: Money },
    #[error("the ledger has reached its limit of {MAX_CURRENCY_COUNT} currencies")]
    TooManyCurrencies,
    #[error("node {0} is not in the cluster")]
    UnknownNode(NodeId),
    #[error("address {0} is not host:port, or cannot be dialled")]
    InvalidAddress(Label),
    #[error("f nodes have a retiring key already, or the limit on former keys is reached")]
    TooManyKeyChanges,
    #[error("node {0} has no retiring key")]
    NoRetiringKey(NodeId),
    #[error("last_height must be at least {key_height}, where the key changed, and below {height}")]
    InvalidLastHeight { key_height: Height, height: Height },
    #[error(
        "last_view must be at least {key_view}, where the key changed, and below view {view}; \
         `dimora node handover` on the master's primary starts a later view"
    )]
    InvalidLastView { key_view: View, view: View },
    #[error(
        "the command has sequence number {actual}, and the next one was {expected}; \
         number {actual} is now used up, so this command can never execute"
    )]
    EarlySequence { actual: u64, expected: u64 },
    #[error("{alias} can be mistaken for {existing}, which identifies bank {bank}")]
    ConfusableAlias {
        alias: Label,
        existing: Label,
        bank: BankId,
    },
    #[error("address {address} is that of node {node}")]
    AddressInUse { address: Label, node: NodeId },
    #[error("pruning_nodes must name at most f = {max_count} different nodes, in ascending order")]
    InvalidPruningNodes { max_count: u8 },
    #[error("prune_below_height is {actual}, and the ledger has only reached height {height}")]
    InvalidPruningHeight { actual: Height, height: Height },
    #[error("the cut-off must be after 00:00 and at most 24:00, with offsets below 24 hours")]
    InvalidCutOff,
    #[error("action {number}: {cause}")]
    BatchAction {
        /// From 1, in the order of execution.
        number: u32,
        #[borsh(deserialize_with = "decode_batch_cause")]
        cause: Box<AdminError>,
    },
    #[error(
        "a batch holds at most {MAX_BATCH_ACTION_COUNT} actions, each on a bank or its account"
    )]
    InvalidBatch,
    #[error(
        "the batch needs the signatures of {actual} head offices, and a command has room for \
         {max_count}; split it"
    )]
    TooManyCosigners { actual: u32, max_count: u8 },
    #[error("the ledger has reached its limit of {MAX_AUDITOR_COUNT} auditors")]
    TooManyAuditors,
    #[error("public key {0} is not that of an auditor")]
    UnknownAuditor(PublicKey),
    #[error("a resumption has skipped this number, and rolled back any command that had it")]
    SkippedByEra,
    #[error("at most {max_count} nodes can be barred from leading; run unbar-node first")]
    TooManyBarredNodes { max_count: u8 },
    #[error(
        "only the debits of bank {0} are suspended, and every member would see resume-bank; use \
         `resume-bank --debits-only`, or resume-debits in a batch"
    )]
    OnlyDebitsSuspended(BankId),
    #[error(
        "a resumption has repeated only this batch's changes of members, and rolled back its actions \
         on accounts"
    )]
    PartlyRepeatedBatch,
}

fn decode_batch_cause(reader: &mut impl io::Read) -> io::Result<Box<AdminError>> {
    Leaf::<_, TAG_BATCH_ERROR>::deserialize_reader(reader).map(|leaf| Box::new(leaf.0))
}
