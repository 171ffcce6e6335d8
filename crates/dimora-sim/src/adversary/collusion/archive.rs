//! The signed messages that a hostile node has seen, and the certificates that can be made of them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use dimora_types::{
    Link, NodeId, PeerMessage, ProposalCertificate, Reply, Signed, SignedBatch, SignedProposal,
    SignedStatement, Tip, ViewChange,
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
    pub statements: BTreeMap<NodeId, Recent<Arc<SignedStatement>>>,
    pub proposals: Recent<Arc<SignedProposal>>,
    pub batches: Recent<Arc<SignedBatch>>,
    pub replies: Recent<Arc<Reply>>,
    pub view_changes: Recent<Arc<Signed<ViewChange>>>,
    pub locks: Recent<Arc<ProposalCertificate>>,
    /// The link of each batch and proposal, by its own tip. It is never iterated.
    links: HashMap<Tip, Link>,
}

/// Statements of different nodes, and the chain from the subject to the highest of their votes.
#[derive(Default)]
pub struct Support {
    pub statements: Vec<Arc<SignedStatement>>,
    pub links: Vec<Link>,
}

impl Archive {
    pub fn record_message(&mut self, message: &PeerMessage) {
        match message {
            PeerMessage::Statement(statement) => {
                let known = self.statements.entry(statement.signer()).or_default();
                known.push(statement.clone());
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

    /// Returns one statement of each of `nodes` whose vote is for `subject` or a descendant, all on
    /// one branch.
    pub fn collect_support(
        &self,
        nodes: &[NodeId],
        subject: Tip,
        get_vote: impl Fn(&SignedStatement) -> Option<Tip>,
    ) -> Support {
        let mut support = Support::default();
        for known in nodes.iter().filter_map(|node| self.statements.get(node)) {
            let found = known.0.iter().rev().find_map(|statement| {
                let path = self.find_path(subject, get_vote(statement)?)?;
                let is_on_branch = path.iter().zip(&support.links).all(|(new, old)| new == old);
                is_on_branch.then_some((statement, path))
            });
            if let Some((statement, path)) = found {
                support.statements.push(statement.clone());
                if path.len() > support.links.len() {
                    support.links = path;
                }
            }
        }
        support
    }

    pub fn get_newest_statement(&self, node: NodeId) -> Option<&Arc<SignedStatement>> {
        self.statements.get(&node)?.0.back()
    }
}
