//! Answers the operators' reads of the ledger. It runs on a reader thread, and delays execution
//! only while it copies the accounts or looks up one slice of payers.

use std::sync::Weak;
use std::time::Duration;

use dimora_storage::{Executor, Reader};
use dimora_types::{
    BankId, EXTRACT_PAGE_BYTES, Height, LedgerAnswer, LedgerQuery, Refusal, SEARCHED_PAYER_COUNT,
    TransferId, TransferKey,
};
use parking_lot::Mutex;

use super::disk_queries::DiskResult;

/// The executor keeps its lock while it waits for a repair, and a reader thread must not wait too.
const LOCK_TIMEOUT: Duration = Duration::from_millis(250);

/// The state of one connection's queries.
pub struct LedgerQueries {
    executor: Weak<Mutex<Executor>>,
    /// The encoded extract whose last page has not been read yet.
    extract: Mutex<Vec<u8>>,
}

impl LedgerQueries {
    pub fn new(executor: Weak<Mutex<Executor>>) -> Self {
        Self {
            executor,
            extract: Mutex::default(),
        }
    }

    pub fn answer_query(&self, query: &LedgerQuery, reader: &Reader) -> DiskResult<LedgerAnswer> {
        match *query {
            LedgerQuery::Extract {
                day,
                min_height,
                page_index: 0,
            } => {
                let extract =
                    self.inspect_executor(min_height, |it| it.ledger().create_extract(day));
                Ok(extract.and_then(|extract| {
                    *self.extract.lock() = extract.encode();
                    self.read_extract_page(0)
                }))
            }
            LedgerQuery::Extract { page_index, .. } => Ok(self.read_extract_page(page_index)),
            LedgerQuery::Command { height, .. } if height > reader.get_last_height() => {
                Ok(Err(Refusal::NotReady))
            }
            LedgerQuery::Command { height, digest } => {
                let command = reader.read_command(height, &digest)?.ok_or(Refusal::Pruned);
                Ok(command.map(|command| LedgerAnswer::Command(command.into())))
            }
            LedgerQuery::Payers {
                id,
                first_payer,
                min_height,
            } => self
                .inspect_executor(min_height, |it| find_payers(it, id, first_payer))
                .unwrap_or_else(|refusal| Ok(Err(refusal))),
        }
    }

    fn inspect_executor<T>(
        &self,
        min_height: Height,
        inspect: impl FnOnce(&mut Executor) -> T,
    ) -> Result<T, Refusal> {
        let shared_executor = self.executor.upgrade().ok_or(Refusal::NotReady)?;
        let mut executor = (shared_executor.try_lock_for(LOCK_TIMEOUT)).ok_or(Refusal::NotReady)?;
        if executor.ledger().height() < min_height {
            return Err(Refusal::NotReady);
        }
        Ok(inspect(&mut executor))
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

fn find_payers(
    executor: &mut Executor,
    id: TransferId,
    first_payer: BankId,
) -> DiskResult<LedgerAnswer> {
    let mut payers = Vec::new();
    let candidates = first_payer.0..executor.ledger().directory().next_bank_id().0;
    for payer in candidates.take(SEARCHED_PAYER_COUNT as usize).map(BankId) {
        if executor.find_record(&TransferKey { payer, id })?.is_some() {
            payers.push(payer);
        }
    }
    Ok(Ok(LedgerAnswer::Payers(payers)))
}
