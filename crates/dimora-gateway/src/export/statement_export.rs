//! Turns a range of an account's history into a statement file.

use dimora_client::{DetailsError, read_wall_clock};
use dimora_types::{Currency, MAX_PAGE_ENTRY_COUNT};

use super::pagination::{MAX_PAGE_COUNT, PageCursor, PageRequest};
use super::statement::{PageSummary, StatementBuilder, StatementFormat, StatementSummary};
use super::statement_range::{EntrySelection, StatementError, StatementRange};
use crate::session::BankSession;

/// Produces a CSV statement, or one page of a camt.053 statement, in chunks.
pub struct StatementExport {
    session: BankSession,
    range: StatementRange,
    /// `None` once the last chunk has been returned.
    builder: Option<StatementBuilder>,
    pub next_page: Option<PageCursor>,
}

impl StatementExport {
    pub async fn open(
        session: &BankSession,
        currency: Currency,
        selection: EntrySelection,
        format: StatementFormat,
        page: PageRequest,
    ) -> Result<Self, StatementError> {
        let mut range = StatementRange::open(session.client(), currency, selection).await?;
        let (position, ledger_time) = (range.reader.position(), range.reader.time());
        let page_size = match format {
            StatementFormat::Csv => u64::MAX,
            StatementFormat::Camt053 => page.size.get().into(),
        };
        let era = range.reader.era().into();
        let cursor = page.cursor.unwrap_or(PageCursor {
            era,
            number: 1,
            size: page_size,
            first_sequence: position + 1,
            last_sequence: range.last_sequence,
            closing_time: selection
                .to
                .map_or(ledger_time, |time| time.min(ledger_time)),
        });
        let page_count = cursor
            .last_sequence
            .saturating_sub(position)
            .div_ceil(page_size)
            .max(1);
        if (cursor.era, cursor.size, cursor.first_sequence) != (era, page_size, position + 1)
            || !(position..=range.last_sequence).contains(&cursor.last_sequence)
            || !(1..=page_count).contains(&cursor.number)
            || cursor.closing_time > ledger_time
        {
            return Err(StatementError::UnknownPage(cursor));
        }
        if page_count > MAX_PAGE_COUNT {
            return Err(StatementError::TooManyPages(page_count));
        }
        let page_position = position + (cursor.number - 1) * page_size;
        range.reader.seek_after(page_position)?;
        range.last_sequence = cursor
            .last_sequence
            .min(page_position.saturating_add(page_size));
        let read_statement_start = async {
            match cursor.number {
                1 => Ok(None),
                _ => range.read_boundary(position).await.map(Some),
            }
        };
        let (statement_start, (opening_balance, page_start_time), (closing_balance, page_end_time)) =
            futures::try_join!(
                read_statement_start,
                range.read_boundary(page_position),
                range.read_boundary(range.last_sequence)
            )?;
        let first_entry_time = statement_start.map_or(page_start_time, |(_, time)| time);
        let opening_time = selection
            .from
            .filter(|_| position > selection.after || position == 0);
        let opening_time = opening_time
            .unwrap_or(first_entry_time)
            .min(cursor.closing_time);
        let is_last = cursor.number == page_count;
        let summary = StatementSummary {
            owner: session.banks.get_bank(session.client().bank()?).await?,
            currency,
            first_sequence: position + 1,
            last_sequence: cursor.last_sequence,
            opening_time,
            closing_time: cursor.closing_time,
            created_at: read_wall_clock(),
            page: PageSummary {
                number: cursor.number,
                is_last,
                opening_balance,
                closing_balance,
                opening_time: if cursor.number == 1 {
                    opening_time
                } else {
                    page_start_time
                },
                closing_time: if is_last {
                    cursor.closing_time
                } else {
                    page_end_time
                },
            },
        };
        let builder = Some(StatementBuilder::new(format, &summary));
        Ok(Self {
            session: session.clone(),
            range,
            builder,
            next_page: (!is_last).then_some(PageCursor {
                number: cursor.number + 1,
                ..cursor
            }),
        })
    }

    /// Returns the next chunk of the file, or `None` after the last. An error ends the export.
    pub async fn read_text(&mut self) -> Result<Option<String>, DetailsError> {
        let Some(mut builder) = self.builder.take() else {
            return Ok(None);
        };
        if self.range.is_finished() {
            builder.finish_statement();
            return Ok(Some(builder.take_output()));
        }
        let entries = self.range.read_entries(MAX_PAGE_ENTRY_COUNT).await?.1;
        for entry in self.session.resolve_entries(entries).await? {
            builder.add_entry(&entry);
        }
        Ok(Some(self.builder.insert(builder).take_output()))
    }
}
