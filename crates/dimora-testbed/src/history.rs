//! The history: everything that the banks sent and what came back, on one monotonic clock.
//!
//! Times are microseconds since the start of the load. An answer is recorded only after the client
//! library has verified its receipt.

use std::collections::BTreeSet;
use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    AccountState, BankId, Currency, Digest, Height, Transfer, TransferId, TransferResult,
};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// The transfers of one request are adjacent and in order.
    pub transfers: Vec<TransferCall>,
    pub reads: Vec<ReadCall>,
    /// The height and chain hash of every block that a receipt named.
    pub blocks: BTreeSet<(Height, Digest)>,
    /// When a bank was told that the cluster has no quorum; at most one per generator report.
    pub no_quorum_times_us: Vec<u64>,
    /// From each submission of a regular write request until the client library's result.
    pub attempt_durations_us: Vec<u32>,
}

/// One signed request and its fate.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Exchange {
    pub scheduled_us: u64,
    /// When the request was signed and first handed to the client library.
    pub sent_us: u64,
    /// When the receipt was verified, or when the bank gave up.
    pub ended_us: u64,
    pub response: Response,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// The position of the request in the ledger.
    Receipt { height: Height, index: u32 },
    /// The cluster declined the request as overloaded or invalid, and the bank did not resend it.
    Refused,
    #[default]
    Unanswered,
}

/// Why a bank sent a transfer or a resolution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    Payment,
    /// The payee accepts a two-phase transfer.
    Accept,
    /// The payee rejects a two-phase transfer.
    Reject,
    /// An answered payment, sent again in a different request.
    Replay,
    /// A payment's id with a different amount.
    Conflict,
    BadSignature,
    /// A preloaded transfer, sent again.
    OldId,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct TransferCall {
    pub exchange: Exchange,
    pub purpose: Purpose,
    pub is_first_in_request: bool,
    pub payer: BankId,
    pub id: TransferId,
    pub payee: BankId,
    pub amount: u64,
    pub is_two_phase: bool,
    pub is_linked: bool,
    pub result: Option<TransferResult>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReadCall {
    pub exchange: Exchange,
    pub bank: BankId,
    pub nonce: TransferId,
    pub result: Option<AccountSnapshot>,
}

/// A bank's account, in minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountSnapshot {
    pub balance: i64,
    pub reserved: u64,
    pub entry_count: u64,
}

impl AccountSnapshot {
    /// Returns the account in the workload's currency. A bank that has never held money has none.
    pub fn find(accounts: &[AccountState]) -> Self {
        let account = accounts
            .iter()
            .find(|account| account.currency == Currency::EUR);
        account.map_or_else(Self::default, |it| Self {
            balance: it.balance.0,
            reserved: it.reserved.0,
            entry_count: it.entry_count,
        })
    }
}

impl Exchange {
    pub fn latency_us(&self) -> u64 {
        self.ended_us.saturating_sub(self.scheduled_us)
    }

    /// The height of the block that holds the request, if it has a receipt.
    pub fn height(&self) -> Option<Height> {
        match self.response {
            Response::Receipt { height, .. } => Some(height),
            Response::Refused | Response::Unanswered => None,
        }
    }
}

impl Purpose {
    /// Returns false for what only a faulty bank sends.
    pub fn is_regular(self) -> bool {
        matches!(self, Self::Payment | Self::Accept | Self::Reject)
    }

    fn as_str(self) -> &'static str {
        match self {
            Self::Payment => "transfer",
            Self::Accept => "accept",
            Self::Reject => "reject",
            Self::Replay => "replay",
            Self::Conflict => "conflict",
            Self::BadSignature => "bad_signature",
            Self::OldId => "old_id",
        }
    }
}

impl TransferCall {
    /// Returns a call that has not been sent yet.
    pub fn new(payer: BankId, transfer: &Transfer, purpose: Purpose) -> Self {
        Self {
            exchange: Exchange::default(),
            purpose,
            is_first_in_request: false,
            payer,
            id: transfer.id,
            payee: transfer.payee,
            amount: transfer.amount.0,
            is_two_phase: transfer.is_two_phase,
            is_linked: transfer.is_linked,
            result: None,
        }
    }

    /// The bank that signed the request.
    pub fn sender(&self) -> BankId {
        match self.purpose {
            Purpose::Accept | Purpose::Reject => self.payee,
            _ => self.payer,
        }
    }
}

impl History {
    pub fn append(&mut self, mut other: Self) {
        self.transfers.append(&mut other.transfers);
        self.reads.append(&mut other.reads);
        self.blocks.extend(other.blocks);
        self.no_quorum_times_us
            .append(&mut other.no_quorum_times_us);
        self.attempt_durations_us
            .append(&mut other.attempt_durations_us);
    }

    /// Returns the first call of each regular request that carries transfers or resolutions.
    pub fn list_write_requests(&self) -> impl Iterator<Item = &TransferCall> {
        self.transfers
            .iter()
            .filter(|call| call.is_first_in_request && call.purpose.is_regular())
    }

    /// Returns every regular request, reads included, with its sender.
    pub fn list_exchanges(&self) -> impl Iterator<Item = (BankId, &Exchange)> {
        let writes = self
            .list_write_requests()
            .map(|call| (call.sender(), &call.exchange));
        writes.chain(self.reads.iter().map(|read| (read.bank, &read.exchange)))
    }

    /// Writes one row per transfer, resolution or read. `height` is the block of the receipt, and
    /// `status_height` the block in which the transfer reached its outcome.
    pub fn write_csv(&self, writer: &mut impl Write) -> io::Result<()> {
        writeln!(
            writer,
            "bank,id,scheduled_s,completed_s,outcome,height,request_index,kind,reason,payee,amount,\
             status_height,is_duplicate"
        )?;
        for call in &self.transfers {
            let status = call.result.map(|result| result.status);
            write_columns(
                writer,
                call.sender(),
                call.id,
                &call.exchange,
                status.map(|it| it.as_str()),
            )?;
            let reason = status
                .and_then(|status| status.reason())
                .unwrap_or_default();
            write!(
                writer,
                "{},{reason},{},{}",
                call.purpose.as_str(),
                call.payee,
                call.amount
            )?;
            match call.result {
                Some(result) => writeln!(writer, ",{},{}", result.height, result.is_duplicate)?,
                None => writeln!(writer, ",,")?,
            }
        }
        for read in &self.reads {
            write_columns(
                writer,
                read.bank,
                read.nonce,
                &read.exchange,
                read.result.map(|_| "read"),
            )?;
            let balance = read
                .result
                .map(|it| it.balance.to_string())
                .unwrap_or_default();
            writeln!(writer, "read,,,{balance},,")?;
        }
        Ok(())
    }
}

fn write_columns(
    writer: &mut impl Write,
    bank: BankId,
    id: TransferId,
    exchange: &Exchange,
    outcome: Option<&str>,
) -> io::Result<()> {
    let [scheduled_s, ended_s] = [exchange.scheduled_us, exchange.ended_us].map(convert_to_s);
    write!(writer, "{bank},{id},{scheduled_s:.6},")?;
    match exchange.response {
        Response::Receipt { height, index } => {
            write!(
                writer,
                "{ended_s:.6},{},{height},{index},",
                outcome.unwrap_or("failed")
            )
        }
        Response::Refused => write!(writer, "{ended_s:.6},refused,,,"),
        Response::Unanswered => write!(writer, ",unanswered,,,"),
    }
}

pub fn convert_to_s(time_us: u64) -> f64 {
    time_us as f64 / 1e6
}

/// Rounds to a tenth of a millisecond.
pub fn convert_to_ms(time_us: u64) -> f64 {
    (time_us as f64 / 100.0).round() / 10.0
}
