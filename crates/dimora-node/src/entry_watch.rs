//! Wakes the polls of a bank when a block adds entries to its accounts.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use dimora_types::{AccountState, BankId, Currency, EntryPoll, Height, MAX_POLL_WAIT};
use parking_lot::Mutex;
use tokio::sync::watch;

/// A bank's counts stay in memory for this long after its last poll.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// The entry counts of the banks that have a feed. A block costs one comparison for each of them.
#[derive(Default)]
pub struct EntryWatch(Mutex<HashMap<BankId, WatchedBank>>);

#[derive(Clone)]
pub struct EntryCounts {
    pub counts: Vec<(Currency, u64)>,
    /// No counted entry is in a later block.
    pub height: Height,
}

struct WatchedBank {
    /// `None` until the next block has been executed.
    counts: watch::Sender<Option<EntryCounts>>,
    polled_at: Instant,
}

/// The counts that a block has changed, each with the channel of its bank.
pub struct ChangedCounts(Vec<(watch::Sender<Option<EntryCounts>>, EntryCounts)>);

impl ChangedCounts {
    /// Must be called in the order of the blocks, once their entries can be read.
    pub fn wake_polls(self) {
        for (sender, counts) in self.0 {
            sender.send_replace(Some(counts));
        }
    }
}

impl EntryWatch {
    /// Must follow each applied block.
    pub fn record_block<'a>(
        &self,
        height: Height,
        get_accounts: impl Fn(BankId) -> &'a [AccountState],
    ) -> ChangedCounts {
        let now = Instant::now();
        let mut changes = Vec::new();
        self.0.lock().retain(|bank, watched| {
            let counts = (get_accounts(*bank).iter()).map(|it| (it.currency, it.entry_count));
            let is_unchanged = (watched.counts.borrow().as_ref())
                .is_some_and(|old| old.counts.iter().copied().eq(counts.clone()));
            if !is_unchanged {
                let counts = counts.collect();
                changes.push((watched.counts.clone(), EntryCounts { counts, height }));
            }
            now < watched.polled_at + IDLE_TIMEOUT
        });
        ChangedCounts(changes)
    }

    /// Returns the counts once one exceeds that of `poll`, or after its wait. `None` means that no
    /// block has been executed since the bank's first poll.
    pub async fn wait_for_entries(&self, poll: &EntryPoll) -> Option<EntryCounts> {
        let mut receiver = self.subscribe(poll.bank);
        let has_new_entry = |current: &Option<EntryCounts>| {
            let mut counts = current.iter().flat_map(|it| &it.counts);
            counts.any(|(currency, count)| *count > poll.get_known_count(*currency))
        };
        let max_wait = Duration::from_millis(poll.max_wait_ms.into()).min(MAX_POLL_WAIT);
        let _ = tokio::time::timeout(max_wait, receiver.wait_for(has_new_entry)).await;
        receiver.borrow().clone()
    }

    fn subscribe(&self, bank: BankId) -> watch::Receiver<Option<EntryCounts>> {
        let polled_at = Instant::now();
        let mut banks = self.0.lock();
        let watched = banks.entry(bank).or_insert_with(|| WatchedBank {
            counts: watch::Sender::default(),
            polled_at,
        });
        watched.polled_at = polled_at;
        watched.counts.subscribe()
    }
}
