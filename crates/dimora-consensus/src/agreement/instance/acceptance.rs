//! Decides how far the chain is accepted. A node votes for, and its watchdog counts, only that part.
//!
//! Two limits keep a primary from outrunning a correct node (W8). The depth above the last commit is
//! one window, or one proposal above the view's base. The rate is 1.5 times that of a correct
//! primary, with a burst of half a window. A view's opening (`opening.rs`) takes one token.
//!
//! A node keeps what it has voted for in every view since the last commit. Once that is four windows,
//! it accepts only one proposal per view until the view commits (T4).

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Cut, Height, NodeId, RuleVersion, SignedProposal, Timestamp, Tip};

use super::Instance;
use crate::budget::Budget;
use crate::config::Config;
use crate::lanes::Lane;
use crate::tally::Vote;

/// A token bucket with one token per height.
#[derive(Debug)]
pub struct RateLimit {
    budget: Budget,
    cost: Duration,
    burst: Duration,
}

impl RateLimit {
    pub fn new(config: &Config) -> Self {
        let cost = config.proposal_interval * 2 / 3;
        Self {
            budget: Budget::default(),
            cost,
            burst: cost * config.proposal_window.div_ceil(2) as u32,
        }
    }

    fn try_take_token(&mut self, uptime: Duration) -> bool {
        self.budget.try_charge_cost(self.cost, self.burst, uptime)
    }

    /// Takes up to `count` tokens, and incurs no debt for the rest.
    pub(super) fn drain_tokens(&mut self, count: Height, uptime: Duration) {
        for _ in 0..count {
            if !self.try_take_token(uptime) {
                break;
            }
        }
    }
}

const MAX_UNCOMMITTED_WINDOW_COUNT: usize = 4;

impl Instance {
    pub(super) fn update_proposal_backlog(&mut self) {
        let journaled = self.proposals.get_journaled();
        let uncommitted = journaled.filter(|it| it.height() > self.committed_height());
        self.has_proposal_backlog = self.id.is_master()
            && uncommitted.count() >= MAX_UNCOMMITTED_WINDOW_COUNT * self.window as usize;
    }

    /// Returns the greatest height that this node accepts or proposes. A view's base can be a window
    /// above the last commit, and is committed only through a descendant in the new view.
    pub(super) fn get_depth_limit(&self) -> Height {
        let base_height = self.get_base_height().unwrap_or(0);
        let has_commit = (self.committed()).is_some_and(|it| it.proposal.view == self.view());
        if !has_commit && self.has_proposal_backlog {
            return (self.chain.as_ref()).map_or(0, |chain| chain.root().height + 1);
        }
        (self.committed_height() + self.window).max(base_height + 1)
    }

    /// Returns the height that f+1 nodes have prepared. One of them is correct, and has validated it.
    pub fn find_vouched_height(&self) -> Height {
        let voter_count = self.committee.weak_quorum();
        (self.chain.as_ref())
            .and_then(|chain| (self.prepares).find_height(chain, voter_count, |it| it.tip.height))
            .unwrap_or(0)
    }

    /// Returns the cut that 2f nodes other than `absent_node` have prepared. Either that node is correct,
    /// or f+1 of them are and vouch for the cut, so its commit does not depend on the primary.
    pub fn find_cut_awaiting(&self, absent_node: NodeId) -> Option<&Cut> {
        let chain = self.chain.as_ref()?;
        let get_height =
            |vote: &Vote| vote.tip.height * u64::from(vote.vote_vector.signer() != absent_node);
        let height = (self.prepares).find_height(chain, self.committee.quorum() - 1, get_height);
        self.get_cut(height?.max(chain.root().height))
    }

    /// Extends the accepted part of the chain over the proposals that are valid and within the limits.
    pub fn accept_proposals(
        &mut self,
        lanes: &[Lane],
        admits_time: impl Fn(Tip, Timestamp) -> bool,
        uptime: Duration,
    ) {
        // A certificate or this node's own earlier vote has passed these heights without a token.
        let passed_count = self.accepted_height.saturating_sub(self.charged_height);
        self.rate_limit.drain_tokens(passed_count, uptime);
        if let Some(chain) = &self.chain
            && self.accepted_height < chain.tip().height
        {
            let vouched_height = self.find_vouched_height();
            let last_height = chain.tip().height.min(self.get_depth_limit());
            while self.accepted_height < last_height
                && let Some(height) = (self.find_valid_height(lanes, &admits_time))
                    .or((self.accepted_height < vouched_height).then(|| self.accepted_height + 1))
                && self.rate_limit.try_take_token(uptime)
            {
                self.accepted_height = height.min(last_height);
            }
        }
        self.charged_height = self.accepted_height;
    }

    /// Returns the height of the next proposal if it is valid. The opening counts as one proposal.
    fn find_valid_height(
        &self,
        lanes: &[Lane],
        admits_time: impl Fn(Tip, Timestamp) -> bool,
    ) -> Option<Height> {
        let proposals = self.list_next_proposals(self.accepted_height)?;
        let is_valid = (proposals.iter()).all(|it| self.is_proposal_valid(it, lanes, &admits_time));
        is_valid.then_some(proposals.last()?.height())
    }

    /// A master proposal of an earlier rule version is accepted only on f+1 prepares. So is
    /// a new tip at the height of a block, since a block's replies are no reason to sign.
    fn is_proposal_valid(
        &self,
        proposal: &SignedProposal,
        lanes: &[Lane],
        admits_time: impl Fn(Tip, Timestamp) -> bool,
    ) -> bool {
        let Some(parent) = self.get_cut(proposal.parent.height) else {
            return false;
        };
        let mut tips = proposal.cut.0.iter().zip(&parent.0).zip(lanes);
        let adds_attested_tip =
            tips.any(|((tip, old), lane)| tip != old && !lane.is_above_blocks(*tip));
        proposal.cut.extends(parent)
            && list_unproven_tips(parent, &proposal.cut, lanes)
                .next()
                .is_none()
            && (!self.id.is_master()
                || (!adds_attested_tip
                    && proposal.rule_version == RuleVersion::CURRENT
                    && (proposal.time).is_some_and(|time| admits_time(proposal.tip(), time))))
    }

    pub fn accepted_height(&self) -> Height {
        self.accepted_height
    }

    /// Returns the highest proposal of the chain that this node can vote for.
    pub fn get_accepted_tip(&self) -> Option<Tip> {
        self.chain.as_ref()?.get_tip(self.accepted_height)
    }

    pub fn get_accepted(&self) -> Option<&Arc<SignedProposal>> {
        self.get_proposal(self.accepted_height)
    }

    pub fn has_unaccepted_proposal(&self) -> bool {
        (self.chain.as_ref()).is_some_and(|chain| chain.tip().height > self.accepted_height)
    }

    /// Returns the tips that the chain adds above `height` and up to `last_height` and that this node
    /// cannot prove, in the order of their proposals.
    pub fn list_unproven_tips(
        &self,
        height: Height,
        last_height: Height,
        lanes: &[Lane],
    ) -> impl Iterator<Item = (NodeId, Tip)> {
        let proposals = self.get_proposals_above(height);
        (proposals.take_while(move |it| it.height() <= last_height)).flat_map(|proposal| {
            let parent = self.proposals.get_cut(proposal.parent).into_iter();
            parent.flat_map(|parent| list_unproven_tips(parent, &proposal.cut, lanes))
        })
    }
}

fn list_unproven_tips(
    parent: &Cut,
    cut: &Cut,
    lanes: &[Lane],
) -> impl Iterator<Item = (NodeId, Tip)> {
    let tips = (0..).map(NodeId).zip(cut.0.iter().copied());
    tips.filter(|(lane, tip)| {
        *tip != parent.0[lane.index()] && !lanes[lane.index()].can_prove(*tip)
    })
}
