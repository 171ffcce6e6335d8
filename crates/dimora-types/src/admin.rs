//! Administration commands, which m of the k operators sign offline.
//!
//! A signature covers the era id, the sequence number and the action. The ledger executes each
//! sequence number once, in order.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::admin_batch::{ActionBatch, MAX_BATCH_ACTION_COUNT, decode_batch_cause};
use crate::bank::{Bank, Label};
use crate::cut_off::CutOff;
use crate::encoding::decode_list;
use crate::era::EraRecord;
use crate::hash::{Digest, hash_value};
use crate::height::Height;
use crate::ids::{BankId, NodeId, View};
use crate::keys::{PublicKey, SecretKey, Signature, compute_signing_digest};
use crate::money::Money;
use crate::node_table::Revocation;
use crate::outcome::MAX_CURRENCY_COUNT;
use crate::reference::Reference;

pub const MAX_OPERATOR_COUNT: usize = 32;

/// The k operators, and the number m of them that a command needs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorSet {
    pub threshold: u8,
    #[borsh(deserialize_with = "decode_list::<MAX_OPERATOR_COUNT, _>")]
    pub keys: Vec<PublicKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum AdminAction {
    RegisterBank(Box<Bank>),
    SuspendBank {
        bank: BankId,
    },
    ResumeBank {
        bank: BankId,
    },
    SetBankKey {
        bank: BankId,
        public_key: PublicKey,
    },
    /// Credits an account with money that entered the system.
    Fund {
        bank: BankId,
        amount: Money,
    },
    /// Debits an account. It cannot use the credit limit or reserved money.
    Withdraw {
        bank: BankId,
        amount: Money,
    },
    /// A limit below the credit in use only stops further payments.
    SetCreditLimit {
        bank: BankId,
        limit: Money,
    },
    SetOperators(OperatorSet),
    /// Makes the node's previous key a retiring key.
    SetNodeKey {
        node: NodeId,
        public_key: PublicKey,
    },
    /// Revokes the node's retiring keys.
    RevokeNodeKey {
        node: NodeId,
        revocation: Revocation,
    },
    SetNodeAddress {
        node: NodeId,
        address: Label,
    },
    Batch(Box<ActionBatch>),
    /// [`Self::Fund`] with a text for the bank's statement. The released encoding has no such field.
    FundWithReference {
        bank: BankId,
        amount: Money,
        reference: Reference,
    },
    WithdrawWithReference {
        bank: BankId,
        amount: Money,
        reference: Reference,
    },
    /// A suspension under which the bank can still be paid.
    SuspendDebits {
        bank: BankId,
    },
    SetCutOff(CutOff),
    /// Resumes the ledger after a disaster. It is installed on the nodes, and never submitted.
    StartEra(Box<EraRecord>),
    /// Bars a node from leading the master instance, or lifts its bar.
    SetNodeBar {
        node: NodeId,
        is_barred: bool,
    },
    /// Gives the bank a second key, which is valid beside the first until [`Self::SetBankKey`].
    AddBankKey {
        bank: BankId,
        public_key: PublicKey,
    },
}

/// The operands of an action on an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountChange<'a> {
    pub kind: AccountChangeKind,
    pub bank: BankId,
    pub money: Money,
    pub reference: Option<&'a Reference>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountChangeKind {
    Funding,
    Withdrawal,
    CreditLimit,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorSignature {
    pub public_key: PublicKey,
    pub signature: Signature,
}

/// A command with the signatures that have been collected so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedCommand {
    /// The first command has sequence number 1.
    pub sequence: u64,
    pub action: AdminAction,
    #[borsh(deserialize_with = "decode_list::<MAX_OPERATOR_COUNT, _>")]
    #[serde(default)]
    pub signatures: Vec<OperatorSignature>,
}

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
    #[error("public key {0} already belongs to a bank, an operator or a node, or once did")]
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
    #[error("a batch holds at most {MAX_BATCH_ACTION_COUNT} actions, each on a bank or an account")]
    InvalidBatch,
    /// `number` counts from 1, through the actions on members and then those on accounts.
    #[error("action {number} of the batch failed, so none took effect: {cause}")]
    BatchAction {
        number: u32,
        #[borsh(deserialize_with = "decode_batch_cause")]
        cause: Box<AdminError>,
    },
    #[error("the cut-off must be after 00:00 and at most 24:00, with an offset below 24 hours")]
    InvalidCutOff,
    #[error("at most {max_count} nodes can be barred from leading; lift a bar first")]
    TooManyBarredNodes { max_count: u8 },
}

impl AdminAction {
    /// Returns the keys that the action gives to banks, operators or nodes.
    pub fn list_keys(&self) -> &[PublicKey] {
        match self {
            Self::RegisterBank(bank) => std::slice::from_ref(&bank.public_key),
            Self::SetBankKey { public_key, .. }
            | Self::AddBankKey { public_key, .. }
            | Self::SetNodeKey { public_key, .. } => std::slice::from_ref(public_key),
            Self::SetOperators(operators) => &operators.keys,
            _ => &[],
        }
    }

    /// Returns true if the action changes who is a member, or under which key.
    pub fn changes_directory(&self) -> bool {
        match self {
            Self::Batch(batch) => !batch.members.is_empty(),
            Self::SetCutOff(_) | Self::SetNodeBar { .. } => false,
            _ => self.as_account_change().is_none(),
        }
    }

    /// Returns the bank whose registration, key or suspension the action changes.
    pub fn get_changed_bank(&self) -> Option<BankId> {
        match self {
            Self::RegisterBank(bank) => Some(bank.id),
            Self::SuspendBank { bank }
            | Self::SuspendDebits { bank }
            | Self::ResumeBank { bank }
            | Self::SetBankKey { bank, .. }
            | Self::AddBankKey { bank, .. } => Some(*bank),
            _ => None,
        }
    }

    pub fn as_era_record(&self) -> Option<&EraRecord> {
        match self {
            Self::StartEra(record) => Some(record),
            _ => None,
        }
    }

    pub fn as_account_change(&self) -> Option<AccountChange<'_>> {
        use AccountChangeKind::{CreditLimit, Funding, Withdrawal};
        let (kind, &bank, &money, reference) = match self {
            Self::Fund { bank, amount } => (Funding, bank, amount, None),
            Self::Withdraw { bank, amount } => (Withdrawal, bank, amount, None),
            Self::SetCreditLimit { bank, limit } => (CreditLimit, bank, limit, None),
            Self::FundWithReference {
                bank,
                amount,
                reference,
            } => (Funding, bank, amount, Some(reference)),
            Self::WithdrawWithReference {
                bank,
                amount,
                reference,
            } => (Withdrawal, bank, amount, Some(reference)),
            _ => return None,
        };
        Some(AccountChange {
            kind,
            bank,
            money,
            reference,
        })
    }

    /// Returns the actions of a batch in the order of execution, or else this action.
    pub fn list_actions(&self) -> impl Iterator<Item = &Self> {
        let (members, accounts): (&[Self], &[Self]) = match self {
            Self::Batch(batch) => (&batch.members, batch.account_actions()),
            _ => (std::slice::from_ref(self), &[]),
        };
        members.iter().chain(accounts)
    }

    pub fn is_redacted(&self) -> bool {
        matches!(self, Self::Batch(batch) if batch.is_redacted())
    }

    /// Returns the form that the operators sign, and that the cluster file holds.
    pub fn to_redacted(&self) -> Self {
        match self {
            Self::Batch(batch) => Self::Batch(batch.to_redacted().into()),
            _ => self.clone(),
        }
    }
}

impl SignedCommand {
    pub fn new(sequence: u64, action: AdminAction) -> Self {
        Self {
            sequence,
            action,
            signatures: Vec::new(),
        }
    }

    /// Identifies the command, whichever operators have signed it.
    pub fn compute_digest(&self) -> Digest {
        hash_value(
            "dimora/admin/1",
            &(self.sequence, self.action.to_redacted()),
        )
    }

    /// Adds the signature of `key`, and replaces an earlier one of the same key.
    pub fn add_signature(&mut self, era_id: &Digest, key: &SecretKey) {
        let signature = key.sign(&compute_signing_digest(era_id, &self.compute_digest()));
        self.set_signature(key.public_key(), signature);
    }

    /// Like [`Self::add_signature`], for a signature that was made elsewhere.
    pub fn set_signature(&mut self, public_key: PublicKey, signature: Signature) {
        self.signatures
            .retain(|existing| existing.public_key != public_key);
        self.signatures.push(OperatorSignature {
            public_key,
            signature,
        });
    }

    /// Returns the valid signatures by members of `operators`. A member may have more than one.
    pub fn find_valid_signatures(
        &self,
        era_id: &Digest,
        operators: &OperatorSet,
    ) -> impl Iterator<Item = &OperatorSignature> {
        let message = compute_signing_digest(era_id, &self.compute_digest());
        self.signatures.iter().filter(move |entry| {
            operators.keys.contains(&entry.public_key)
                && entry.public_key.verify(&message, &entry.signature)
        })
    }

    /// Returns the members of `operators` that have a valid signature on the command.
    pub fn find_signers(&self, era_id: &Digest, operators: &OperatorSet) -> BTreeSet<PublicKey> {
        self.find_valid_signatures(era_id, operators)
            .map(|entry| entry.public_key)
            .collect()
    }

    /// Keeps the first signature of each key, so that verification costs at most one check per
    /// operator.
    pub fn remove_repeated_signatures(&mut self) {
        let mut keys = BTreeSet::new();
        self.signatures
            .retain(|entry| keys.insert(entry.public_key));
    }

    /// Checks that at least the threshold of `operators` have signed.
    pub fn verify(&self, era_id: &Digest, operators: &OperatorSet) -> Result<(), AdminError> {
        let valid = self.find_signers(era_id, operators).len() as u8;
        if valid < operators.threshold {
            return Err(AdminError::TooFewSignatures {
                valid,
                required: operators.threshold,
            });
        }
        Ok(())
    }
}
