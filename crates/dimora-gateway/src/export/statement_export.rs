//! Turns a range of an account's history into a statement file.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use dimora_client::{ClientError, EntrySelection, PeriodReader, read_wall_clock};
use dimora_types::{AccountEntry, Currency, MAX_PAGE_ENTRY_COUNT, Timestamp};
use futures::stream::{self, BoxStream};
use futures::{StreamExt as _, TryStreamExt as _};

use super::statement::{StatementBuilder, StatementFormat, StatementSummary};
use crate::banks::BankResolver;
use crate::resolved_entry::{MAX_CONCURRENT_PAGE_COUNT, resolve_entries};
use crate::time::format_time;

const MIN_PAUSE: Duration = Duration::from_millis(250);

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
    /// The header and the first page, until they have been returned.
    ready_text: Option<String>,
    pages: BoxStream<'static, Result<String, ClientError>>,
    /// `None` once the last chunk has been returned.
    builder: Option<StatementBuilder>,
    pauses: Pauses,
    returned_at: Instant,
}

/// Counts the long pauses between two calls of [`StatementExport::read_text`]. The reads ahead do not
/// run during one, so their timeouts say nothing about the nodes.
#[derive(Clone, Default)]
struct Pauses(Arc<AtomicU64>);

impl Pauses {
    fn get_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Returns true if `result` is a failure of a read that began at `first_count`, and was paused.
    fn should_retry<T>(&self, result: &Result<T, ClientError>, first_count: u64) -> bool {
        self.get_count() != first_count && result.as_ref().is_err_and(ClientError::is_retryable)
    }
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
            statement.seek_after_current_entry(period.last_sequence() - 1)?;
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
        let mut builder = StatementBuilder::new(format, &summary);
        let header = builder.take_output();
        let formatter = PageFormatter {
            banks: match format {
                StatementFormat::Csv => banks.clone(),
                StatementFormat::Camt053 => banks.with_business_days(),
            },
            builder: builder.clone(),
            pauses: Pauses::default(),
        };
        let first_text = formatter
            .clone()
            .format_page(Ok(first_page.entries))
            .await?;
        let pauses = formatter.pauses.clone();
        let entry_pages =
            stream::try_unfold((period, pauses.clone()), async |(mut period, pauses)| {
                let entries = read_entries(&mut period, &pauses).await?;
                Ok(entries.map(|entries| (entries, (period, pauses))))
            });
        // Unlike `try_buffered`, this keeps an error behind the pages that precede it.
        let pages = entry_pages.map(move |entries| formatter.clone().format_page(entries));
        Ok(Self {
            ready_text: Some(header + &first_text),
            pages: pages.buffered(MAX_CONCURRENT_PAGE_COUNT).boxed(),
            builder: Some(builder),
            pauses,
            returned_at: Instant::now(),
        })
    }

    /// Returns the next chunk of the file, or `None` after the last. An error ends the export.
    pub async fn read_text(&mut self) -> Result<Option<String>, ClientError> {
        if let Some(text) = self.ready_text.take() {
            return Ok(Some(text));
        }
        let Some(mut builder) = self.builder.take() else {
            return Ok(None);
        };
        if self.returned_at.elapsed() >= MIN_PAUSE {
            self.pauses.0.fetch_add(1, Ordering::Relaxed);
        }
        let Some(text) = self.pages.try_next().await? else {
            builder.finish_statement();
            return Ok(Some(builder.take_output()));
        };
        (self.builder, self.returned_at) = (Some(builder), Instant::now());
        Ok(Some(text))
    }
}

/// Returns the next page, or `None` after the last.
async fn read_entries(
    period: &mut PeriodReader,
    pauses: &Pauses,
) -> Result<Option<Vec<AccountEntry>>, ClientError> {
    while !period.is_finished() {
        let pause_count = pauses.get_count();
        let page = period.read_page(MAX_PAGE_ENTRY_COUNT).await;
        if !pauses.should_retry(&page, pause_count) {
            return Ok(Some(page?.entries));
        }
    }
    Ok(None)
}

#[derive(Clone)]
struct PageFormatter {
    banks: BankResolver,
    /// It has no output, and is at the position of an entry.
    builder: StatementBuilder,
    pauses: Pauses,
}

impl PageFormatter {
    async fn format_page(
        self,
        entries: Result<Vec<AccountEntry>, ClientError>,
    ) -> Result<String, ClientError> {
        let entries = entries?;
        loop {
            let (builder, pause_count) = (self.builder.clone(), self.pauses.get_count());
            let texts = resolve_entries(&self.banks, entries.clone(), move |resolved| {
                let mut builder = builder.clone();
                builder.add_entry(&resolved);
                builder.take_output()
            });
            let texts = texts.await;
            if !self.pauses.should_retry(&texts, pause_count) {
                return Ok(texts?.concat());
            }
        }
    }
}
