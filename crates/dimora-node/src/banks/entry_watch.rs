//! Wakes a bank's feed when a block adds entries to its accounts, so that the feed need not poll.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use dimora_storage::{Executor, Reader};
use dimora_types::{BankId, EntryCounts, Height, MAX_ENTRY_WAIT, Refusal};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::disk_queries::DiskReader;

/// A bank's counts stay in memory for this long after its last poll, so that the next needs no read.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// The entry counts of the banks that have a feed. A block costs one comparison for each of them.
#[derive(Default)]
pub struct EntryWatch(Mutex<HashMap<BankId, WatchedBank>>);

/// The counts, and a height that no counted entry exceeds.
type CountsAtHeight = (EntryCounts, Height);

struct WatchedBank {
    /// `None` until a block has been executed.
    counts: watch::Sender<Option<CountsAtHeight>>,
    polled_at: Instant,
}

impl EntryWatch {
    /// Must follow each executed block.
    pub fn record_block(&self, executor: &Executor) {
        let now = Instant::now();
        self.0.lock().retain(|bank, watched| {
            let accounts = executor.ledger().get_accounts(*bank).iter();
            let total_count: u64 = accounts.clone().map(|it| it.entry_count).sum();
            if Some(total_count) != get_total(&watched.counts.borrow()) {
                let counts = accounts.map(|it| (it.currency, it.entry_count));
                let current = (EntryCounts(counts.collect()), executor.ledger().height());
                watched.counts.send_replace(Some(current));
            }
            now < watched.polled_at + IDLE_TIMEOUT || !watched.counts.is_closed()
        });
    }

    /// Returns the counts once they add up to more than `known_count`, or after `max_wait`.
    pub(super) async fn wait_for_entries(
        &self,
        disk: &DiskReader,
        bank: BankId,
        known_count: u64,
        max_wait: Duration,
    ) -> Result<CountsAtHeight, Refusal> {
        // The subscription precedes the read, so no block falls between them.
        let mut receiver = self.subscribe(bank);
        let cached_counts = receiver.borrow().clone();
        let counts = match cached_counts {
            Some(counts) => counts,
            None => {
                let read = move |reader: &Reader| {
                    let counts = EntryCounts(reader.list_entry_counts(bank));
                    Ok(Ok((counts, reader.get_last_height())))
                };
                disk.read_slice(1, read).await?
            }
        };
        if counts.0.get_total() > known_count {
            return Ok(counts);
        }
        let change = receiver.wait_for(|counts| get_total(counts) > Some(known_count));
        match tokio::time::timeout(max_wait.min(MAX_ENTRY_WAIT), change).await {
            Ok(Ok(new_counts)) => Ok(new_counts.clone().unwrap_or(counts)),
            _ => Ok(counts),
        }
    }

    fn subscribe(&self, bank: BankId) -> watch::Receiver<Option<CountsAtHeight>> {
        let (mut banks, polled_at) = (self.0.lock(), Instant::now());
        let watched = banks.entry(bank).or_insert_with(|| WatchedBank {
            counts: watch::Sender::default(),
            polled_at,
        });
        watched.polled_at = polled_at;
        watched.counts.subscribe()
    }
}

fn get_total(counts: &Option<CountsAtHeight>) -> Option<u64> {
    counts.as_ref().map(|(counts, _)| counts.get_total())
}
