//! The queries that read the disk. They share a few threads, so they cannot slow payments.
//!
//! Each member reads one slice at a time, and the threads serve members in turn. So a member waits
//! for one slice of each other member, however many queries those have sent.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::{HistoryPage, Reader, StorageError};
use dimora_types::{
    AccountEntry, BankId, Currency, DetailsRequest, Digest, Direction, Height, HistoryRange,
    MAX_PAGE_ENTRY_COUNT, Refusal, SealedDetails, Timestamp,
};
use tokio::sync::Semaphore;

use super::member::Member;

const READER_THREAD_COUNT: usize = 2;

/// The entries that a slice reads regardless of time. Each can cost reading a whole request.
const MIN_SLICE_ENTRY_COUNT: usize = 4;

/// After this time a slice reads no further request, and ends with the entries of the current one.
const TARGET_SLICE_TIME: Duration = Duration::from_millis(5);

/// By default a client has given up on a query by this time, so no further slice of it is read.
const HISTORY_QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// The oldest blocks that are searched for a certificate, which holds the block's time.
const MAX_CERTIFICATE_SEARCH_COUNT: usize = 256;

pub type DiskResult<T> = Result<Result<T, Refusal>, StorageError>;

/// Dropping one of its futures cancels the rest of that query.
#[derive(Clone)]
pub struct DiskReader {
    reader: Reader,
    threads: Arc<Semaphore>,
}

impl DiskReader {
    pub fn new(reader: Reader) -> Self {
        let threads = Arc::new(Semaphore::new(READER_THREAD_COUNT));
        Self { reader, threads }
    }

    pub async fn read<T: Send + 'static>(
        &self,
        member: &Member,
        read: impl FnOnce(&Reader) -> DiskResult<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let turn = member.disk_turn.clone().lock_owned().await;
        let thread = self.threads.clone().acquire_owned().await;
        let reader = self.reader.clone();
        // A running read cannot be cancelled, so it keeps both permits until it ends.
        let result = tokio::task::spawn_blocking(move || {
            let _permits = (turn, thread);
            read(&reader)
        });
        result
            .await
            .map_err(|_| Refusal::NotReady)?
            .unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot read the answer to a query");
                Err(Refusal::NotReady)
            })
    }

    pub async fn read_details(
        &self,
        member: &Member,
        request: DetailsRequest,
    ) -> Result<Vec<Option<Arc<SealedDetails>>>, Refusal> {
        let mut items = Vec::new();
        while items.len() < request.positions.len() {
            let remainder = request.positions[items.len()..].to_vec();
            let read_slice = move |reader: &Reader| {
                let started_at = Instant::now();
                let should_stop = || started_at.elapsed() >= TARGET_SLICE_TIME;
                reader.read_details(request.bank, &remainder, should_stop)
            };
            items.extend(self.read(member, read_slice).await?);
        }
        Ok(items)
    }

    /// With a `direction` it omits the other entries.
    pub async fn read_history(
        &self,
        member: &Member,
        range: HistoryRange,
        direction: Option<Direction>,
    ) -> Result<Vec<AccountEntry>, Refusal> {
        if range.entry_count as usize > MAX_PAGE_ENTRY_COUNT {
            return Err(Refusal::Malformed(format!(
                "entry_count is {}, and the limit is {MAX_PAGE_ENTRY_COUNT}",
                range.entry_count
            )));
        }
        let deadline = tokio::time::Instant::now() + HISTORY_QUERY_TIMEOUT;
        let (mut entries, mut offset) = (Vec::new(), 0);
        while offset < range.entry_count {
            let remainder = HistoryRange {
                first_sequence: range.first_sequence.saturating_add(offset.into()),
                entry_count: range.entry_count - offset,
                ..range
            };
            let read = self.read(member, move |reader| {
                read_slice(reader, &remainder, direction)
            });
            // The smallest query is always answered, so that every reader advances.
            let mut slice_entries = match offset {
                0 => read.await?,
                _ => (tokio::time::timeout_at(deadline, read).await)
                    .map_err(|_| Refusal::Overloaded)??,
            };
            let Some(last) = slice_entries.last() else {
                break;
            };
            offset = (last.sequence + 1 - range.first_sequence) as u32;
            entries.append(&mut slice_entries);
        }
        Ok(entries)
    }
}

/// Returns the first entries of `range`.
fn read_slice(
    reader: &Reader,
    range: &HistoryRange,
    direction: Option<Direction>,
) -> DiskResult<Vec<AccountEntry>> {
    let started_at = Instant::now();
    let should_stop = |entry_count| {
        entry_count >= MIN_SLICE_ENTRY_COUNT && started_at.elapsed() >= TARGET_SLICE_TIME
    };
    Ok(
        match reader.read_selected_history(range, direction, should_stop)? {
            HistoryPage::Entries(entries) => Ok(entries),
            HistoryPage::NotReady => Err(Refusal::NotReady),
            // Any other loss heals, so the bank may ask again.
            HistoryPage::Unavailable => {
                match reader.is_page_pruned(range.bank, range.currency, range.first_sequence)? {
                    true => Err(Refusal::Pruned),
                    false => Err(Refusal::NotReady),
                }
            }
        },
    )
}

/// Returns the height of the entry's block or, if that is pruned or lost for good, of one that follows it,
/// and a time that is not before the one at which a search counts the entry.
pub fn read_entry_time(
    reader: &Reader,
    bank: BankId,
    currency: Currency,
    sequence: u64,
) -> DiskResult<(Height, Timestamp)> {
    let range = HistoryRange {
        bank,
        currency,
        first_sequence: sequence,
        entry_count: 1,
    };
    // After a fall of ledger time, a block's own time can be before its corrected one.
    let bound_time =
        |height, time: Timestamp| (height, time.max(reader.correct_time(height, time)));
    let result = read_slice(reader, &range, None)?.map(|it| bound_time(it[0].height, it[0].time));
    if result != Err(Refusal::Pruned) {
        return Ok(result);
    }
    let bound = match reader.bound_pruned_entry(bank, currency, sequence)? {
        None => reader.bound_lost_entry(bank, currency, sequence)?,
        bound => bound,
    };
    if let Some(first_height) = bound {
        for height in (first_height..).take(MAX_CERTIFICATE_SEARCH_COUNT) {
            if let Some(certificate) = reader.read_certificate(height)? {
                return Ok(Ok(bound_time(height, certificate.header.time)));
            }
        }
    }
    Ok(result)
}

pub fn read_first_operations(
    reader: &Reader,
    bank: BankId,
    height: Height,
    request_digest: Digest,
) -> DiskResult<Vec<bool>> {
    Ok(match reader.read_block(height)? {
        Some(block) => Ok(block.list_first_operations(bank, request_digest)),
        None if reader.is_block_pruned(height) => Err(Refusal::Pruned),
        None => Err(Refusal::NotReady),
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dimora_ledger::testing::TestCluster;
    use dimora_storage::{Store, StoreOptions};
    use dimora_types::{
        Amount, Block, GroupCommit, Operation, RuleVersion, Submitter, Transfer, TransferId,
    };

    use super::*;

    /// A client skips an entry that f+1 nodes have pruned if f+1 nodes give an earlier time for it.
    #[test]
    fn stored_entry_under_slow_clocks_counts_at_its_corrected_time() {
        let (mut cluster, directory) = (TestCluster::new(4, 4), tempfile::tempdir().unwrap());
        cluster.rule_version = RuleVersion::V3;
        let options = StoreOptions::default();
        let mut store = Store::open_directory(directory.path(), &cluster.file, options).unwrap();
        let get_time = |height: Height| {
            let error_ms = u64::from((21..=25).contains(&height)) * 120_000;
            Timestamp(1_800_000_000_000 + height * 1000 - error_ms)
        };
        let mut parent: Option<Arc<Block>> = None;
        for height in 1..=40 {
            let (id, time) = (TransferId([1; 16]), get_time(height));
            let transfer = Transfer::new(id, BankId(2), Amount(1), Currency::EUR, time);
            let operation = Operation::Transfers(vec![transfer]);
            let request = cluster.sign_request(Submitter::Bank(BankId(1)), &operation);
            let requests = Vec::from_iter((height == 23).then_some(request));
            let block = Arc::new(cluster.build_block(parent.as_deref(), time, requests));
            let group = GroupCommit {
                batches: block.batches.clone(),
                blocks: vec![block.clone()],
                ..GroupCommit::default()
            };
            store.writer.commit(&group).unwrap();
            store.executor.execute(parent.insert(block)).unwrap();
        }
        let result = read_entry_time(&store.reader, BankId(2), Currency::EUR, 1);
        let (height, time) = result.unwrap().unwrap();
        assert_eq!(height, 23);
        assert!(time >= get_time(20), "a statement could omit the entry");
    }
}
