//! Selects the base: the last block that the next era keeps.
//!
//! A bank gets its receipt before the certificate reaches any disk, but after f+1 correct nodes have
//! written the block's lock. So the base is the highest lock that extends the highest certified block.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dimora_types::{
    Committee, Digest, Height, NodeId, Phase, ProposalCertificate, Rank, Tip, get_rank,
};

use crate::pool::{Pool, get_certified_tip};
use crate::report::DiskReport;

pub(crate) struct Base {
    /// From the last certified block to the base.
    pub chain: Vec<Tip>,
    pub lock_rank: Rank,
    /// The height of a certificate or of the highest lock, if the sources lack data below it.
    pub unreached_height: Option<Height>,
}

impl Base {
    pub fn get_tip(&self) -> Tip {
        *self.chain.last().expect("a chain includes its first tip")
    }
}

impl Pool {
    /// `restored` is a certified block whose state is at hand.
    pub(crate) fn select_base(&self, restored: Tip) -> Base {
        // The operators have signed the base of the current era, whose last blocks have no certificate.
        let mut certified = vec![self.committee.era().record.base_tip()];
        certified.extend(self.certificates.values().map(|it| get_certified_tip(it)));
        certified.sort_by_key(|tip| Reverse(tip.height));
        let anchor = (certified.into_iter())
            .find_map(|tip| self.find_complete_chain(restored, tip, false)?.pop())
            .unwrap_or(restored);
        let candidates = self.list_candidates();
        let chain = (candidates.values().rev())
            .find_map(|tip| self.find_complete_chain(anchor, *tip, true));
        let chain = chain.unwrap_or_else(|| vec![anchor]);
        // A lock that needs a revoked key is never the base, but it may show that the base is too low.
        let unproven_lock = self.find_highest_lock(&self.committee.with_all_keys());
        let highest_lock = self.find_highest_lock(&self.committee);
        let highest_tips = [
            unproven_lock.map(|it| it.proposal.tip()),
            highest_lock.map(|it| it.proposal.tip()),
            self.certificates
                .values()
                .next_back()
                .map(|it| get_certified_tip(it)),
        ];
        let unreached = highest_tips
            .into_iter()
            .flatten()
            .filter(|tip| tip.height > anchor.height && !chain.contains(tip));
        let claimed_height = Some(self.claimed_height.max(self.find_published_height()))
            .filter(|height| chain.iter().all(|tip| tip.height < *height));
        Base {
            unreached_height: (unreached.map(|tip| tip.height).chain(claimed_height)).max(),
            lock_rank: get_rank(highest_lock),
            chain,
        }
    }

    /// Returns the last block that the cluster file shows: its era's base, or the block of a later update.
    fn find_published_height(&self) -> Height {
        let era = self.committee.era();
        let later = (self.cluster.updates().iter()).filter(|it| it.command.sequence > era.sequence);
        (later.filter_map(|update| Some(update.receipt.as_ref()?.height)))
            .fold(era.record.base_height(), Height::max)
    }

    fn find_highest_lock(&self, committee: &Committee) -> Option<&Arc<ProposalCertificate>> {
        let locks = self.reports.iter().flat_map(|(_, report)| &report.locks);
        locks
            .filter(|it| it.proposal.instance.is_master() && it.verify(Phase::Prepare, committee))
            .max_by_key(|it| get_rank(Some(it)))
    }

    /// Returns the valid locks, and the blocks that f+1 nodes have logged, since one of those is correct.
    fn list_candidates(&self) -> BTreeMap<Rank, Tip> {
        let mut holders = BTreeMap::<Digest, BTreeSet<NodeId>>::new();
        let mut proposals = Vec::new();
        for (node, report) in &self.reports {
            let locks = report
                .locks
                .iter()
                .filter(|it| it.verify(Phase::Prepare, &self.committee));
            proposals.extend(locks.map(|lock| &lock.proposal));
            for proposal in &report.logged_proposals {
                let nodes = holders.entry(proposal.digest()).or_default();
                nodes.extend(*node);
                if nodes.len() >= self.committee.weak_quorum() {
                    proposals.push(proposal);
                }
            }
        }
        proposals.retain(|proposal| proposal.instance.is_master());
        proposals
            .iter()
            .map(|it| ((it.view, it.height()), it.tip()))
            .collect()
    }

    /// Like [`Self::find_chain`], but it ends before the first block that lacks a batch or a valid signature.
    pub(crate) fn find_complete_chain(
        &self,
        ancestor: Tip,
        tip: Tip,
        checks_requests: bool,
    ) -> Option<Vec<Tip>> {
        let mut chain = self.find_chain(ancestor, tip)?;
        let is_complete = |tip: &&Tip| {
            let era_id = &self.committee.get_era(tip.height).id;
            self.find_block(**tip).is_some_and(|block| {
                !checks_requests || block.batches.iter().all(|it| it.verify_requests(era_id))
            })
        };
        chain.truncate(1 + chain[1..].iter().take_while(is_complete).count());
        Some(chain)
    }

    /// Returns the nodes whose disk is intact, and holds a vote vector as new as any that a peer
    /// has of it.
    pub(crate) fn list_current_nodes(&self) -> BTreeSet<NodeId> {
        let get_sequence = |report: &DiskReport, node| {
            let certified = report.locks.iter().flat_map(|lock| &lock.vote_vectors);
            (report.vote_vectors.iter().chain(certified))
                .filter(|it| it.signer() == node && it.verify(&self.committee))
                .map(|it| it.sequence)
                .max()
        };
        let is_current = |report: &DiskReport, node| {
            let sequence = get_sequence(report, node);
            let is_newest = |(_, other): &(_, DiskReport)| get_sequence(other, node) <= sequence;
            report.is_intact && sequence.is_some() && self.reports.iter().all(is_newest)
        };
        self.reports
            .iter()
            .filter_map(|(node, report)| node.filter(|node| is_current(report, *node)))
            .collect()
    }
}
