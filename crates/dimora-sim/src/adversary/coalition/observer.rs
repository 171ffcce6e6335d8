//! What one member has seen of the cluster. It does not depend on the member's core, which does not
//! know the proposals and batches that the coalition signs.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{
    Cut, Digest, Height, InstanceId, NodeId, PeerMessage, Progress, ProposalCertificate, Signed,
    SignedProposal, SignedVoteVector, Tip, ViewChange, Votes,
};

use super::roster::Roster;

pub struct ReceivedViewChange {
    pub view_change: Arc<Signed<ViewChange>>,
    pub lock: Option<Arc<ProposalCertificate>>,
}

#[derive(Default)]
pub struct Observer {
    /// Each node's newest vote vector. This member's own is its core's.
    pub vote_vectors: BTreeMap<NodeId, Arc<SignedVoteVector>>,
    /// Each correct node's newest vote vector that has a prepare vote in the master.
    pub prepare_vote_vectors: BTreeMap<NodeId, Arc<SignedVoteVector>>,
    /// Each correct node's newest announcement and master view change.
    pub announcements: BTreeMap<NodeId, Arc<Progress>>,
    pub view_changes: BTreeMap<NodeId, ReceivedViewChange>,
    /// The master proposals that are not known to be committed.
    proposals: BTreeMap<(Height, Digest), Arc<SignedProposal>>,
    /// The highest batch of this member's lane that its core has sent or acked.
    pub own_lane_tip: Tip,
}

pub fn get_master_votes(vote_vector: &SignedVoteVector) -> Votes {
    vote_vector.votes[InstanceId::MASTER.index()]
}

impl Observer {
    pub fn record_message(&mut self, from: NodeId, message: &PeerMessage, roster: &Roster) {
        let is_correct = !roster.is_member(from);
        let committee = &roster.committee;
        match message {
            PeerMessage::VoteVector(vote_vector)
                if vote_vector.signer() == from
                    && vote_vector.acks.len() == committee.node_count()
                    && vote_vector.votes.len() == committee.instance_count() =>
            {
                self.vote_vectors.insert(from, vote_vector.clone());
                if is_correct && get_master_votes(vote_vector).prepare != Tip::GENESIS {
                    self.prepare_vote_vectors.insert(from, vote_vector.clone());
                }
            }
            PeerMessage::Progress(progress)
                if is_correct
                    && progress.certified_heights.len() == committee.node_count()
                    && progress.instances.len() == committee.instance_count() =>
            {
                self.announcements.insert(from, progress.clone());
            }
            PeerMessage::ViewChange {
                view_change, lock, ..
            } if is_correct && view_change.signer() == from && view_change.instance.is_master() => {
                let received = ReceivedViewChange {
                    view_change: view_change.clone(),
                    lock: lock.clone(),
                };
                self.view_changes.insert(from, received);
            }
            PeerMessage::Proposal(proposal) if proposal.instance.is_master() => {
                self.record_proposal(proposal);
            }
            _ => {}
        }
    }

    pub fn record_proposal(&mut self, proposal: &Arc<SignedProposal>) {
        let key = (proposal.height(), proposal.digest());
        self.proposals.insert(key, proposal.clone());
    }

    pub fn record_own_lane_tip(&mut self, tip: Tip) {
        if tip.height > self.own_lane_tip.height {
            self.own_lane_tip = tip;
        }
    }

    pub fn prune_proposals(&mut self) {
        let lowest_key = (self.get_committed_height(), Digest::default());
        self.proposals = self.proposals.split_off(&lowest_key);
    }

    /// Returns the proposal at `tip` and its ancestors, as far as they are known.
    pub fn list_ancestors(&self, tip: Tip) -> impl Iterator<Item = &Arc<SignedProposal>> {
        let find_proposal = |tip: Tip| self.proposals.get(&(tip.height, tip.digest));
        std::iter::successors(find_proposal(tip), move |child| find_proposal(child.parent))
    }

    /// Returns the master height that all correct nodes but the slowest have committed.
    pub fn get_committed_height(&self) -> Height {
        let mut heights: Vec<_> = (self.announcements.values())
            .map(|progress| progress.instances[InstanceId::MASTER.index()].committed_height)
            .collect();
        heights.sort_unstable();
        heights.get(1).copied().unwrap_or(0)
    }

    /// Returns the highest tip of `lane` that a quorum has acked.
    pub fn get_acked_tip(&self, lane: usize, roster: &Roster) -> Tip {
        let vote_vectors = self.vote_vectors.values();
        let mut tips: Vec<_> = vote_vectors.map(|it| it.acks[lane].stored).collect();
        tips.sort_by_key(|tip| std::cmp::Reverse(tip.height));
        let tip = tips.get(roster.committee.quorum() - 1);
        tip.copied().unwrap_or(Tip::GENESIS)
    }

    /// Returns the tip of `lane` at `height`, if that is some node's newest ack.
    pub fn find_ack(&self, lane: usize, height: Height) -> Option<Tip> {
        let mut tips = self.vote_vectors.values().map(|it| it.acks[lane].stored);
        tips.find(|tip| tip.height == height)
    }

    /// Returns `parent` with every lane advanced to its acked tip.
    pub fn build_cut(&self, parent: &Cut, roster: &Roster) -> Cut {
        let tips = parent.0.iter().enumerate().map(|(lane, parent_tip)| {
            let tip = self.get_acked_tip(lane, roster);
            if tip.height > parent_tip.height {
                tip
            } else {
                *parent_tip
            }
        });
        Cut(tips.collect())
    }
}
