//! Turns a range of an account's history into a statement file.

use dimora_client::{ClientError, EntrySelection, PeriodReader, read_wall_clock};
use dimora_types::{Currency, MAX_PAGE_ENTRY_COUNT, Timestamp};

use super::statement::{StatementBuilder, StatementFormat, StatementSummary};
use crate::banks::BankResolver;
use crate::resolved_entry::{ResolvedEntry, resolve_entries};
use crate::time::format_time;

#[derive(Debug, thiserror::Error)]
pub enum StatementError {
    #[error(
        "`to` ({}) is after ledger time ({}), and CSV cannot say that more entries may follow; \
         export the period when it has ended, or omit `to`",
        format_time(*to),
        format_time(*ledger_time)
    )]
    OpenPeriod {
        to: Timestamp,
        ledger_time: Timestamp,
    },
    #[error("cannot read the statement")]
    Client(#[from] ClientError),
}

/// Produces a statement file one page at a time.
pub struct StatementExport {
    banks: BankResolver,
    period: PeriodReader,
    /// The entries of the first page, until they have been returned.
    first_entries: Option<Vec<ResolvedEntry>>,
    /// `None` once the last chunk has been returned.
    builder: Option<StatementBuilder>,
}

impl StatementExport {
    pub async fn open(
        banks: &BankResolver,
        currency: Currency,
        selection: &EntrySelection,
        format: StatementFormat,
    ) -> Result<Self, StatementError> {
        let client = banks.client();
        let mut period = match format {
            StatementFormat::Csv => client.open_period(currency, selection).await?,
            StatementFormat::Camt053 => client.open_pinned_period(currency, selection).await?,
        };
        let ledger_time = period.statement().time();
        if let (Some(to), None) = (selection.to, period.end_time()) {
            return Err(StatementError::OpenPeriod { to, ledger_time });
        }
        let position = period.statement().position();
        // It is read before any output, so that a start in pruned history is an error and no abort.
        let first_page = period.read_page(MAX_PAGE_ENTRY_COUNT).await?;
        let last_entry = if period.is_finished() {
            first_page.entries.last().cloned()
        } else {
            let mut statement = period.statement().clone();
            statement.seek_after(period.last_sequence() - 1)?;
            statement.read_page(1).await?.entries.pop()
        };
        let closing_time = match (period.end_time(), &last_entry) {
            (Some(end_time), _) => end_time,
            (None, Some(entry)) => entry.time,
            (None, None) => {
                // The balance of an empty range has held until the next entry.
                let next = period.statement().clone().read_page(1).await?.entries.pop();
                next.map_or(ledger_time, |entry| entry.time)
            }
        };
        let after = (selection.after).max(selection.cursor.get_sequence(currency));
        let opening_time = (selection.from.filter(|_| position > after || position == 0))
            .or(first_page.entries.first().map(|entry| entry.time));
        let summary = StatementSummary {
            owner: banks.get_bank(client.bank()?).await?,
            currency,
            first_sequence: position + 1,
            last_sequence: period.last_sequence(),
            opening_balance: first_page.opening_balance,
            closing_balance: last_entry.map_or(first_page.closing_balance, |entry| entry.balance),
            opening_time: opening_time.unwrap_or(closing_time).min(closing_time),
            closing_time,
            is_closing_time_pinned: period.end_time().is_some(),
            created_at: read_wall_clock(),
        };
        Ok(Self {
            banks: banks.clone(),
            period,
            first_entries: Some(resolve_entries(banks, first_page.entries).await?),
            builder: Some(StatementBuilder::new(format, &summary)),
        })
    }

    /// Returns the next chunk of the file, or `None` after the last. An error ends the export.
    pub async fn read_text(&mut self) -> Result<Option<String>, ClientError> {
        let Some(mut builder) = self.builder.take() else {
            return Ok(None);
        };
        let entries = match self.first_entries.take() {
            Some(entries) => entries,
            None if self.period.is_finished() => {
                builder.finish_statement();
                return Ok(Some(builder.take_output()));
            }
            None => {
                let page = self.period.read_page(MAX_PAGE_ENTRY_COUNT).await?;
                resolve_entries(&self.banks, page.entries).await?
            }
        };
        for entry in entries {
            builder.add_entry(&entry);
        }
        Ok(Some(self.builder.insert(builder).take_output()))
    }
}
