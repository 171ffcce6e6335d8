//! Builds the ledger at a block: from a restored state, with the pool's blocks.

use std::sync::Arc;

use dimora_storage::{Disk, Store, StoreOptions};
use dimora_types::{GroupCommit, Tip};

use crate::base::Base;
use crate::error::{Result, ResumeError};
use crate::pool::{Pool, get_certified_tip};

/// The blocks that share one sync.
const COMMIT_BLOCK_COUNT: usize = 64;

pub(crate) fn get_restored_tip(store: &Store) -> Tip {
    (store.recovered.last_proposal.as_ref()).map_or(Tip::GENESIS, |proposal| proposal.tip())
}

impl Pool {
    /// Extends the restored ledger in `target` to the base. Its checkpoint is at the last certified
    /// block, or else at the base, whose state the record proves. A restore without block 1 accepts no other.
    pub(crate) fn build_base(
        &self,
        target: Arc<dyn Disk>,
        options: &StoreOptions,
    ) -> Result<(Store, Base)> {
        let mut store = Store::open(target.clone(), &self.cluster, options.clone())?;
        let restored = get_restored_tip(&store);
        let base = self.select_base(restored);
        let heights = restored.height..=base.chain[0].height;
        let certificate = (self.certificates.range(heights).next_back())
            .filter(|(_, certificate)| certificate.verify(self.cluster.committee()).is_ok());
        if let Some((_, certificate)) = certificate {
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
        if certificate.is_none() {
            store.executor.write_checkpoint()?;
        }
        Ok((store, base))
    }

    /// Logs and executes the blocks up to `tip`. `store` was just opened.
    pub(crate) fn extend_ledger(&self, store: &mut Store, tip: Tip) -> Result<()> {
        let restored = get_restored_tip(store);
        // A checkpoint under revoked keys has had no such comparison in its restore.
        if let Some(certificate) = self.find_certificate(restored)
            && certificate.header.state_hash != store.executor.ledger().state_hash()
        {
            return Err(ResumeError::WrongState(restored.height));
        }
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
