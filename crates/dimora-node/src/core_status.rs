//! What the core has last published about itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use dimora_service::check_availability;
use dimora_storage::Reader;
use dimora_types::{Height, Refusal, ReplicaStatus};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

/// The longest wait of a query for the agreement on a block that its answer comes from.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct CoreStatus {
    status: watch::Sender<Arc<ReplicaStatus>>,
    /// The height of the last reply that the core has signed, which the status shows only later.
    replied_height: AtomicU64,
    change_signal: Notify,
}

impl CoreStatus {
    pub fn new(status: ReplicaStatus) -> Self {
        Self {
            status: watch::Sender::new(Arc::new(status)),
            replied_height: AtomicU64::default(),
            change_signal: Notify::new(),
        }
    }

    pub fn publish(&self, status: Arc<ReplicaStatus>) {
        self.status.send_replace(status);
        self.change_signal.notify_waiters();
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<ReplicaStatus>> {
        self.status.subscribe()
    }

    pub fn record_reply(&self, height: Height) {
        self.replied_height.fetch_max(height.0, Ordering::Relaxed);
        self.change_signal.notify_waiters();
    }

    /// Refuses a block that no commit certificate covers yet. The node may have executed it on the word
    /// of a key whose revocation it has missed, so it must tell a bank nothing from it (T1).
    pub fn check_agreement(&self, height: Height) -> Result<(), Refusal> {
        let replied_height = Height(self.replied_height.load(Ordering::Relaxed));
        let is_agreed = height <= replied_height.max(self.get_status().get_final_height());
        is_agreed.then_some(()).ok_or(Refusal::NotReady)
    }

    /// Like [`Self::check_agreement`], for a block that the core may be about to sign.
    pub async fn wait_for_agreement(&self, height: Height) -> Result<(), Refusal> {
        let deadline = Instant::now() + AGREEMENT_TIMEOUT;
        loop {
            let change = self.change_signal.notified();
            let result = self.check_agreement(height);
            if result.is_ok() || timeout_at(deadline, change).await.is_err() {
                return result;
            }
        }
    }

    /// Must follow a read whose result names no block, and so can come from any that is stored by now.
    pub async fn wait_for_agreed_log(&self, reader: &Reader) -> Result<(), Refusal> {
        self.wait_for_agreement(reader.get_last_height()).await
    }

    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        self.status.borrow().clone()
    }

    /// Returns the reason why the node cannot order a request now, if there is one.
    pub fn check_availability(&self) -> Result<(), Refusal> {
        let status = self.status.borrow();
        check_availability(status.role, status.voting_node_count, status.quorum)
    }
}
