//! The view change of an instance.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Height, InstanceView, NewView, ProposalCertificate, Rank, Signed, ViewCertificate, ViewChange,
    Votes, get_rank,
};

use super::Instance;
use crate::journal::JournalRecord;
use crate::tally::Tally;

impl Instance {
    pub fn view_certificate(&self) -> Option<&Arc<ViewCertificate>> {
        self.view_certificate.as_ref()
    }

    pub fn new_view(&self) -> Option<&Arc<Signed<NewView>>> {
        self.new_view.as_ref()
    }

    pub fn is_awaiting_new_view(&self) -> bool {
        self.chain.is_none()
    }

    /// Votes to enter `view`, and returns whether the vote is new. The node keeps working in its
    /// current view until 2f+1 nodes have voted (R2). The master has no rotations, so a vote for
    /// one goes to the first view above it.
    pub fn vote_for_view(&mut self, mut view: InstanceView) -> bool {
        if self.id.is_master() && view.rotation > 0 {
            view = view.master.next().into();
        }
        let is_new = view > self.votes.voted_view;
        self.votes.voted_view = self.votes.voted_view.max(view);
        is_new
    }

    /// Leaves the current view for a later one. The lock stays.
    pub fn enter_view(&mut self, view: InstanceView, uptime: Duration) {
        let voted_view = self.votes.voted_view.max(view);
        self.votes = Votes {
            view,
            voted_view,
            ..Votes::default()
        };
        self.chain = None;
        self.accepted_height = 0;
        // Otherwise each primary in a row would get a burst of its own.
        self.rate_limit.drain_tokens(Height::MAX, uptime);
        self.prepares = Tally::new(self.committee.node_count());
        self.commits = Tally::new(self.committee.node_count());
        self.view_certificate = None;
        self.new_view = None;
        self.offered_base = None;
        self.proposals.clear_candidates();
        self.update_proposal_backlog();
        self.view_changes
            .retain(|_, view_change| view_change.view >= view);
    }

    /// Keeps the proof of the current view, for peers that have missed the votes.
    pub fn set_view_certificate(&mut self, certificate: Arc<ViewCertificate>) {
        if certificate.view == self.view() {
            self.journal
                .push(JournalRecord::ViewCertificate(certificate.clone()));
            self.view_certificate = Some(certificate);
        }
    }

    pub fn build_view_change(&self, certified_heights: Vec<Height>) -> ViewChange {
        let lock_rank = get_rank(self.lock());
        ViewChange {
            instance: self.id,
            view: self.view(),
            lock_rank,
            certified_heights,
        }
    }

    /// Keeps one view change per signer: a proven one of the current view, or else the newest. A
    /// hostile signer thus cannot withdraw one that another node has relayed.
    pub fn record_view_change(
        &mut self,
        view_change: Arc<Signed<ViewChange>>,
        certified_heights: &[Height],
    ) {
        let base_rank = get_rank(self.lock()).max(get_rank(self.offered_base.as_ref()));
        let get_priority = |view_change: &ViewChange| {
            let is_usable = self.is_awaiting_new_view()
                && self.is_proven(view_change, base_rank, certified_heights);
            (is_usable, view_change.view)
        };
        let previous = self.view_changes.get(&view_change.signer());
        if previous.is_none_or(|previous| get_priority(previous) <= get_priority(&view_change)) {
            self.view_changes.insert(view_change.signer(), view_change);
        }
    }

    fn is_proven(
        &self,
        view_change: &ViewChange,
        base_rank: Rank,
        certified_heights: &[Height],
    ) -> bool {
        let mut heights = view_change.certified_heights.iter().zip(certified_heights);
        view_change.view == self.view()
            && view_change.lock_rank <= base_rank
            && heights.all(|(claimed, certified)| claimed <= certified)
    }

    /// Returns the new-view message, once 2f+1 view changes claim no more than this node has seen
    /// proven. A false claim thus excludes only the node that makes it.
    pub fn build_new_view(&self, certified_heights: &[Height]) -> Option<NewView> {
        let offered = self.offered_base.as_ref();
        (self.build_new_view_on(self.lock(), certified_heights))
            .or_else(|| self.build_new_view_on(Some(offered?), certified_heights))
    }

    fn build_new_view_on(
        &self,
        base: Option<&Arc<ProposalCertificate>>,
        certified_heights: &[Height],
    ) -> Option<NewView> {
        let view_changes: Vec<_> = self
            .view_changes
            .values()
            .filter(|view_change| self.is_proven(view_change, get_rank(base), certified_heights))
            .cloned()
            .collect();
        (view_changes.len() >= self.committee.quorum()).then(|| NewView {
            instance: self.id,
            view: self.view(),
            view_changes,
            base: base.cloned(),
        })
    }

    /// Starts the chain of the current view from an authentic new-view message.
    pub fn adopt_new_view(&mut self, new_view: Arc<Signed<NewView>>) {
        if new_view.view == self.view() && self.is_awaiting_new_view() {
            self.set_root(new_view.base.as_ref().map(|base| &base.proposal));
            self.charged_height = self.accepted_height;
            self.journal.push(JournalRecord::NewView(new_view.clone()));
            self.new_view = Some(new_view);
        }
    }
}
