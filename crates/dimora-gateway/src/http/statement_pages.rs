//! Reads the next page of a statement while the caller processes the current one.
//!
//! Invariant: the last page of a selection always follows an ordered read that began after its request.
//! An earlier page is full, and its entries never change, so it may come from the read of a previous page.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use dimora_client::{ClientError, Cursor, EntrySelection, PeriodReader};
use dimora_types::Currency;
use tokio::task::JoinHandle;

use crate::account::StatementPage;
use crate::banks::BankResolver;

const MAX_PREFETCH_COUNT: usize = 8;
/// A page is not served from an ordered read that is older.
const MAX_READ_AGE: Duration = Duration::from_secs(5);

#[derive(Clone, PartialEq)]
pub struct PageRequest {
    pub currency: Currency,
    pub selection: EntrySelection,
    pub limit: usize,
}

struct Prefetch {
    request: PageRequest,
    /// When the ordered read of its period began.
    opened_at: Instant,
    task: JoinHandle<Result<(StatementPage, PeriodReader), ClientError>>,
}

#[derive(Default)]
pub struct StatementPages(Mutex<VecDeque<Prefetch>>);

impl StatementPages {
    pub async fn read_page(
        &self,
        banks: &BankResolver,
        request: PageRequest,
    ) -> Result<StatementPage, ClientError> {
        let (page, mut period, opened_at) = if let Some(prefetch) = self.take_prefetch(&request)
            && let Ok(Ok((page, period))) = prefetch.task.await
        {
            (page, period, prefetch.opened_at)
        } else {
            let opened_at = Instant::now();
            let client = banks.client();
            let period = client
                .open_period(request.currency, &request.selection)
                .await?;
            let (page, period) = read_next_page(banks.clone(), period, request.clone()).await?;
            (page, period, opened_at)
        };
        let position = period.statement().position();
        if period.last_sequence() - position > request.limit as u64 {
            let mut request = request;
            // The caller continues with `cursor` if it has passed one. After a resumption it must.
            let cluster = banks.client().cluster();
            if request.selection.cursor == Cursor::default()
                && cluster.era_id() == cluster.cluster_id()
            {
                request.selection.after = position;
            } else {
                request.selection.cursor = period.get_cursor().await?;
            }
            let task = tokio::spawn(read_next_page(banks.clone(), period, request.clone()));
            self.add_prefetch(Prefetch {
                request,
                opened_at,
                task,
            });
        }
        Ok(page)
    }

    fn take_prefetch(&self, request: &PageRequest) -> Option<Prefetch> {
        let mut prefetches = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        prefetches.retain(|it| it.opened_at.elapsed() < MAX_READ_AGE);
        let index = prefetches.iter().position(|it| it.request == *request)?;
        prefetches.remove(index)
    }

    fn add_prefetch(&self, prefetch: Prefetch) {
        let mut prefetches = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        prefetches.push_back(prefetch);
        if prefetches.len() > MAX_PREFETCH_COUNT
            && let Some(oldest) = prefetches.pop_front()
        {
            oldest.task.abort();
        }
    }
}

async fn read_next_page(
    banks: BankResolver,
    mut period: PeriodReader,
    request: PageRequest,
) -> Result<(StatementPage, PeriodReader), ClientError> {
    let page = StatementPage::read_next(&banks, &mut period, &request.selection, request.limit);
    Ok((page.await?, period))
}
