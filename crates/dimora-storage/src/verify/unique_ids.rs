//! Checks from the outcomes alone, apart from the ledger's own id index, that no transfer is
//! executed twice within the id window.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Block, ClusterFile, Outcome, TransferKey, convert_to_ms, decode};

use super::VerifyError;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::executed_block::ExecutedBlock;
use crate::ids::encode_id_key;
use crate::index::{Index, IndexContext, IndexPolicy, KeyHasher, remove_runs};
use crate::options::StoreOptions;

const FLUSH_ID_COUNT: u64 = 800_000;

pub(super) struct UniqueIdChecker {
    /// The ledger time until which each executed key must not execute again.
    index: Index,
    directory: DataDirectory,
    id_window: Duration,
    unflushed_count: u64,
}

impl UniqueIdChecker {
    pub fn new(
        directory: DataDirectory,
        cluster: &ClusterFile,
        options: &StoreOptions,
    ) -> Result<Self> {
        let context = IndexContext {
            directory: directory.clone(),
            next_run_number: Arc::default(),
            uses_threads: options.uses_threads,
        };
        let policy = IndexPolicy {
            filter_bytes: options.id_filter_bytes,
            // Expired keys then take about a third of the window's space at most.
            max_merged_span: convert_to_ms(cluster.id_window()) / 4,
            tolerates_loss: false,
        };
        let index = Index::open(context, KeyHasher::new(options.seed), policy, &[])?;
        Ok(Self {
            index,
            directory,
            id_window: cluster.id_window(),
            unflushed_count: 0,
        })
    }

    pub fn check_block(
        &mut self,
        block: &Block,
        executed: &ExecutedBlock,
    ) -> Result<(), VerifyError> {
        let time = executed.header.time;
        let retain_until = time.saturating_add(self.id_window).0;
        for key in list_executed_keys(block, executed) {
            let index_key = encode_id_key(&key);
            let earlier = self
                .index
                .start_lookup(index_key)
                .read_value()?
                .and_then(|value| decode::<u64>(&value).ok());
            if earlier >= Some(time.0) {
                return Err(VerifyError::DuplicateId {
                    height: block.height(),
                    key,
                });
            }
            self.index
                .insert(&index_key, &retain_until.to_le_bytes(), retain_until);
            self.unflushed_count += 1;
        }
        if self.unflushed_count >= FLUSH_ID_COUNT {
            self.flush(time.0)?;
        }
        Ok(())
    }

    fn flush(&mut self, horizon: u64) -> Result<()> {
        let mut flush = self.index.start_flush(horizon);
        self.index.finish_flush(flush.write_run()?);
        remove_runs(&self.directory, &flush.runs.obsolete_numbers)?;
        self.unflushed_count = 0;
        self.index.advance_merges()
    }
}

/// Returns the transfers that the block settled or reserved.
fn list_executed_keys(block: &Block, executed: &ExecutedBlock) -> Vec<TransferKey> {
    let mut keys = Vec::new();
    for (request, result) in block.requests().zip(&executed.outcomes) {
        let (Some(payer), Outcome::Transfers(results)) =
            (request.submitter().as_bank(), &result.outcome)
        else {
            continue;
        };
        let pairs = request.transfers().zip(results);
        let paid = pairs.filter(|(_, result)| !result.is_duplicate && result.status.is_success());
        keys.extend(paid.map(|(transfer, _)| TransferKey {
            payer,
            id: transfer.id,
        }));
    }
    keys
}
