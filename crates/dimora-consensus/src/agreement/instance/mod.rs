//! One agreement instance: PBFT over a hash chain of cuts. The master and the backups run this same
//! code (I1).
//!
//! A vote for a proposal counts for its ancestors. Within a view a node prepares one chain. It
//! votes to commit the highest proposal for which it holds a prepare certificate, its lock. The
//! next view extends a certificate that ranks no lower than the locks of 2f+1 nodes, and so
//! contains every committed proposal in its slot (I3).

mod acceptance;
mod opening;
mod proposals;
mod revoked_locks;
#[cfg(test)]
mod tests;
mod view;
mod voting;

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{
    Committee, Cut, Height, InstanceId, InstanceProgress, InstanceView, NewView, NodeId, Phase,
    ProposalCertificate, Rank, Signed, SignedProposal, SignedVoteVector, Tip, ViewCertificate,
    ViewChange, Votes, get_rank,
};

use crate::chain::Chain;
use crate::config::Config;
use crate::journal::JournalRecord;
use crate::tally::Tally;
use acceptance::RateLimit;
pub use proposals::ProposalStore;
use revoked_locks::Ancestry;

#[derive(Debug)]
pub struct Instance {
    id: InstanceId,
    committee: Arc<Committee>,
    /// The view, and this node's votes as its next vote vector will carry them.
    votes: Votes,
    /// The chain of the view, rooted at a certified proposal. `None` until a new-view message or a
    /// certificate of the view supplies the root.
    chain: Option<Chain>,
    /// The height up to which the chain is valid, so that this node can vote for it.
    accepted_height: Height,
    /// The height up to which accepted proposals are charged to `rate_limit`.
    charged_height: Height,
    rate_limit: RateLimit,
    window: Height,
    /// Set if earlier views had left too many uncommitted proposals when this one began.
    has_proposal_backlog: bool,
    proposals: ProposalStore,
    prepares: Tally,
    commits: Tally,
    /// The prepare certificate of the highest rank.
    lock: Option<Arc<ProposalCertificate>>,
    /// The highest commit certificate.
    committed: Option<Arc<ProposalCertificate>>,
    /// The highest lock with a former key that a peer has offered for a view that this node leads.
    offered_base: Option<Arc<ProposalCertificate>>,
    base_ancestry: Option<Ancestry>,
    view_certificate: Option<Arc<ViewCertificate>>,
    new_view: Option<Arc<Signed<NewView>>>,
    /// The newest view change of each node, for views that this node leads.
    view_changes: BTreeMap<NodeId, Arc<Signed<ViewChange>>>,
    /// After a loss of data, a rank that no forgotten vote of this node exceeds.
    pub(super) vote_floor: Option<Rank>,
    /// Records that must be durable before the next vote vector is sent.
    pub(super) journal: Vec<JournalRecord>,
}

impl Instance {
    /// `votes` are those of this node's last durable vote vector.
    pub fn new(id: InstanceId, committee: Arc<Committee>, votes: Votes, config: &Config) -> Self {
        let (node_count, era) = (committee.node_count(), committee.era().clone());
        let first_view = InstanceView::from(era.record.first_view);
        let votes = Votes {
            view: votes.view.max(first_view),
            voted_view: votes.voted_view.max(first_view),
            ..votes
        };
        let root = (votes.view == first_view).then(|| era.record.base_tip());
        let root_height = root.map_or(0, |tip| tip.height);
        Self {
            id,
            committee,
            votes,
            chain: root.map(Chain::new),
            accepted_height: root_height,
            charged_height: root_height,
            rate_limit: RateLimit::new(config),
            window: config.proposal_window,
            has_proposal_backlog: false,
            proposals: ProposalStore::new(era),
            prepares: Tally::new(node_count),
            commits: Tally::new(node_count),
            lock: None,
            committed: None,
            offered_base: None,
            base_ancestry: None,
            view_certificate: None,
            new_view: None,
            view_changes: BTreeMap::new(),
            vote_floor: None,
            journal: Vec::new(),
        }
    }

    pub fn id(&self) -> InstanceId {
        self.id
    }

    pub fn view(&self) -> InstanceView {
        self.votes.view
    }

    pub fn votes(&self) -> Votes {
        self.votes
    }

    pub fn proposals(&self) -> &ProposalStore {
        &self.proposals
    }

    pub fn vote_floor(&self) -> Option<Rank> {
        self.vote_floor
    }

    pub fn count_view_changes(&self) -> usize {
        self.view_changes.len()
    }

    pub fn primary(&self) -> NodeId {
        self.committee.get_primary(self.id, self.view())
    }

    pub fn lock(&self) -> Option<&Arc<ProposalCertificate>> {
        self.lock.as_ref()
    }

    pub fn committed(&self) -> Option<&Arc<ProposalCertificate>> {
        self.committed.as_ref()
    }

    pub fn committed_height(&self) -> Height {
        self.committed
            .as_ref()
            .map_or(self.get_era_base().height, |certificate| {
                certificate.proposal.height()
            })
    }

    /// Returns the tip that every chain of this era extends. In era 0 it is genesis.
    fn get_era_base(&self) -> Tip {
        self.committee.era().record.base_tip()
    }

    /// Returns the height that the first proposal of this view follows, if a new-view message names it.
    fn get_base_height(&self) -> Option<Height> {
        Some((self.new_view.as_ref()?.base_tip().height).max(self.get_era_base().height))
    }

    /// Returns true unless this node may have forgotten a vote that still matters.
    ///
    /// A backup's order is never executed, so only the votes of its current view matter. If it too
    /// waited for a lock, f+1 repaired nodes could leave it without a quorum in every later view.
    pub fn is_memory_complete(&self) -> bool {
        let is_in_later_view = self.vote_floor.is_some_and(|floor| floor.0 < self.view());
        (is_in_later_view && !self.id.is_master())
            || self
                .vote_floor
                .is_none_or(|floor| get_rank(self.lock()) > floor)
    }

    pub fn get_progress(&self) -> InstanceProgress {
        let (lock_view, lock_height) = get_rank(self.lock());
        let tip = self.chain.as_ref().map(Chain::tip);
        InstanceProgress {
            view: self.view(),
            proposed_height: tip.map(|tip| tip.height),
            proposed_digest: tip.unwrap_or_default().digest,
            new_view_digest: self.new_view.as_ref().map(|new_view| new_view.digest()),
            accepted_height: self.accepted_height,
            prepared_height: if lock_view == self.view() {
                lock_height
            } else {
                0
            },
            committed_height: self.committed_height(),
        }
    }

    /// Returns the cut of the chain's proposal at `height`.
    fn get_cut(&self, height: Height) -> Option<&Cut> {
        self.proposals
            .get_cut(self.chain.as_ref()?.get_tip(height)?)
    }

    fn get_proposal(&self, height: Height) -> Option<&Arc<SignedProposal>> {
        self.proposals.find(self.chain.as_ref()?.get_tip(height)?)
    }

    /// Returns the chain's proposal at the height of `tip`, if it is of this view and differs.
    pub fn find_rival(&self, tip: Tip) -> Option<&Arc<SignedProposal>> {
        self.get_proposal(tip.height)
            .filter(|proposal| proposal.view == self.view() && proposal.tip() != tip)
    }

    /// Returns the proposals of the chain above `height`, in ascending order.
    pub fn get_proposals_above(
        &self,
        height: Height,
    ) -> impl Iterator<Item = &Arc<SignedProposal>> {
        self.chain.iter().flat_map(move |chain| {
            let heights = height.max(chain.root().height).saturating_add(1)..=chain.tip().height;
            heights.filter_map(|height| self.proposals.find(chain.get_tip(height)?))
        })
    }

    pub fn record_votes(&mut self, vote_vector: &Arc<SignedVoteVector>) {
        let votes = &vote_vector.votes[self.id.index()];
        if let Some(chain) = self
            .chain
            .as_ref()
            .filter(|_| votes.view == self.votes.view)
        {
            self.prepares
                .record(votes.get_tip(Phase::Prepare), vote_vector, chain);
            self.commits
                .record(votes.get_tip(Phase::Commit), vote_vector, chain);
        }
    }

    /// Returns the records from which a restart rebuilds this instance, apart from its votes.
    pub fn build_checkpoint(&self) -> impl Iterator<Item = JournalRecord> {
        let proposals = self
            .proposals
            .get_journaled()
            .cloned()
            .map(JournalRecord::Proposal);
        (self
            .view_certificate
            .clone()
            .map(JournalRecord::ViewCertificate)
            .into_iter())
        .chain(self.new_view.clone().map(JournalRecord::NewView))
        .chain(self.lock.clone().map(JournalRecord::Lock))
        .chain(proposals)
    }
}
