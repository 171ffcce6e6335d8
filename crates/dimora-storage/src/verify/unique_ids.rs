//! Checks from the outcomes alone, apart from the ledger's own indexes, that no transfer is
//! executed twice within the id window, and that no undated transfer is executed twice at all.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Block, ClusterFile, IdLogKind, Timestamp, Transfer, TransferKey, convert_to_ms, decode,
};

use super::VerifyError;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::executed_block::ExecutedBlock;
use crate::ids::encode_id_key;
use crate::index::{Index, IndexContext, IndexPolicy, KeyHasher, remove_runs};
use crate::layout::get_run_names;
use crate::options::StoreOptions;

const FLUSH_ID_COUNT: u64 = 800_000;

pub(super) struct UniqueIdChecker {
    recent_keys: ExecutedKeys,
    undated_keys: ExecutedKeys,
}

/// The ledger time until which each executed key must not execute again.
struct ExecutedKeys {
    index: Index,
    directory: DataDirectory,
    retention: Duration,
    unflushed_count: u64,
}

impl UniqueIdChecker {
    pub fn new(
        directory: DataDirectory,
        cluster: &ClusterFile,
        options: &StoreOptions,
    ) -> Result<Self> {
        let open = |log: IdLogKind, retention| {
            ExecutedKeys::open(
                directory.with_run_names(get_run_names(log)),
                retention,
                options,
            )
        };
        Ok(Self {
            recent_keys: open(IdLogKind::Window, cluster.id_window())?,
            undated_keys: open(IdLogKind::Permanent, Duration::MAX)?,
        })
    }

    pub fn check_block(
        &mut self,
        block: &Block,
        executed: &ExecutedBlock,
    ) -> Result<(), VerifyError> {
        for (request, result) in block.requests().zip(&executed.outcomes) {
            let (Some(payer), Some(results)) =
                (request.submitter().as_bank(), result.outcome.get_results())
            else {
                continue;
            };
            for (transfer, result) in request.transfers().zip(results) {
                let key = TransferKey {
                    payer,
                    id: transfer.id,
                };
                let is_paid = !result.is_duplicate && result.status.is_success();
                if is_paid && !self.insert_transfer(&key, &transfer, executed.header.time)? {
                    let height = block.height();
                    return Err(VerifyError::DuplicateId { height, key });
                }
            }
        }
        Ok(())
    }

    /// Returns false if an earlier payment forbids that of `transfer` at `time`.
    fn insert_transfer(
        &mut self,
        key: &TransferKey,
        transfer: &Transfer,
        time: Timestamp,
    ) -> Result<bool> {
        let is_dated = !transfer.repeat_checks.is_undated;
        Ok(self.recent_keys.insert_key(key, time)?
            && (is_dated || self.undated_keys.insert_key(key, time)?))
    }
}

impl ExecutedKeys {
    fn open(directory: DataDirectory, retention: Duration, options: &StoreOptions) -> Result<Self> {
        let context = IndexContext {
            directory: directory.clone(),
            next_run_number: Arc::default(),
            uses_threads: options.uses_threads,
        };
        let policy = IndexPolicy {
            filter_bytes: options.id_filter_bytes,
            // Expired keys then take about a third of the window's space at most.
            max_merged_span: convert_to_ms(retention) / 4,
            tolerates_loss: false,
        };
        Ok(Self {
            index: Index::open(context, KeyHasher::new(options.seed), policy, &[])?,
            directory,
            retention,
            unflushed_count: 0,
        })
    }

    /// Returns false if `key` is still retained at `time`.
    fn insert_key(&mut self, key: &TransferKey, time: Timestamp) -> Result<bool> {
        let index_key = encode_id_key(key);
        let stored = self.index.start_lookup(index_key).read_value()?;
        if stored.and_then(|value| decode::<u64>(&value).ok()) >= Some(time.0) {
            return Ok(false);
        }
        let retain_until = time.saturating_add(self.retention).0;
        (self.index).insert(&index_key, &retain_until.to_le_bytes(), retain_until);
        self.unflushed_count += 1;
        if self.unflushed_count >= FLUSH_ID_COUNT {
            self.flush(time.0)?;
        }
        Ok(true)
    }

    fn flush(&mut self, horizon: u64) -> Result<()> {
        let mut flush = self.index.start_flush(horizon);
        self.index.finish_flush(flush.write_run()?);
        remove_runs(&self.directory, &flush.runs.obsolete_numbers)?;
        self.unflushed_count = 0;
        self.index.advance_merges()
    }
}

#[cfg(test)]
mod tests {
    use dimora_ledger::testing::TestCluster;
    use dimora_types::{Amount, BankId, Currency};

    use super::*;
    use crate::disk::FileDisk;

    #[test]
    fn only_a_dated_transfer_may_reuse_an_undated_id_after_the_window() {
        let cluster = TestCluster::new(4, 2).file;
        let scratch = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(scratch.path()).unwrap());
        let directory = DataDirectory::new(disk, *cluster.cluster_id(), 1);
        let mut checker =
            UniqueIdChecker::new(directory, &cluster, &StoreOptions::default()).unwrap();
        let key = TransferKey {
            payer: BankId(1),
            id: 7u128.into(),
        };
        let mut may_pay = |window_count: u32, is_undated| {
            let time = Timestamp(1).saturating_add(cluster.id_window() * window_count);
            let mut transfer = Transfer::new(key.id, BankId(2), Amount(1), Currency::EUR, time);
            transfer.repeat_checks.is_undated = is_undated;
            checker.undated_keys.flush(time.0).unwrap();
            checker.insert_transfer(&key, &transfer, time).unwrap()
        };
        assert!(may_pay(0, true));
        assert!(!may_pay(1, false));
        assert!(may_pay(2, false));
        assert!(!may_pay(100, true));
    }
}
