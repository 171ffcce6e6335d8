//! Waits for the outcomes of pending two-phase transfers, by following the bank's entries.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use dimora_types::{
    AccountEntry, BankId, Direction, EntryKind, Era, Height, ReasonCode, TransferKey,
    TransferRecord, TransferResult, TransferStatus, UnknownReason,
};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::client::Client;
use crate::feed::Credit;

/// The entries are followed for at least this long after the last subscription.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// A transfer's result, with the reason that its payee has given for a rejection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferOutcome {
    pub result: TransferResult,
    pub payee_reason: Option<ReasonCode>,
}

impl TransferOutcome {
    pub fn from_record(record: &TransferRecord) -> Self {
        Self {
            result: TransferResult::new(record.status, record.height),
            payee_reason: record.extension.payee_reason,
        }
    }

    /// Returns the outcome of the two-phase transfer that `entry` ends, if it ends one.
    pub fn from_entry(entry: &AccountEntry) -> Option<Self> {
        let status = match entry.kind {
            EntryKind::Transfer => entry.extras.expires_at.map(|_| TransferStatus::Settled),
            _ => entry.extras.reject_reason.map(TransferStatus::Rejected),
        };
        Some(Self {
            result: TransferResult::new(status?, entry.height),
            payee_reason: entry.extras.payee_reason,
        })
    }
}

/// All waiting transfers of one bank share one feed. Clones share it too.
///
/// ```no_run
/// # use dimora_client::{Client, OutcomeWatch};
/// # use dimora_types::{Transfer, TransferKey};
/// # async fn run(client: Client, transfer: Transfer) -> Result<(), dimora_client::ClientError> {
/// let watch = OutcomeWatch::new(client.clone());
/// let subscription = watch.subscribe(TransferKey { payer: client.bank()?, id: transfer.id });
/// let result = client.send_transfer(transfer).await?.value;
/// if result.status == dimora_types::TransferStatus::Pending {
///     println!("{:?}", subscription.wait_for_outcome(result.height).await);
/// }
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct OutcomeWatch {
    client: Client,
    state: Arc<Mutex<State>>,
}

#[derive(Clone, Copy)]
struct PublishedOutcome {
    /// The era whose history has the outcome.
    era: u32,
    outcome: TransferOutcome,
}

#[derive(Default)]
struct State {
    outcomes: HashMap<TransferKey, watch::Sender<Option<PublishedOutcome>>>,
    /// The height after which the feed has last started, or 0.
    start_height: watch::Sender<Height>,
    is_running: bool,
    has_new_subscription: bool,
}

/// Create it before the transfer is sent or read, so that no outcome falls between the two.
pub struct OutcomeSubscription {
    watch: OutcomeWatch,
    key: TransferKey,
    outcome: watch::Receiver<Option<PublishedOutcome>>,
    /// The era in which the transfer is known to be pending.
    era: Arc<Era>,
    start_height: watch::Receiver<Height>,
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
        if !state.is_running {
            state.is_running = true;
            (self.client.session().runtime).spawn(self.clone().run_until_idle());
        }
        OutcomeSubscription {
            watch: self.clone(),
            key,
            outcome: state.outcomes.entry(key).or_default().subscribe(),
            era: self.client.cluster().committee().era().clone(),
            start_height: state.start_height.subscribe(),
        }
    }

    async fn run_until_idle(self) {
        let Ok(bank) = self.client.bank() else { return };
        let mut follow = std::pin::pin!(self.follow_entries(bank));
        while timeout(IDLE_TIMEOUT, &mut follow).await.is_err() {
            let mut state = self.lock_state();
            if !std::mem::take(&mut state.has_new_subscription) && state.outcomes.is_empty() {
                state.is_running = false;
                return;
            }
        }
    }

    /// Never returns. If the feed cannot continue, a new one starts at the latest entry.
    async fn follow_entries(&self, bank: BankId) {
        loop {
            if let Ok((cursor, height)) = self.client.read_latest_cursor().await {
                self.lock_state().start_height.send_replace(height);
                let mut feed = (self.client)
                    .watch_entries(cursor, |it| TransferOutcome::from_entry(it).is_some());
                loop {
                    match feed.read_credit().await {
                        Ok(item) => self.publish_outcome(bank, &item),
                        Err(error) if error.is_retryable() => sleep(RETRY_DELAY).await,
                        Err(_) => break,
                    }
                }
            }
            sleep(RETRY_DELAY).await;
        }
    }

    fn publish_outcome(&self, bank: BankId, item: &Credit) {
        let entry = &item.entry;
        let Some(outcome) = TransferOutcome::from_entry(entry) else {
            return;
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
            let era = item.cursor.0[&entry.currency].era;
            sender.send_replace(Some(PublishedOutcome { era, outcome }));
        }
    }

    async fn read_status(&self, key: TransferKey) -> TransferOutcome {
        let answer = loop {
            match self.client.get_transfer(key).await {
                Ok(answer) => break answer,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        let not_found = TransferStatus::Unknown(UnknownReason::NotFound);
        let missing = TransferOutcome {
            result: TransferResult::new(not_found, answer.height()),
            payee_reason: None,
        };
        (answer.value.as_ref()).map_or(missing, TransferOutcome::from_record)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl OutcomeSubscription {
    /// Returns the outcome of the transfer, which has been pending since `reserved_height`. f+1 nodes
    /// agree on it. The call waits through an outage, so give it a timeout.
    ///
    /// If a resumption rolls the reservation back, the status is [`UnknownReason::NotFound`].
    pub async fn wait_for_outcome(mut self, mut reserved_height: Height) -> TransferOutcome {
        let client = self.watch.client.clone();
        loop {
            let era_id = self.era.id;
            tokio::select! {
                biased;
                () = client.wait_for_new_era(era_id) => {}
                outcome = self.wait_in_era(reserved_height) => return outcome,
            }
            self.era = client.cluster().committee().era().clone();
            let outcome = self.watch.read_status(self.key).await;
            if outcome.result.status != TransferStatus::Pending {
                return outcome;
            }
            reserved_height = outcome.result.height;
        }
    }

    async fn wait_in_era(&mut self, reserved_height: Height) -> TransferOutcome {
        // A feed that starts after the subscription may also start after the outcome.
        let read_missed_outcome = async {
            loop {
                self.start_height.changed().await.ok()?;
                if *self.start_height.borrow_and_update() >= reserved_height {
                    let outcome = self.watch.read_status(self.key).await;
                    if outcome.result.status != TransferStatus::Pending {
                        return Some(outcome);
                    }
                }
            }
        };
        let is_later = |published: &Option<PublishedOutcome>| {
            published.is_some_and(|it| {
                it.era == self.era.record.era && it.outcome.result.height >= reserved_height
            })
        };
        let receive_outcome = async { *self.outcome.wait_for(is_later).await.ok()? };
        tokio::select! {
            Some(published) = receive_outcome => published.outcome,
            Some(outcome) = read_missed_outcome => outcome,
        }
    }
}

impl Drop for OutcomeSubscription {
    fn drop(&mut self) {
        let outcomes = &mut self.watch.lock_state().outcomes;
        // The receiver is dropped under the lock, so that the last subscription sees itself as last.
        self.outcome = watch::channel(None).1;
        if (outcomes.get(&self.key)).is_some_and(watch::Sender::is_closed) {
            outcomes.remove(&self.key);
        }
    }
}
