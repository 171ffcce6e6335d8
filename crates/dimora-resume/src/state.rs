//! Builds the ledger at a block: from a source's checked state, and then from the pool's blocks.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::sync::Arc;

use dimora_storage::{
    DeferredWork, Disk, RestoreOptions, StorageError, Store, StoreOptions, SurvivingCopy,
    VerifyError, restore_backup,
};
use dimora_types::{BlockCertificate, GroupCommit, Height, Tip};

use crate::base::Base;
use crate::error::{Result, ResumeError};
use crate::pool::{Pool, get_certified_tip};
use crate::report::find_contiguous_first_height;

/// The blocks that share one sync.
const COMMIT_BLOCK_COUNT: usize = 64;

/// A source whose state a restore may start from.
struct Candidate<'a> {
    copy: &'a SurvivingCopy,
    /// The last block to which the blocks of all sources extend it.
    reached_height: Height,
    first_height: Height,
    certified_height: Height,
}

pub(crate) fn get_restored_tip(store: &Store) -> Tip {
    (store.recovered.last_proposal.as_ref()).map_or(Tip::GENESIS, |proposal| proposal.tip())
}

impl Pool {
    /// Fills the empty `target` from the first valid source. Those that lead closest to `tip` come first, and
    /// among them those with the longest history. `target` stays empty if the sources have every block only
    /// together, so that all blocks are executed.
    pub(crate) fn restore_state(
        &self,
        target: &Arc<dyn Disk>,
        tip: Tip,
        options: &StoreOptions,
    ) -> Result<()> {
        let find_reached_height = |start: Tip| {
            // A receipt can certify a block to which no source leads.
            let earlier = self.certificates.range(..tip.height).rev();
            let mut tips = std::iter::once(tip).chain(earlier.map(|(_, it)| get_certified_tip(it)));
            let chain = tips.find_map(|tip| self.find_complete_chain(start, tip, false));
            (chain.and_then(|mut chain| chain.pop()).unwrap_or(start)).height
        };
        let copies = (self.copies.iter()).filter(|(_, certified)| certified.height <= tip.height);
        let mut candidates: Vec<_> = copies
            .map(|(copy, certified)| Candidate {
                copy,
                reached_height: find_reached_height(*certified),
                first_height: find_contiguous_first_height(copy),
                certified_height: certified.height,
            })
            .collect();
        candidates.sort_by_key(|it| {
            (
                Reverse(it.reached_height),
                it.first_height,
                Reverse(it.certified_height),
            )
        });
        // It reads every block, so it is evaluated only if no source with block 1 can be restored.
        let replayed_height = LazyCell::new(|| {
            let has_first_block =
                (self.copies.iter()).any(|(copy, _)| copy.read_block(1).is_some());
            match has_first_block {
                true => find_reached_height(Tip::GENESIS),
                false => 0,
            }
        });
        let fetch_certificate = |height| {
            let certificate = self
                .certificates
                .get(&height)
                .filter(|_| height <= tip.height);
            certificate.map(|it| BlockCertificate::clone(it))
        };
        let mut causes = String::new();
        for candidate in &candidates {
            if candidate.first_height > 1 && *replayed_height >= candidate.reached_height.max(1) {
                return Ok(());
            }
            // The second attempt ignores the checkpoint.
            for checks_every_block in [false, true] {
                let options = RestoreOptions {
                    store: options.clone(),
                    checks_every_block,
                    deferred: DeferredWork::History,
                    fetch_certificate: &fetch_certificate,
                    ..RestoreOptions::default()
                };
                let source = candidate.copy.disk.clone();
                match restore_backup(source, target.clone(), &self.cluster, &options) {
                    Ok(_) => return Ok(()),
                    Err(VerifyError::Storage(error @ StorageError::NonEmptyTarget(_))) => {
                        return Err(error.into());
                    }
                    Err(error) if checks_every_block => causes += &format!("; {error}"),
                    Err(_) => {}
                }
            }
        }
        match *replayed_height {
            0 => Err(ResumeError::NoState(causes)),
            _ => Ok(()),
        }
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
                if let Some(certificate) = self.find_certificate(block.proposal.tip()) {
                    if certificate.header != header {
                        return Err(ResumeError::WrongState(header.height));
                    }
                    certified.certificates.push(certificate);
                }
            }
            store.writer.commit(&certified)?;
        }
        Ok(())
    }
}
