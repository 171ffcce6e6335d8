//! The signed messages that a hostile node has seen, and the certificates that can be made of them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use dimora_types::{
    Link, NodeId, PeerMessage, ProposalCertificate, Reply, Signed, SignedBatch, SignedProposal,
    SignedVoteVector, Tip, ViewChange,
};

use crate::random::Random;

const MAX_ENTRY_COUNT: usize = 512;
const MAX_PATH_LENGTH: usize = 24;

/// The newest [`MAX_ENTRY_COUNT`] values, oldest first.
pub struct Recent<T>(pub VecDeque<T>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: Clone> Recent<T> {
    pub fn push(&mut self, value: T) {
        if self.0.len() == MAX_ENTRY_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(value);
    }

    /// Prefers new values, since receivers ignore most old ones.
    pub fn draw_value(&self, random: &mut Random) -> Option<T> {
        let span = (1 << random.draw_index(8)).min(self.0.len());
        let age = (span > 0).then(|| random.draw_index(span))?;
        self.0.iter().rev().nth(age).cloned()
    }
}

#[derive(Default)]
pub struct Archive {
    pub vote_vectors: BTreeMap<NodeId, Recent<Arc<SignedVoteVector>>>,
    pub proposals: Recent<Arc<SignedProposal>>,
    pub batches: Recent<Arc<SignedBatch>>,
    pub replies: Recent<Arc<Reply>>,
    pub view_changes: Recent<Arc<Signed<ViewChange>>>,
    pub locks: Recent<Arc<ProposalCertificate>>,
    /// The link of each batch and proposal, by its own tip. It is never iterated.
    links: HashMap<Tip, Link>,
}

/// Vote vectors of different nodes, and the chain from the subject to the highest of their votes.
#[derive(Default)]
pub struct Support {
    pub vote_vectors: Vec<Arc<SignedVoteVector>>,
    pub links: Vec<Link>,
}

impl Archive {
    pub fn record_message(&mut self, message: &PeerMessage) {
        match message {
            PeerMessage::VoteVector(vote_vector) => {
                let known = self.vote_vectors.entry(vote_vector.signer()).or_default();
                known.push(vote_vector.clone());
            }
            PeerMessage::Proposal(proposal) if self.record_link(proposal.compute_link()) => {
                self.proposals.push(proposal.clone());
            }
            PeerMessage::Batch(batch) if self.record_link(batch.link()) => {
                self.batches.push(batch.clone());
            }
            PeerMessage::Reply(reply) => self.replies.push(reply.clone()),
            PeerMessage::PrepareCertificate(lock) => self.locks.push(lock.clone()),
            PeerMessage::ViewChange {
                view_change, lock, ..
            } => {
                self.view_changes.push(view_change.clone());
                lock.iter().for_each(|lock| self.locks.push(lock.clone()));
            }
            _ => {}
        }
    }

    /// Returns true if `link` is new.
    fn record_link(&mut self, link: Link) -> bool {
        self.links.insert(link.compute_tip(), link).is_none()
    }

    /// Returns the links from `ancestor` up to `tip`, if `tip` is a near descendant.
    fn find_path(&self, ancestor: Tip, mut tip: Tip) -> Option<Vec<Link>> {
        let length = tip.height.checked_sub(ancestor.height)? as usize;
        if length > MAX_PATH_LENGTH {
            return None;
        }
        let mut path = Vec::new();
        for _ in 0..length {
            let link = *self.links.get(&tip)?;
            path.push(link);
            tip = link.parent;
        }
        path.reverse();
        (tip == ancestor).then_some(path)
    }

    /// Returns one vote vector of each of `nodes` whose vote is for `subject` or a descendant, all on
    /// one branch.
    pub fn collect_support(
        &self,
        nodes: &[NodeId],
        subject: Tip,
        get_vote: impl Fn(&SignedVoteVector) -> Option<Tip>,
    ) -> Support {
        let mut support = Support::default();
        for known in nodes.iter().filter_map(|node| self.vote_vectors.get(node)) {
            let found = known.0.iter().rev().find_map(|vote_vector| {
                let path = self.find_path(subject, get_vote(vote_vector)?)?;
                let is_on_branch = path.iter().zip(&support.links).all(|(new, old)| new == old);
                is_on_branch.then_some((vote_vector, path))
            });
            if let Some((vote_vector, path)) = found {
                support.vote_vectors.push(vote_vector.clone());
                if path.len() > support.links.len() {
                    support.links = path;
                }
            }
        }
        support
    }

    pub fn get_newest_vote_vector(&self, node: NodeId) -> Option<&Arc<SignedVoteVector>> {
        self.vote_vectors.get(&node)?.0.back()
    }
}
