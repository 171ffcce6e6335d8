//! The updates that a node serves, and their division into pages.

use dimora_types::{
    ClusterFile, ClusterUpdate, MAX_CLIENT_MESSAGE_BYTES, MAX_PAGE_UPDATE_COUNT,
    measure_encoded_len,
};

/// Only a batch makes an update of more than 6 KiB.
pub(super) const MAX_PAGE_BYTES: usize = MAX_CLIENT_MESSAGE_BYTES - 1024;

/// What the node serves.
#[derive(Clone)]
pub struct KnownUpdates {
    /// The node's cluster file with every proven update.
    pub cluster: ClusterFile,
    pub pending: Vec<ClusterUpdate>,
    /// The first proven update whose number the ledger has used for another command.
    pub conflicting_sequence: Option<u64>,
}

impl KnownUpdates {
    pub fn read_page(&self, after_sequence: u64, includes_pending: bool) -> Vec<ClusterUpdate> {
        let proven = self.cluster.updates();
        let start = proven.partition_point(|update| update.command.sequence <= after_sequence);
        let pending = (self.pending.iter())
            .filter(|update| includes_pending && update.command.sequence > after_sequence);
        let updates = proven[start..].iter().chain(pending);
        take_updates(updates, MAX_PAGE_UPDATE_COUNT, MAX_PAGE_BYTES)
    }
}

/// Returns the first updates within both limits. A larger update is returned alone.
pub(super) fn take_updates<'a>(
    updates: impl IntoIterator<Item = &'a ClusterUpdate>,
    max_count: usize,
    max_bytes: usize,
) -> Vec<ClusterUpdate> {
    let mut size_bytes = 0;
    let fitting = updates.into_iter().take(max_count).take_while(|update| {
        let is_first = size_bytes == 0;
        size_bytes += measure_encoded_len(update);
        is_first || size_bytes <= max_bytes
    });
    fitting.cloned().collect()
}
