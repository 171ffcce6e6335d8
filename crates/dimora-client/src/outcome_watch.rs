//! Waits for the outcome of pending two-phase transfers, by following the bank's entries.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use dimora_dispatch::ClientError;
use dimora_types::{
    AccountEntry, BankId, Direction, EntryKind, Height, TransferKey, TransferResult, TransferStatus,
};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::client::Client;

/// The entries are followed for this long after the last subscription.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// All waiting transfers of one bank share one feed. Clones share it too.
#[derive(Clone)]
pub struct OutcomeWatch {
    client: Client,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    outcomes: HashMap<TransferKey, watch::Sender<Option<TransferResult>>>,
    /// Present while the task runs. It has the height after which the feed starts, once that is known.
    feed_start: Option<watch::Receiver<Option<Height>>>,
    has_new_subscription: bool,
}

/// Create it before the transfer is sent or read, so that no outcome falls between the two.
pub struct OutcomeSubscription {
    watch: OutcomeWatch,
    key: TransferKey,
    outcome: watch::Receiver<Option<TransferResult>>,
    /// Present if the feed had no cursor yet, and so may start after the outcome.
    feed_start: Option<watch::Receiver<Option<Height>>>,
}

impl OutcomeWatch {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            state: Arc::default(),
        }
    }

    /// The bank must be the payer or the payee of `key`.
    pub fn subscribe(&self, key: TransferKey) -> OutcomeSubscription {
        let mut state = self.lock_state();
        state.has_new_subscription = true;
        let feed_start = state.feed_start.get_or_insert_with(|| {
            let (sender, receiver) = watch::channel(None);
            tokio::spawn(self.clone().run_until_idle(sender));
            receiver
        });
        let feed_start = feed_start.borrow().is_none().then(|| feed_start.clone());
        OutcomeSubscription {
            watch: self.clone(),
            key,
            outcome: state.outcomes.entry(key).or_default().subscribe(),
            feed_start,
        }
    }

    async fn run_until_idle(self, feed_start: watch::Sender<Option<Height>>) {
        let mut follow = std::pin::pin!(self.follow_entries(feed_start));
        while timeout(IDLE_TIMEOUT, &mut follow).await.is_err() {
            let mut state = self.lock_state();
            if !std::mem::take(&mut state.has_new_subscription) && state.outcomes.is_empty() {
                state.feed_start = None;
                return;
            }
        }
    }

    /// Retries after every error. Meanwhile the transfers stay pending for their subscriptions.
    async fn follow_entries(&self, feed_start: watch::Sender<Option<Height>>) {
        let Ok(bank) = self.client.bank() else { return };
        let (mut feed, start_height) = loop {
            match self.client.watch_entries_from_now().await {
                Ok(start) => break start,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        feed_start.send_replace(Some(start_height));
        loop {
            match feed.read_credit().await {
                Ok(credit) => self.publish_outcome(bank, &credit.entry),
                Err(ClientError::CursorRolledBack { cursor, .. }) => {
                    let cursor = cursor.parse().expect("the feed has formatted the cursor");
                    feed = self.client.watch_credits(cursor).with_debits(true);
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Returns `None` if the transfer is still pending.
    async fn read_outcome(&self, key: TransferKey) -> Option<TransferResult> {
        let record = loop {
            match self.client.get_transfer(key).await {
                Ok(answer) => break answer.value?,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        (record.status != TransferStatus::Pending).then_some(record.to_result(false))
    }

    fn publish_outcome(&self, bank: BankId, entry: &AccountEntry) {
        let status = match (entry.kind, entry.extras.reject_reason) {
            (EntryKind::Transfer, _) => TransferStatus::Settled,
            (EntryKind::Release, Some(reason)) => TransferStatus::Rejected(reason),
            _ => return,
        };
        let payer = match (entry.direction, entry.counterparty) {
            (Direction::Credit, Some(counterparty)) => counterparty,
            _ => bank,
        };
        let key = TransferKey {
            payer,
            id: entry.id,
        };
        if let Some(sender) = self.lock_state().outcomes.get(&key) {
            sender.send_replace(Some(TransferResult {
                status,
                height: entry.height,
                is_duplicate: false,
            }));
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl OutcomeSubscription {
    /// Returns `result` unless it is pending, and otherwise the outcome, on which f+1 nodes agree. It
    /// waits through an outage, so give it a timeout.
    pub async fn wait_for_outcome(mut self, result: TransferResult) -> TransferResult {
        if result.status != TransferStatus::Pending {
            return result;
        }
        let feed_start = self.feed_start.take();
        let read_missed_outcome = async {
            let start_height = (*feed_start?.wait_for(Option::is_some).await.ok()?)?;
            if start_height <= result.height {
                return None;
            }
            self.watch.read_outcome(self.key).await
        };
        let receive_outcome = async { *self.outcome.wait_for(Option::is_some).await.ok()? };
        let outcome = tokio::select! {
            Some(outcome) = receive_outcome => outcome,
            Some(outcome) = read_missed_outcome => outcome,
            else => result,
        };
        TransferResult {
            is_duplicate: result.is_duplicate,
            ..outcome
        }
    }
}

impl Drop for OutcomeSubscription {
    fn drop(&mut self) {
        let outcomes = &mut self.watch.lock_state().outcomes;
        // The receiver is dropped under the lock, so that the last subscription sees itself as last.
        self.outcome = watch::channel(None).1;
        if outcomes
            .get(&self.key)
            .is_some_and(watch::Sender::is_closed)
        {
            outcomes.remove(&self.key);
        }
    }
}
