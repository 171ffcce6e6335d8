//! Answers the operators' reads of the ledger.

use std::time::{Duration, Instant};

use dimora_storage::{Executor, Reader};
use dimora_types::{
    Day, Direction, EXTRACT_PAGE_BYTES, Height, LedgerAnswer, LedgerQuery, Refusal,
    SEARCHED_PAYER_COUNT,
};
use parking_lot::Mutex;

use super::disk_queries::{DiskReader, DiskResult};
use super::member::Member;
use crate::pipeline::Inspector;

/// Execution waits about this long for the records of a close at a time.
const SLICE_TIME: Duration = Duration::from_millis(2);

/// The state of one connection's queries.
pub struct LedgerQueries {
    inspector: Inspector,
    disk: DiskReader,
    /// The encoded extract whose last page has not been read yet.
    extract: Mutex<Vec<u8>>,
}

impl LedgerQueries {
    pub fn new(inspector: Inspector, disk: DiskReader) -> Self {
        Self {
            inspector,
            disk,
            extract: Mutex::default(),
        }
    }

    pub async fn answer_query(
        &self,
        member: &Member,
        query: LedgerQuery,
    ) -> Result<LedgerAnswer, Refusal> {
        match query {
            LedgerQuery::Extract {
                day,
                min_height,
                page_index,
            } => {
                if page_index == 0 {
                    let bytes = self.create_extract(member, day, min_height).await?;
                    *self.extract.lock() = bytes;
                }
                self.read_extract_page(page_index)
            }
            LedgerQuery::Command { height, digest } => {
                let read = move |reader: &Reader| {
                    Ok(match reader.read_command(height, &digest)? {
                        Some(command) => Ok(LedgerAnswer::Command(command.into())),
                        None if reader.is_block_pruned(height) => Err(Refusal::Pruned),
                        None => Err(Refusal::NotReady),
                    })
                };
                self.disk.read(member, read).await
            }
            LedgerQuery::Debits(range) => {
                let read = self
                    .disk
                    .read_history(member, range, Some(Direction::Debit));
                read.await.map(LedgerAnswer::Debits)
            }
            LedgerQuery::Payers {
                id,
                first_payer,
                min_height,
            } => {
                let payers = first_payer.0..first_payer.0.saturating_add(SEARCHED_PAYER_COUNT);
                let find = move |executor: &mut Executor| {
                    let records = executor.find_records(id, payers)?;
                    Ok(Ok(records.into_iter().map(|(payer, _)| payer).collect()))
                };
                let payers = self.inspect_ledger(min_height, find).await?;
                Ok(LedgerAnswer::Payers(payers))
            }
        }
    }

    async fn create_extract(
        &self,
        member: &Member,
        day: Option<Day>,
        min_height: Height,
    ) -> Result<Vec<u8>, Refusal> {
        let start = move |executor: &mut Executor| Ok(Ok(executor.ledger().start_extract(day)));
        let mut builder = self.inspect_ledger(min_height, start).await?;
        while builder.find_missing_key().is_some() {
            let height = builder.height();
            let read_slice = move |executor: &mut Executor| {
                let deadline = Instant::now() + SLICE_TIME;
                executor.fill_extract(&mut builder, || Instant::now() >= deadline)?;
                Ok(Ok(builder))
            };
            builder = self.inspect_ledger(height, read_slice).await?;
        }
        let encode = move |_: &Reader| Ok(Ok(builder.into_bytes()));
        self.disk.read(member, encode).await
    }

    /// Refuses while the ledger is below `min_height`, as it is again during a repair.
    async fn inspect_ledger<T: Send + 'static>(
        &self,
        min_height: Height,
        read: impl FnOnce(&mut Executor) -> DiskResult<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let inspect = move |executor: &mut Executor| {
            if executor.ledger().height() < min_height {
                return Err(Refusal::NotReady);
            }
            read(executor).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot read the ledger for an operator");
                Err(Refusal::NotReady)
            })
        };
        (self.inspector.inspect(inspect).await).unwrap_or(Err(Refusal::NotReady))
    }

    fn read_extract_page(&self, page_index: u32) -> Result<LedgerAnswer, Refusal> {
        let mut extract = self.extract.lock();
        // After a reconnection there is no extract, and the client starts again.
        let rest =
            (extract.get(page_index as usize * EXTRACT_PAGE_BYTES..)).ok_or(Refusal::NotReady)?;
        let page = rest[..rest.len().min(EXTRACT_PAGE_BYTES)].to_vec();
        if page.len() < EXTRACT_PAGE_BYTES {
            *extract = Vec::new();
        }
        Ok(LedgerAnswer::ExtractPage(page))
    }
}
