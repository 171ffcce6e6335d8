//! Builds the ledger at a block: from a source's checked state, and then from the pool's blocks.

use std::cmp::Reverse;
use std::sync::Arc;

use dimora_storage::{
    DeferredWork, Disk, RestoreOptions, StorageError, Store, StoreOptions, SurvivingCopy,
    VerifyError, restore_backup,
};
use dimora_types::{BlockCertificate, GroupCommit, Tip};

use crate::base::Base;
use crate::error::{Result, ResumeError};
use crate::pool::{Pool, get_certified_tip};
use crate::report::find_contiguous_first_height;

/// The blocks that share one sync.
const COMMIT_BLOCK_COUNT: usize = 64;

pub(crate) fn get_restored_tip(store: &Store) -> Tip {
    (store.recovered.last_proposal.as_ref()).map_or(Tip::GENESIS, |proposal| proposal.tip())
}

impl Pool {
    /// Fills the empty `target` from the first valid source. Those that lead closest to `tip` come first, and
    /// among them those with the longest history.
    pub(crate) fn restore_state(
        &self,
        target: &Arc<dyn Disk>,
        tip: Tip,
        options: &StoreOptions,
        may_omit_old_blocks: impl Fn(&SurvivingCopy) -> bool,
    ) -> Result<()> {
        let mut copies: Vec<_> = self
            .copies
            .iter()
            .filter(|(_, certified)| certified.height <= tip.height)
            .collect();
        copies.sort_by_cached_key(|(copy, certified)| {
            let chain = self.find_complete_chain(*certified, tip, false);
            let reached = chain
                .and_then(|mut chain| chain.pop())
                .unwrap_or(*certified);
            (
                Reverse(reached.height),
                find_contiguous_first_height(copy),
                Reverse(certified.height),
            )
        });
        let fetch_certificate = |height| {
            let certificate = self
                .certificates
                .get(&height)
                .filter(|_| height <= tip.height);
            certificate.map(|it| BlockCertificate::clone(it))
        };
        let mut causes = String::new();
        // The second pass ignores the checkpoints.
        for checks_every_block in [false, true] {
            causes.clear();
            for (copy, _) in &copies {
                let options = RestoreOptions {
                    store: options.clone(),
                    checks_every_block,
                    deferred: match may_omit_old_blocks(copy) {
                        true => DeferredWork::OldBlocks,
                        false => DeferredWork::History,
                    },
                    fetch_certificate: &fetch_certificate,
                    ..RestoreOptions::default()
                };
                match restore_backup(copy.disk.clone(), target.clone(), &self.cluster, &options) {
                    Ok(_) => return Ok(()),
                    Err(VerifyError::Storage(error @ StorageError::NonEmptyTarget(_))) => {
                        return Err(error.into());
                    }
                    Err(error) => causes += &format!("; {error}"),
                }
            }
        }
        Err(ResumeError::NoState(causes))
    }

    /// Extends the restored ledger in `target` to the base. Its checkpoint stays at the last certified
    /// block, because a restore without block 1 accepts no later one.
    pub(crate) fn build_base(
        &self,
        target: Arc<dyn Disk>,
        options: &StoreOptions,
    ) -> Result<(Store, Base)> {
        let mut store = Store::open(target.clone(), &self.cluster, options.clone())?;
        let restored = get_restored_tip(&store);
        let base = self.select_base(restored);
        let heights = restored.height..=base.chain[0].height;
        if let Some((_, certificate)) = self.certificates.range(heights).next_back() {
            self.extend_ledger(&mut store, get_certified_tip(certificate))?;
            store.executor.write_checkpoint()?;
        }
        { store }.writer.close()?;
        let options = StoreOptions {
            seed: options.seed.wrapping_add(1),
            checkpoint_transfer_count: u64::MAX,
            checkpoint_block_count: u64::MAX,
            ..options.clone()
        };
        let mut store = Store::open(target, &self.cluster, options)?;
        self.extend_ledger(&mut store, base.get_tip())?;
        Ok((store, base))
    }

    /// Logs and executes the blocks up to `tip`. `store` was just opened.
    pub(crate) fn extend_ledger(&self, store: &mut Store, tip: Tip) -> Result<()> {
        let restored = get_restored_tip(store);
        let chain = self
            .find_chain(restored, tip)
            .ok_or(ResumeError::MissingBlock(restored.height + 1))?;
        for tips in chain[1..].chunks(COMMIT_BLOCK_COUNT) {
            let find_block = |tip: &Tip| {
                self.find_block(*tip)
                    .map(Arc::new)
                    .ok_or(ResumeError::MissingBlock(tip.height))
            };
            let blocks = GroupCommit {
                blocks: tips.iter().map(find_block).collect::<Result<_>>()?,
                ..GroupCommit::default()
            };
            store.writer.commit(&blocks)?;
            let mut certified = GroupCommit::default();
            for block in &blocks.blocks {
                let header = store.executor.execute(block)?.header;
                if let Some(certificate) = self
                    .certificates
                    .get(&header.height)
                    .filter(|it| it.header.chain_hash == header.chain_hash)
                {
                    if certificate.header != header {
                        return Err(ResumeError::WrongState(header.height));
                    }
                    certified.certificates.push(certificate.clone());
                }
            }
            store.writer.commit(&certified)?;
        }
        Ok(())
    }
}
