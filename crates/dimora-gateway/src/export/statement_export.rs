//! Turns a range of an account's history into a statement file.

use dimora_client::{ClientError, read_wall_clock};
use dimora_types::{AccountEntry, Currency, MAX_PAGE_ENTRY_COUNT};

use super::statement::{StatementBuilder, StatementFormat, StatementSummary};
use super::statement_range::{EntrySelection, StatementError, StatementRange};
use crate::banks::BankResolver;

/// Produces a statement file one page at a time.
pub struct StatementExport {
    banks: BankResolver,
    range: StatementRange,
    /// The entries of the first page, until they have been returned.
    first_entries: Option<Vec<AccountEntry>>,
    /// `None` once the last chunk has been returned.
    builder: Option<StatementBuilder>,
}

impl StatementExport {
    pub async fn open(
        banks: &BankResolver,
        currency: Currency,
        selection: EntrySelection,
        format: StatementFormat,
    ) -> Result<Self, StatementError> {
        let mut range = StatementRange::open(banks.client(), currency, selection).await?;
        let (position, ledger_time) = (range.reader.position(), range.reader.time());
        let closing_time = match (selection.to, format) {
            (Some(to), _) if to <= ledger_time => to,
            (Some(to), StatementFormat::Csv) => {
                return Err(StatementError::OpenPeriod { to, ledger_time });
            }
            (None, StatementFormat::Csv) => ledger_time,
            (_, StatementFormat::Camt053) => range.close_period(banks.client()).await?,
        };
        let ((opening_balance, first_entry_time), (closing_balance, _)) = futures::try_join!(
            range.read_boundary(position),
            range.read_boundary(range.last_sequence)
        )?;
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
        // Some entries outlast their blocks, so only a whole page shows that the start is pruned.
        let first_entries = match range.is_finished() {
            true => None,
            false => Some(range.read_entries(MAX_PAGE_ENTRY_COUNT).await?.1),
        };
        Ok(Self {
            banks: banks.clone(),
            range,
            first_entries,
            builder,
        })
    }

    /// Returns the next chunk of the file, or `None` after the last. An error ends the export.
    pub async fn read_text(&mut self) -> Result<Option<String>, ClientError> {
        let Some(mut builder) = self.builder.take() else {
            return Ok(None);
        };
        let entries = match self.first_entries.take() {
            Some(entries) => entries,
            None if self.range.is_finished() => {
                builder.finish_statement();
                return Ok(Some(builder.take_output()));
            }
            None => self.range.read_entries(MAX_PAGE_ENTRY_COUNT).await?.1,
        };
        for entry in entries {
            builder.add_entry(&entry, self.banks.get_counterparty(&entry).await?.as_ref());
        }
        Ok(Some(self.builder.insert(builder).take_output()))
    }
}
