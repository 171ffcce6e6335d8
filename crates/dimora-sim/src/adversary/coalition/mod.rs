//! Up to f nodes that follow one [`Strategy`]. They sign their own proposals, new-view messages and
//! certificates, hide their votes, and lie in the fields that carry no proof.
//!
//! A member shares no memory with the others, so it can be a process of its own. It holds every
//! member's key, and it learns how to vote from the vote vectors of the member that leads the master.
//! Its core keeps the lanes, the backups and the ledger going.

mod attacks;
mod branch;
mod filters;
mod forgery;
mod hidden_tip;
mod lane_filler;
mod lies;
mod member;
mod observer;
mod primary;
mod proposer;
mod roster;
mod strategy;
mod vote_vectors;

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{CutContext, Effect, Input};
use dimora_types::{Height, NodeId, PeerMessage, SignedRequest};

pub use self::attacks::Attack;
use self::member::Member;
pub use self::roster::CoalitionSpec;
pub use self::strategy::{
    Bases, HeldLanes, Lie, Ordering, Receivers, Step, Strategy, Tactic, Term, Voting,
};
use super::behavior::{Behavior, Context, Verdict};

pub(super) struct Coalition {
    spec: CoalitionSpec,
    /// The state of the running process, and its uptime at the last call. A lower one means a restart.
    member: Option<(Member, Duration)>,
}

impl Coalition {
    pub fn new(spec: CoalitionSpec) -> Self {
        Self { spec, member: None }
    }

    fn get_member(&mut self, context: &Context) -> &mut Member {
        let uptime = context.now.uptime;
        self.member.take_if(|(_, called_at)| uptime < *called_at);
        let build_member = || (Member::new(self.spec.clone(), context), uptime);
        let (member, called_at) = self.member.get_or_insert_with(build_member);
        *called_at = uptime;
        member
    }
}

impl Behavior for Coalition {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let is_passed = match &input {
            Input::Message { from, message } => {
                (self.get_member(context)).receive_message(*from, message, context)
            }
            _ => true,
        };
        is_passed.then_some(input)
    }

    fn filter_request(&mut self, _: &Arc<SignedRequest>, context: &mut Context) -> bool {
        let member = self.get_member(context);
        member.lane_filler.is_none() && !member.roster.has_tactic(Tactic::DropRequests)
    }

    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        self.get_member(context).filter_send(peer, message, context)
    }

    fn filter_effect(&mut self, effect: Effect, context: &mut Context) -> Option<Effect> {
        if let Effect::Execute(block) = &effect
            && let Some(filler) = &mut self.get_member(context).lane_filler
        {
            filler.record_delivery(block.proposal.cut.0[context.identity.node.index()].height);
        }
        Some(effect)
    }

    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [Height]) {
        let primary = self.member.as_ref().and_then(|it| it.0.primary.as_ref());
        let is_silenced = if context.instance.is_master() {
            primary.is_some_and(|it| it.proposer.view().master == context.view.master)
        } else {
            self.spec.strategy.tactics.contains(&Tactic::StallBackups)
        };
        if is_silenced {
            heights.fill(0);
        }
    }

    fn handle_tick(&mut self, context: &mut Context) {
        self.get_member(context).handle_tick(context);
    }
}
