//! Tells the watchdog what happens to batches and proposals.

use std::sync::Arc;

use dimora_types::{Block, SignedBatch, SignedProposal};

use super::Replacement;
use crate::agreement::Agreement;
use crate::environment::Environment;
use crate::lanes::Lanes;

impl Replacement {
    pub fn record_batch(&mut self, batch: &SignedBatch) {
        let transfer_count = batch.transfer_count() as u64;
        self.watchdog.record_batch(
            batch.lane(),
            batch.height(),
            transfer_count,
            batch.banks().clone(),
        );
    }

    pub fn record_certified(&mut self, env: &Environment, lanes: &Lanes) {
        self.watchdog
            .record_certified(&lanes.get_certified_heights(), env.uptime());
    }

    /// Takes the newest master proposals that are accepted and received. Call it at each tick.
    pub(super) fn record_newest_proposals(&mut self, env: &Environment, agreement: &Agreement) {
        let master = agreement.master();
        let is_current = |proposal: &&Arc<SignedProposal>| proposal.view == master.view();
        let received = master.get_proposals_above(master.accepted_height()).last();
        if let Some(proposal) = received.filter(is_current) {
            (self.watchdog).record_received(&proposal.cut.heights(), env.uptime());
        }
        if let Some(proposal) = master.get_accepted().filter(is_current) {
            (self.watchdog).record_accepted(&proposal.cut.heights(), env.uptime());
        }
    }

    /// Takes a master proposal that this node can vote for (W1).
    pub fn record_proposal(&mut self, env: &Environment, proposal: &SignedProposal) {
        self.watchdog
            .record_proposal(&proposal.cut.heights(), env.uptime());
    }

    /// A commit of an earlier view is not credited to the current primary.
    pub fn record_master_commit(
        &mut self,
        env: &Environment,
        proposal: &SignedProposal,
        agreement: &Agreement,
    ) {
        let heights = proposal.cut.heights();
        if proposal.view < agreement.master().view() {
            self.watchdog
                .record_committed_cut(proposal.instance, &heights, env.uptime());
        } else {
            self.watchdog
                .record_commit(proposal.instance, &heights, env.uptime());
        }
    }

    /// The master is judged only on the batches that this node could prove to its primary.
    pub fn record_backup_commit(
        &mut self,
        env: &Environment,
        proposal: &SignedProposal,
        lanes: &Lanes,
    ) {
        let pairs = proposal.cut.0.iter().zip(lanes.iter());
        let heights = pairs.map(|(tip, lane)| tip.height.min(lane.certified().height));
        let heights: Vec<_> = heights.collect();
        self.watchdog
            .record_commit(proposal.instance, &heights, env.uptime());
    }

    pub fn record_block(&mut self, env: &Environment, block: &Block) {
        self.endorsements.forget_ordered(env, block);
    }
}
