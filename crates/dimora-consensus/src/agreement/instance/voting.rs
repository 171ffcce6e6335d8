//! The normal case of an instance: proposals, the two rounds of votes, and their certificates.

use std::sync::Arc;

use dimora_types::{
    Cut, Height, Phase, ProposalCertificate, SignedProposal, SignedVoteVector, Tip,
    are_contradictory, get_rank,
};

use super::Instance;
use crate::chain::Chain;
use crate::journal::JournalRecord;
use crate::tally::Vote;

impl Instance {
    /// Returns a proposal of the current view that `proposal` contradicts.
    pub fn find_contradicted(&self, proposal: &SignedProposal) -> Option<&Arc<SignedProposal>> {
        let rival = self.proposals.get_candidate(proposal.height());
        (rival
            .into_iter()
            .chain(self.proposals.find(proposal.parent)))
        .find(|earlier| are_contradictory(earlier, proposal))
    }

    /// Takes an authentic proposal.
    pub fn insert_proposal(&mut self, proposal: Arc<SignedProposal>) {
        let height = proposal.height();
        if let Some(chain) = &self.chain
            && proposal.view == self.votes.view
            && (chain.tip().height + 1..=chain.root().height + self.window).contains(&height)
            && (self.proposals.get_candidate(height).is_none() || proposal.parent == chain.tip())
        {
            self.proposals.set_candidate(proposal);
            self.extend_chain();
        }
    }

    /// Appends a proposal that this node has just signed. It is journaled even if the node does not
    /// vote for it at once, so that a restart cannot sign another for its slot.
    pub fn insert_own_proposal(&mut self, proposal: Arc<SignedProposal>) {
        let tip = proposal.tip();
        self.insert_proposal(proposal);
        self.journal.extend(
            self.proposals
                .mark_journaled(tip)
                .map(JournalRecord::Proposal),
        );
    }

    /// Takes the proposals from the journal, after the view and the root have been restored. Those below
    /// both the root and `logged_height` are obsolete.
    pub fn restore_proposals(
        &mut self,
        proposals: Vec<Arc<SignedProposal>>,
        logged_height: Height,
    ) {
        for proposal in proposals {
            self.proposals.insert(&proposal);
            self.proposals.mark_journaled(proposal.tip());
            if proposal.view == self.votes.view {
                self.proposals.set_candidate(proposal);
                self.extend_chain();
            }
        }
        self.prune_proposals(logged_height, logged_height);
        self.update_proposal_backlog();
    }

    fn extend_chain(&mut self) {
        let Some(chain) = &mut self.chain else { return };
        while let Some(proposal) = self
            .proposals
            .get_candidate(chain.tip().height + 1)
            .cloned()
            && (self.proposals.find(proposal.parent))
                .is_none_or(|parent| parent.rule_version <= proposal.rule_version)
            && chain.append(proposal.compute_link(), proposal.digest())
        {
            self.proposals.insert(&proposal);
        }
        if chain.contains(self.votes.prepare) {
            self.accepted_height = self.accepted_height.max(self.votes.prepare.height);
        }
        self.prepares.resolve_pending(chain);
        self.commits.resolve_pending(chain);
    }

    /// Roots the chain at a certified proposal, or at the era's base.
    pub(super) fn set_root(&mut self, root: Option<&Arc<SignedProposal>>) {
        let tip = root.map_or(self.get_era_base(), |proposal| proposal.tip());
        // T4: a branch that is left behind must not wait for a commit, which its primary can prevent.
        // A backup never needs the ancestors of its root, since they become no blocks.
        if !(self.chain.as_ref()).is_some_and(|chain| chain.contains(tip)) {
            self.proposals.retain_journaled(|proposal| {
                self.id.is_master()
                    || (proposal.view, proposal.height()) > (self.votes.view, tip.height)
            });
        }
        if let Some(proposal) = root {
            self.proposals.insert(proposal);
        }
        let chain = self.chain.get_or_insert_with(|| Chain::new(tip));
        let kept_height = if chain.contains(tip) {
            self.accepted_height
        } else {
            0
        };
        self.accepted_height = kept_height.max(tip.height);
        chain.advance_root(tip);
        self.extend_chain();
    }

    /// Returns the tip that the primary's next proposal extends, with its cut, unless the window is
    /// full or the chain lacks a proposal that this node has voted for.
    pub fn get_proposal_parent(&self) -> Option<(Tip, &Cut)> {
        let chain = self.chain.as_ref()?;
        let is_ready = chain.tip().height < self.get_depth_limit()
            && chain.permits_vote_after(self.votes.prepare)
            && self.is_memory_complete();
        Some((
            chain.tip(),
            self.get_cut(chain.tip().height).filter(|_| is_ready)?,
        ))
    }

    /// Votes for the accepted chain and for the lock, and returns whether a vote has changed.
    pub fn cast_votes(&mut self) -> bool {
        let Some(chain) = self.chain.as_ref().filter(|_| self.is_memory_complete()) else {
            return false;
        };
        let previous = self.votes;
        if chain.permits_vote_after(previous.prepare) {
            let voted_height = previous.prepare.height.max(chain.root().height);
            for tip in (voted_height + 1..=self.accepted_height).filter_map(|h| chain.get_tip(h)) {
                self.journal.extend(
                    self.proposals
                        .mark_journaled(tip)
                        .map(JournalRecord::Proposal),
                );
                self.votes.prepare = tip;
            }
        }
        if let Some(lock) = self
            .lock
            .as_ref()
            .filter(|lock| lock.proposal.view == previous.view)
        {
            self.votes.commit = lock.proposal.tip();
        }
        self.votes != previous
    }

    /// Returns a certificate of `phase` that the recorded votes form, if it is a new one. Only the
    /// vote vectors that satisfy `is_counted` take part.
    pub fn form_certificate(
        &self,
        phase: Phase,
        is_counted: impl Fn(&SignedVoteVector) -> bool,
    ) -> Option<Arc<ProposalCertificate>> {
        let chain = self.chain.as_ref()?;
        let is_counted = |vote: &Vote| is_counted(&vote.vote_vector);
        let tally = match phase {
            Phase::Prepare => &self.prepares,
            Phase::Commit => &self.commits,
        };
        let quorum = self.committee.quorum();
        // Most calls find no new quorum at all, and `is_counted` checks a key for each vote.
        if !tally.may_exceed_height(self.get_certified_height(phase), quorum) {
            return None;
        }
        let get_height = |vote: &Vote| if is_counted(vote) { vote.tip.height } else { 0 };
        let height = tally.find_height(chain, quorum, get_height)?;
        let proposal = self.proposals.find(chain.get_tip(height)?)?;
        // A proposal of an earlier view is certified only through a descendant in this view.
        if proposal.view != self.view() || !self.is_new_certificate(phase, proposal) {
            return None;
        }
        let (vote_vectors, links) = tally.collect_support(chain, height, quorum, is_counted);
        Some(Arc::new(ProposalCertificate {
            proposal: proposal.clone(),
            vote_vectors,
            links,
        }))
    }

    /// Returns the height that a new certificate of `phase` in the current view must exceed.
    fn get_certified_height(&self, phase: Phase) -> Height {
        match (phase, get_rank(self.lock())) {
            (Phase::Prepare, (view, height)) if view == self.view() => height,
            (Phase::Prepare, _) => 0,
            (Phase::Commit, _) => self.committed_height(),
        }
    }

    pub fn is_new_certificate(&self, phase: Phase, proposal: &SignedProposal) -> bool {
        let (view, height) = (proposal.view, proposal.height());
        match phase {
            Phase::Prepare => (view, height) > get_rank(self.lock()),
            Phase::Commit => height > self.committed_height(),
        }
    }

    /// Adopts a valid and new certificate whose view is no later than the current one.
    pub fn adopt_certificate(&mut self, phase: Phase, certificate: Arc<ProposalCertificate>) {
        let proposal = &certificate.proposal;
        if proposal.view == self.view() {
            let moves_root = self.chain.as_ref().is_none_or(|chain| {
                proposal.height() > chain.root().height
                    && (phase == Phase::Commit || !chain.contains(proposal.tip()))
            });
            if moves_root {
                self.set_root(Some(proposal));
            }
            self.accepted_height = self.accepted_height.max(proposal.height());
        }
        match phase {
            Phase::Prepare => {
                // Only the newest lock needs to reach the disk.
                self.journal
                    .retain(|record| !matches!(record, JournalRecord::Lock(_)));
                self.journal.push(JournalRecord::Lock(certificate.clone()));
                self.lock = Some(certificate);
            }
            Phase::Commit => {
                let view = proposal.view;
                let height = proposal.height();
                // No lock that extends the commit has a higher ancestor of an earlier view.
                if self.id.is_master() && get_rank(self.committed()).0 < view {
                    self.proposals.drop_abandoned(view, height);
                }
                self.committed = Some(certificate);
            }
        }
    }

    /// Drops the proposals below `height` that the chain does not need. Those that this node has
    /// voted for stay from `logged_height` on.
    pub fn prune_proposals(&mut self, height: Height, logged_height: Height) {
        let root_height = self
            .chain
            .as_ref()
            .map_or(height, |chain| chain.root().height);
        self.proposals.prune(height.min(root_height), logged_height);
    }
}
