//! The handle of the one task that polls a bank's new entries for all of a client's feeds.

use std::sync::{Arc, Mutex, Weak};

use dimora_types::{AccountTail, Digest};
use tokio::sync::broadcast;
use tokio::task::AbortHandle;

/// A client's task, while it has subscriptions.
#[derive(Default)]
pub(crate) struct SharedTail(pub Mutex<Weak<TailTask>>);

pub(crate) struct TailUpdate {
    /// The era of the nodes that have sent `tail`.
    pub era_id: Digest,
    pub tail: AccountTail,
}

pub(crate) struct TailTask {
    pub sender: broadcast::Sender<Arc<TailUpdate>>,
    pub handle: AbortHandle,
}

impl Drop for TailTask {
    fn drop(&mut self) {
        self.handle.abort();
    }
}
