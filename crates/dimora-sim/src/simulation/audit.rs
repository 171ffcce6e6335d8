//! Compares what each correct node serves from its disk with the reference ledger.

use dimora_storage::{HistoryPage, Retention, StorageError};
use dimora_types::{HistoryRange, MAX_PAGE_ENTRY_COUNT, NodeId};

use super::Simulation;
use crate::violation::{CheckResult, Property, Violation, require};

impl Simulation {
    /// Requires that every running correct node serves its blocks and account entries, and that
    /// they are the true ones. A damaged log is first given one pass of scrub and repair. A
    /// damaged index may lack entries, but may not alter any.
    pub fn audit_stores(&mut self) -> Result<(), Violation> {
        let result = self
            .get_correct_nodes()
            .into_iter()
            .try_for_each(|node| self.audit_store(node));
        self.convert_result(result)
    }

    fn audit_store(&mut self, node: NodeId) -> CheckResult {
        let describe =
            |error: StorageError| (Property::Durability, format!("node {node}: {error}"));
        if self.hosts[node.index()].process.is_some() {
            self.maintain_store(node.index()).map_err(describe)?;
        }
        let host = &self.hosts[node.index()];
        let Some(process) = &host.process else {
            return Ok(());
        };
        // A node that has started on a snapshot lacks the earlier blocks.
        let is_pruning = self.config.retention != Retention::KeepAll;
        let first_height = if is_pruning {
            process.reader.get_contiguous_first_height()
        } else if host.has_lost_data && self.record.has_snapshot {
            process.reader.get_first_height()
        } else {
            1
        };
        for height in first_height..=host.durable_height {
            let block = process.reader.read_block(height).map_err(describe)?;
            let block = block.ok_or_else(|| {
                (
                    Property::Durability,
                    format!("node {node} lacks block {height}"),
                )
            })?;
            let certificate = process.reader.read_certificate(height).map_err(describe)?;
            (self.history).check_served_block(node, &block, certificate.as_deref())?;
        }
        let executed_height = process.executor.ledger().height();
        for (&(bank, currency), entries) in &self.history.reference().1.entries {
            let entries =
                &entries[..entries.partition_point(|entry| entry.height <= executed_height)];
            for expected in entries.chunks(MAX_PAGE_ENTRY_COUNT) {
                let (first_sequence, entry_count) = (expected[0].sequence, expected.len() as u32);
                let range = HistoryRange {
                    bank,
                    currency,
                    first_sequence,
                    entry_count,
                };
                let is_correct = match process.reader.read_history(&range).map_err(describe)? {
                    HistoryPage::Entries(actual) => actual == expected,
                    HistoryPage::Unavailable => host.has_lost_data || is_pruning,
                    HistoryPage::NotReady => false,
                };
                require!(
                    Durability,
                    is_correct,
                    "node {node} serves a wrong page for {range:?}"
                );
            }
        }
        Ok(())
    }
}
