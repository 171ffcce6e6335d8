//! Finds an era whose record has a number that a cluster file has passed already.
//!
//! Parties ask only for the updates after their last one. If a resumption has rolled that one back without
//! knowing of it, the era can have a lower number, and no such page shows it.

use std::ops::ControlFlow;

use crate::cluster::ClusterFile;
use crate::cluster_update::ClusterUpdate;

/// Reads one node's updates. It takes a single page if that node has the file's last update.
pub struct EraSearch<'a> {
    cluster: &'a ClusterFile,
    /// Set until the first page has been compared with it.
    last_update: Option<&'a ClusterUpdate>,
    after_sequence: u64,
}

impl<'a> EraSearch<'a> {
    /// Returns `None` if `cluster` has no update, so that every era has a later number.
    pub fn new(cluster: &'a ClusterFile) -> Option<Self> {
        let last_update = cluster.updates().last()?;
        Some(Self {
            cluster,
            last_update: Some(last_update),
            after_sequence: last_update.command.sequence.saturating_sub(1),
        })
    }

    /// The next page starts after this number.
    pub fn get_after_sequence(&self) -> u64 {
        self.after_sequence
    }

    /// Breaks with the unverified start of the first era that the file lacks, if there is one.
    pub fn add_page(&mut self, page: Vec<ClusterUpdate>) -> ControlFlow<Option<ClusterUpdate>> {
        let committee = self.cluster.committee();
        if let Some(own) = self.last_update.take() {
            // A later era can repeat a command under the same number, but not with the same signatures.
            let is_same = |update: &ClusterUpdate| {
                let mut signatures = update.command.signatures.iter();
                signatures.any(|it| own.command.signatures.contains(it))
            };
            if page.first().is_some_and(is_same) {
                return ControlFlow::Break(None);
            }
            self.after_sequence = 0;
            return ControlFlow::Continue(());
        }
        if page.is_empty() {
            return ControlFlow::Break(None);
        }
        for update in page {
            let (command, previous_sequence) = (&update.command, self.after_sequence);
            self.after_sequence = command.sequence;
            if let Some(record) = command.action.as_era_record()
                && !committee.is_superseded(record)
                && let id = command.compute_digest()
                && committee.eras().iter().all(|era| era.id != id)
            {
                return ControlFlow::Break(Some(update));
            }
            // This bounds the pages of a hostile node.
            if !(previous_sequence + 1..self.cluster.chain().last_sequence())
                .contains(&command.sequence)
            {
                return ControlFlow::Break(None);
            }
        }
        ControlFlow::Continue(())
    }
}
