//! Reads a selected range of an account's verified history, and turns it into a statement file.

use dimora_client::{Client, ClientError, StatementReader, read_wall_clock};
use dimora_types::{AccountEntry, Balance, Currency, MAX_PAGE_ENTRY_COUNT, Timestamp};

use super::statement::{StatementBuilder, StatementFormat, StatementSummary};
use crate::banks::BankResolver;

/// The entries that meet all of the conditions. The default selects every entry.
#[derive(Clone, Copy, Debug, Default)]
pub struct EntrySelection {
    /// Entries with a greater sequence number.
    pub after: u64,
    /// Entries at or after this ledger time.
    pub from: Option<Timestamp>,
    /// Entries before this ledger time.
    pub to: Option<Timestamp>,
}

/// Consecutive entries as of one block. `reader` is at the start of those not yet read.
pub struct StatementRange {
    pub reader: StatementReader,
    last_sequence: u64,
}

impl StatementRange {
    pub async fn open(
        client: &Client,
        currency: Currency,
        selection: EntrySelection,
    ) -> Result<Self, ClientError> {
        let mut reader = client.open_statement(currency).await?;
        let count_before = async |time, default| match time {
            Some(time) => reader.count_entries_before(time).await,
            None => Ok(default),
        };
        let (skipped_count, last_sequence) = futures::try_join!(
            count_before(selection.from, 0),
            count_before(selection.to, reader.account().entry_count)
        )?;
        reader.seek_after(skipped_count.max(selection.after))?;
        Ok(Self {
            last_sequence: last_sequence.max(reader.position()),
            reader,
        })
    }

    pub fn is_finished(&self) -> bool {
        self.reader.position() == self.last_sequence
    }

    /// Returns the next entries, at most `max_count`, with the balance before the first.
    pub async fn read_entries(
        &mut self,
        max_count: usize,
    ) -> Result<(Balance, Vec<AccountEntry>), ClientError> {
        if self.is_finished() {
            return Ok((self.read_boundary(self.last_sequence).await?.0, Vec::new()));
        }
        let count = (self.last_sequence - self.reader.position()).min(max_count as u64);
        let page = self.reader.read_page(count as usize).await?;
        Ok((page.opening_balance, page.entries))
    }

    /// Returns the balance after entry `sequence`, and the last ledger time at which it held.
    async fn read_boundary(&self, sequence: u64) -> Result<(Balance, Timestamp), ClientError> {
        let mut reader = self.reader.clone();
        reader.seek_after(sequence)?;
        let page = reader.read_page(1).await?;
        Ok((
            page.opening_balance,
            page.entries
                .first()
                .map_or(reader.time(), |entry| entry.time),
        ))
    }
}

/// Produces a statement file one page at a time.
pub struct StatementExport {
    banks: BankResolver,
    range: StatementRange,
    /// `None` once the last piece has been returned.
    builder: Option<StatementBuilder>,
}

impl StatementExport {
    pub async fn open(
        banks: &BankResolver,
        currency: Currency,
        selection: EntrySelection,
        format: StatementFormat,
    ) -> Result<Self, ClientError> {
        let range = StatementRange::open(banks.client(), currency, selection).await?;
        let (position, ledger_time) = (range.reader.position(), range.reader.time());
        let ((opening_balance, first_entry_time), (closing_balance, _)) = futures::try_join!(
            range.read_boundary(position),
            range.read_boundary(range.last_sequence)
        )?;
        let closing_time = selection
            .to
            .map_or(ledger_time, |time| time.min(ledger_time));
        let opening_time = selection
            .from
            .filter(|_| position > selection.after || position == 0);
        let summary = StatementSummary {
            owner: banks.get_bank(banks.client().bank()?).await?,
            currency,
            first_sequence: position + 1,
            last_sequence: range.last_sequence,
            opening_balance,
            closing_balance,
            opening_time: opening_time.unwrap_or(first_entry_time).min(closing_time),
            closing_time,
            created_at: read_wall_clock(),
        };
        let builder = Some(StatementBuilder::new(format, &summary));
        Ok(Self {
            banks: banks.clone(),
            range,
            builder,
        })
    }

    /// Returns the next piece of the file, or `None` after the last. An error ends the export.
    pub async fn read_text(&mut self) -> Result<Option<String>, ClientError> {
        let Some(mut builder) = self.builder.take() else {
            return Ok(None);
        };
        if self.range.is_finished() {
            builder.finish_statement();
            return Ok(Some(builder.take_output()));
        }
        for entry in self.range.read_entries(MAX_PAGE_ENTRY_COUNT).await?.1 {
            builder.add_entry(&entry, self.banks.get_counterparty(&entry).await?.as_ref());
        }
        Ok(Some(self.builder.insert(builder).take_output()))
    }
}
