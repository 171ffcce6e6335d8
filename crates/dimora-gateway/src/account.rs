//! Balances and statement pages in the JSON form that the gateway and the command line share.

use dimora_client::{Client, ClientError, EntrySelection, PeriodReader, Verified};
use dimora_types::{AccountState, Currency, Direction, Outcome, Query, ReasonCode, TransferId};
use serde::Serialize;
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::banks::BankResolver;
use crate::resolved_entry::{ResolvedEntry, resolve_entries};
use crate::time::format_time;

#[derive(Serialize, ToSchema)]
pub struct Account {
    pub currency: String,
    /// Includes `reserved`.
    pub balance: String,
    /// The sum of the pending outgoing two-phase transfers.
    pub reserved: String,
    pub credit_limit: String,
    /// The largest amount that the bank can pay now: zero while it is suspended.
    pub available: String,
    /// The operators have suspended the bank, so it can neither pay nor be paid.
    pub is_suspended: bool,
    /// The sequence number of the newest entry.
    pub entry_count: u64,
}

/// A bank's accounts, and the verified read of their balances.
pub struct AccountList {
    pub accounts: Vec<Account>,
    pub is_suspended: bool,
    pub answer: Verified<Vec<AccountState>>,
}

/// Returns true if the client's bank is suspended. A cluster file can predate a suspension, so only
/// an ordered read is current.
pub(crate) async fn read_suspension(client: &Client) -> Result<Verified<bool>, ClientError> {
    let answer = client.read(Query::GetBank(client.bank()?), |outcome| match outcome {
        Outcome::Bank(Some(bank)) => Some(bank.is_suspended),
        _ => None,
    });
    answer.await
}

/// Returns the accounts, and whether the bank was suspended in their block.
async fn read_accounts_and_suspension(
    client: &Client,
) -> Result<(Verified<Vec<AccountState>>, bool), ClientError> {
    let mut previous_sequence = None;
    loop {
        let (accounts, suspension) =
            futures::try_join!(client.get_accounts(), read_suspension(client))?;
        if accounts.height() == suspension.height() {
            return Ok((accounts, suspension.value));
        }
        // Reads in two blocks agree if no command has executed from before both until after both.
        let sequence = client.read(Query::AdminSequence, |outcome| match outcome {
            Outcome::AdminSequence(sequence) => Some(*sequence),
            _ => None,
        });
        let sequence = sequence.await?.value;
        if previous_sequence.replace(sequence) == Some(sequence) {
            return Ok((accounts, suspension.value));
        }
    }
}

impl AccountList {
    pub async fn read(client: &Client) -> Result<Self, ClientError> {
        let (answer, is_suspended) = read_accounts_and_suspension(client).await?;
        let states = answer.value.iter();
        Ok(Self {
            accounts: states.map(|it| Account::new(it, is_suspended)).collect(),
            is_suspended,
            answer,
        })
    }
}

impl Account {
    fn new(account: &AccountState, is_suspended: bool) -> Self {
        let currency = account.currency;
        let available = match is_suspended {
            true => Default::default(),
            false => account.compute_available(),
        };
        Self {
            currency: currency.to_string(),
            balance: account.balance.format(currency),
            reserved: account.reserved.format(currency),
            credit_limit: account.credit_limit.format(currency),
            available: available.format(currency),
            is_suspended,
            entry_count: account.entry_count,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct Entry {
    pub sequence: u64,
    pub height: u64,
    pub time: String,
    /// `transfer`, `funding` or `withdrawal`; or `reservation`, `release` or `notice`, which change no balance.
    pub kind: &'static str,
    /// `debit` or `credit`.
    pub direction: &'static str,
    #[schema(value_type = String, format = "uuid")]
    pub id: TransferId,
    /// In a debit, the text from which `id` derives, if it has at most 64 bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text_id: Option<String>,
    /// `details_key_missing` if a debit's text id is encrypted under another details secret.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text_id_error: Option<&'static str>,
    pub counterparty: Option<String>,
    pub amount: String,
    pub currency: String,
    /// The balance after this entry.
    pub balance: String,
    pub reference: String,
    /// The customer details, with the element names of a pacs.008 transaction. The payer wrote them.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub details: Option<Box<RawValue>>,
    /// Why the transfer's details cannot be shown: `details_unreadable`, `details_key_missing` or
    /// `details_pruned`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub details_error: Option<&'static str>,
    /// The deadline of a two-phase transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<String>,
    /// In a release, the result code of the transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    /// In a release, the payee's ISO 20022 reason code, or else that of `reason`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub iso_reason: Option<String>,
    /// The transfer that this one returns, or that a notice concerns.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub return_of: Option<ReturnOf>,
}

#[derive(Serialize, ToSchema)]
pub struct ReturnOf {
    #[schema(value_type = String, format = "uuid")]
    pub id: TransferId,
    /// An ISO 20022 reason code, such as `AC04`.
    #[schema(value_type = String)]
    pub reason: ReasonCode,
}

impl From<ResolvedEntry> for Entry {
    fn from(resolved: ResolvedEntry) -> Self {
        let text_id_error = resolved.get_text_id_error();
        let entry = resolved.entry;
        let details = resolved.details.transpose();
        let extras = entry.extras;
        let general_reason = extras.reject_reason.map(|it| it.iso_code().to_owned());
        Self {
            sequence: entry.sequence,
            height: entry.height,
            time: format_time(entry.time),
            kind: entry.kind.as_str(),
            direction: format_direction(entry.direction),
            id: entry.id,
            text_id_error,
            text_id: resolved.text_id,
            counterparty: resolved.counterparty.map(|bank| bank.name.to_string()),
            amount: entry.amount.format(entry.currency),
            currency: entry.currency.to_string(),
            balance: entry.balance.format(entry.currency),
            reference: entry.reference.to_string(),
            details_error: details.as_ref().err().map(|error| error.as_str()),
            // A page is converted on several threads, and serialized on one.
            details: details.unwrap_or_default().map(|it| it.to_raw_json()),
            expires_at: extras.expires_at.map(format_time),
            reason: extras.reject_reason.map(|it| it.as_str()),
            iso_reason: (extras.payee_reason.map(|it| it.to_string())).or(general_reason),
            return_of: extras.return_of.map(|it| ReturnOf {
                id: it.original_id,
                reason: it.reason,
            }),
        }
    }
}

pub(crate) fn format_direction(direction: Direction) -> &'static str {
    match direction {
        Direction::Debit => "debit",
        Direction::Credit => "credit",
    }
}

#[derive(Serialize, ToSchema)]
pub struct StatementPage {
    pub currency: String,
    pub opening_balance: String,
    pub closing_balance: String,
    pub entries: Vec<Entry>,
    /// The value of `after` for the next page, or null if this is the last.
    pub next_after: Option<u64>,
    /// The position after this page. Store it to continue later: unlike `after`, it is refused in
    /// another history of the account.
    pub cursor: String,
    /// `to` is after ledger time, so the period may get more entries.
    pub is_period_open: bool,
    pub height: u64,
}

impl StatementPage {
    /// Reads the first `max_count` entries of `selection`.
    pub async fn read(
        banks: &BankResolver,
        currency: Currency,
        selection: &EntrySelection,
        max_count: usize,
    ) -> Result<Self, ClientError> {
        let mut period = banks.client().open_period(currency, selection).await?;
        Self::read_next(banks, &mut period, selection, max_count).await
    }

    /// Reads the next `max_count` entries of `period`, which was opened with `selection`.
    pub(crate) async fn read_next(
        banks: &BankResolver,
        period: &mut PeriodReader,
        selection: &EntrySelection,
        max_count: usize,
    ) -> Result<Self, ClientError> {
        let currency = period.statement().account().currency;
        let mut page = period.read_page(max_count).await?;
        let opening_balance = page.opening_balance;
        let mut entries = Vec::new();
        loop {
            entries.extend(
                resolve_entries(banks, std::mem::take(&mut page.entries), Entry::from).await?,
            );
            if period.is_finished() || entries.len() >= max_count {
                break;
            }
            page = period.read_page(max_count - entries.len()).await?;
        }
        Ok(Self {
            currency: currency.to_string(),
            opening_balance: opening_balance.format(currency),
            closing_balance: page.closing_balance.format(currency),
            entries,
            next_after: (!period.is_finished()).then(|| period.statement().position()),
            cursor: period.get_cursor().await?.to_string(),
            is_period_open: selection.to.is_some() && period.end_time().is_none(),
            height: period.statement().height(),
        })
    }
}
