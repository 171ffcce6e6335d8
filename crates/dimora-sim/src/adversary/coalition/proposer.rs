//! The proposals and votes of a member in one master view that it leads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Recipient;
use dimora_types::{
    Cut, Height, InstanceView, NewView, NodeId, PeerMessage, SignedProposal, Timestamp, Tip,
};

use super::branch::Branch;
use super::forgery::NewViews;
use super::observer::Observer;
use super::roster::Roster;
use super::strategy::{Bases, HeldLanes, Ordering, Receivers, Voting};
use crate::adversary::behavior::Context;

/// What the moves of a primary act on.
pub struct Scope<'a> {
    pub roster: &'a Roster,
    pub observer: &'a mut Observer,
    pub context: &'a mut Context,
}

impl Scope<'_> {
    fn get_proposal_time(&self, ordering: Ordering) -> Timestamp {
        let wall_ms = self.context.now.wall.0;
        Timestamp(wall_ms.saturating_add_signed(ordering.time_offset_ms))
    }

    fn get_window_share(&self, percent: u64) -> Height {
        self.roster.spec.proposal_window * percent / 100
    }
}

pub struct Proposer {
    /// The chain that the members vote for.
    main: Branch,
    /// The chain of the nodes that have been split off.
    side: Option<Branch>,
    base_height: Height,
    /// What the next cut must cover, if it is the first of the view.
    required_heights: Option<Vec<Height>>,
    /// While a fork is due, the cut with which the side branch will start, once it is known.
    pending_fork: Option<Option<Cut>>,
    proposed_at: Duration,
    /// The tip that the members vote for, when they did so, and the tips above it.
    pub voted_tip: Tip,
    voted_at: Duration,
    unvoted_tips: VecDeque<Tip>,
}

fn send_new_view(new_view: NewView, nodes: &[NodeId], context: &mut Context) {
    let message = PeerMessage::NewView(context.identity.sign(new_view));
    for node in nodes {
        context.send_message(Recipient::Node(*node), message.clone());
    }
}

impl Proposer {
    fn new(main: Branch, base_height: Height, context: &Context) -> Self {
        Self {
            main,
            side: None,
            base_height,
            required_heights: None,
            pending_fork: None,
            proposed_at: Duration::ZERO,
            voted_tip: Tip::GENESIS,
            voted_at: context.now.uptime,
            unvoted_tips: VecDeque::new(),
        }
    }

    /// Continues the chain of the core, whose last proposal was `last`.
    pub fn continue_chain(last: &Arc<SignedProposal>, context: &Context) -> Self {
        Self {
            voted_tip: last.tip(),
            ..Self::new(Branch::new(last.view, Some(last), context), 0, context)
        }
    }

    pub fn start_view(new_views: NewViews, bases: Bases, scope: &mut Scope<'_>) -> Self {
        let (public, hidden) = (new_views.public, new_views.hidden);
        let context = &mut *scope.context;
        let build_branch = |new_view: &NewView, context: &Context| {
            let base = new_view.base.as_ref().map(|base| base.proposal.as_ref());
            Branch::new(new_view.view, base, context)
        };
        let is_split = bases == Bases::Split && public.base_tip() != hidden.base_tip();
        let victim = scope.roster.get_victim().filter(|_| is_split);
        let side = victim.map(|victim| {
            let mut side = build_branch(&hidden, context);
            side.receivers = vec![victim];
            send_new_view(hidden.clone(), &side.receivers, context);
            side
        });
        let new_view = if bases == Bases::Hidden {
            hidden
        } else {
            public
        };
        let mut main = build_branch(&new_view, context);
        main.receivers.retain(|node| Some(*node) != victim);
        let base_height = main.tip.height;
        send_new_view(new_view, &main.receivers, context);
        Self {
            side,
            required_heights: Some(new_views.required_heights),
            ..Self::new(main, base_height, context)
        }
    }

    pub fn view(&self) -> InstanceView {
        self.main.view
    }

    pub fn request_fork(&mut self) {
        if self.side.is_none() {
            self.pending_fork.get_or_insert(None);
        }
    }

    /// Returns the number of proposals that the receivers' windows have room for.
    fn count_free_heights(&self, scope: &Scope<'_>) -> Height {
        let root_height = self.base_height.max(scope.observer.get_committed_height());
        (root_height + scope.roster.spec.proposal_window).saturating_sub(self.main.tip.height)
    }

    /// Returns the next cut without the lanes that `is_held` selects, unless voters would refuse it.
    fn build_cut(&self, is_held: impl Fn(NodeId) -> bool, scope: &Scope<'_>) -> Option<Cut> {
        let mut cut = scope.observer.build_cut(&self.main.cut, scope.roster);
        let required_heights = self.required_heights.as_deref().unwrap_or_default();
        // A view change proves its heights, whose certificates may hold acks that this member has not seen.
        for (lane, (tip, height)) in cut.0.iter_mut().zip(required_heights).enumerate() {
            if tip.height < *height {
                *tip = scope.observer.find_ack(lane, *height).unwrap_or(*tip);
            }
        }
        for lane in scope.roster.committee.nodes().filter(|lane| is_held(*lane)) {
            let parent_tip = self.main.cut.0[lane.index()];
            if required_heights.get(lane.index()) <= Some(&parent_tip.height) {
                cut.0[lane.index()] = parent_tip;
            }
        }
        cut.covers(required_heights).then_some(cut)
    }

    fn extend_main(&mut self, cut: Cut, count: u64, ordering: Ordering, scope: &mut Scope<'_>) {
        let (roster, time) = (scope.roster, scope.get_proposal_time(ordering));
        let is_served = |node| roster.is_receiver(node, ordering.receivers);
        for proposal in (self.main).propose_cut(cut, time, count, is_served, scope.context) {
            scope.observer.record_proposal(&proposal);
            self.unvoted_tips.push_back(proposal.tip());
            self.required_heights = None;
        }
    }

    /// Returns false if the burst has to wait for a cut that voters would accept.
    pub fn send_burst(&mut self, window_percent: u64, scope: &mut Scope<'_>) -> bool {
        let Some(cut) = self.build_cut(|_| false, scope) else {
            return false;
        };
        let count = (scope.get_window_share(window_percent)).min(self.count_free_heights(scope));
        let ordering = Ordering {
            receivers: Receivers::Preparers,
            ..Ordering::default()
        };
        self.extend_main(cut, count, ordering, scope);
        true
    }

    /// Proposes each of `tips` in turn in the primary's own lane.
    pub fn propose_own_tips(&mut self, tips: [Tip; 2], scope: &mut Scope<'_>) {
        for tip in tips {
            let mut cut = self.main.cut.clone();
            cut.0[scope.context.identity.node.index()] = tip;
            self.extend_main(cut, 1, Ordering::default(), scope);
        }
    }

    /// Moves half of the correct nodes to a side branch, and returns its first cut. That needs a
    /// valid cut other than `cut`.
    fn start_fork(&mut self, cut: &Cut, roster: &Roster) -> Option<Cut> {
        let first_cut = self
            .pending_fork
            .as_mut()?
            .get_or_insert_with(|| cut.clone());
        let side_cut = (first_cut != cut).then(|| first_cut.clone())?;
        let mut side = self.main.clone();
        side.receivers = roster.correct_nodes[..roster.correct_nodes.len() / 2].to_vec();
        (self.main.receivers).retain(|node| !side.receivers.contains(node));
        (self.side, self.pending_fork) = (Some(side), None);
        Some(side_cut)
    }

    /// Proposes on every branch, if a cut is due. `hidden_lane` stays where it is.
    pub fn propose_cuts(
        &mut self,
        ordering: Ordering,
        hidden_lane: Option<NodeId>,
        scope: &mut Scope<'_>,
    ) {
        let (roster, uptime) = (scope.roster, scope.context.now.uptime);
        let is_held = |lane| match ordering.held {
            _ if Some(lane) == hidden_lane => true,
            HeldLanes::None => false,
            HeldLanes::One => roster.correct_nodes.last() == Some(&lane),
            HeldLanes::All => true,
        };
        let padding_count = scope.get_window_share(ordering.padding_percent);
        let count = (1 + padding_count).min(self.count_free_heights(scope));
        let is_first = self.required_heights.is_some();
        let is_due =
            is_first || uptime >= self.proposed_at + Duration::from_millis(ordering.interval_ms);
        let Some(cut) = self.build_cut(is_held, scope) else {
            return;
        };
        if !is_due || count == 0 || (cut == self.main.cut && padding_count == 0 && !is_first) {
            return;
        }
        let fork_cut = self.start_fork(&cut, roster);
        if self.pending_fork.is_some() {
            return;
        }
        self.proposed_at = uptime;
        if let Some(side) = &mut self.side {
            let side_cut = fork_cut.unwrap_or_else(|| scope.observer.build_cut(&side.cut, roster));
            let time = scope.get_proposal_time(ordering);
            side.propose_cut(side_cut, time, count, |_| true, scope.context);
        }
        self.extend_main(cut, count, ordering, scope);
    }

    pub fn advance_votes(&mut self, voting: Voting, uptime: Duration) {
        let count = match voting {
            Voting::Immediate => self.unvoted_tips.len(),
            Voting::Paced { interval_ms } => {
                let is_due = uptime >= self.voted_at + Duration::from_millis(interval_ms);
                self.unvoted_tips.len().min(is_due.into())
            }
            Voting::Never => 0,
        };
        if let Some(tip) = self.unvoted_tips.drain(..count).next_back() {
            (self.voted_tip, self.voted_at) = (tip, uptime);
        }
    }
}
