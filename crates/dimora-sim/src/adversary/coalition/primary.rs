//! Runs the steps of a [`Term`] while a member is the master's primary.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Recipient;
use dimora_types::{Evidence, InstanceView, NodeId, PeerMessage, Proof, Resignation, Votes};

use super::hidden_tip::HiddenTip;
use super::proposer::{Proposer, Scope};
use super::roster::Roster;
use super::strategy::{Ordering, Step, Term};
use crate::adversary::behavior::Context;

/// How long a step waits for the correct nodes to do their part.
const STEP_TIMEOUT: Duration = Duration::from_millis(400);

/// The members vote for a rotation this far ahead, so one correct vote for any nearer one makes f+1.
const ROTATION_EXCESS: u32 = 1000;

pub struct Primary {
    term: Term,
    pub proposer: Proposer,
    step_index: usize,
    step_started_at: Duration,
    /// The one node that is asked for the next rotation, so that only it uses up its grant.
    renewal_target: Option<NodeId>,
    is_renewal_refused: bool,
    has_resigned: bool,
    pub hidden_tip: Option<HiddenTip>,
}

impl Primary {
    pub fn new(term: Term, proposer: Proposer, uptime: Duration) -> Self {
        Self {
            term,
            proposer,
            step_index: 0,
            step_started_at: uptime,
            renewal_target: None,
            is_renewal_refused: false,
            has_resigned: false,
            hidden_tip: None,
        }
    }

    /// Continues the term in a later rotation of its view.
    pub fn enter_rotation(&mut self, proposer: Proposer, uptime: Duration) {
        self.proposer = proposer;
        if self.renewal_target.take().is_some() {
            self.finish_step(uptime);
        }
    }

    /// Returns the master votes that the primary shows to `peer`. The other members copy theirs.
    pub fn get_votes(&self, peer: NodeId) -> Votes {
        let (view, tip) = (self.proposer.view(), self.proposer.voted_tip);
        let voted_view = if self.has_resigned {
            view.master.next().into()
        } else if self.renewal_target == Some(peer) {
            view.next_rotation()
        } else if self.term.has_renewal() {
            InstanceView {
                rotation: view.rotation.saturating_add(ROTATION_EXCESS),
                ..view
            }
        } else {
            view
        };
        Votes {
            view,
            voted_view,
            prepare: tip,
            commit: tip,
        }
    }

    fn finish_step(&mut self, uptime: Duration) {
        (self.step_index, self.step_started_at) = (self.step_index + 1, uptime);
    }

    /// Runs each step at most once, because a cycle may consist of steps that take no time.
    pub fn run_steps(&mut self, scope: &mut Scope<'_>) {
        for _ in 0..self.term.opening.len() + self.term.cycle.len() {
            let step = self.term.get_step(self.step_index);
            match step.filter(|_| !self.has_resigned) {
                Some(step) if self.run_step(step, scope) => {
                    self.finish_step(scope.context.now.uptime);
                }
                _ => return,
            }
        }
    }

    /// Returns true if `step` has finished.
    fn run_step(&mut self, step: Step, scope: &mut Scope<'_>) -> bool {
        let elapsed = (scope.context.now.uptime).saturating_sub(self.step_started_at);
        match step {
            Step::Order(ordering) => {
                self.order_batches(ordering, scope);
                return elapsed >= Duration::from_millis(ordering.duration_ms);
            }
            Step::Wait { duration_ms } => return elapsed >= Duration::from_millis(duration_ms),
            Step::Burst { window_percent } => {
                return self.proposer.send_burst(window_percent, scope) || elapsed >= STEP_TIMEOUT;
            }
            Step::Renew
                if scope
                    .roster
                    .is_led_by_member(self.proposer.view().master.next()) =>
            {
                self.resign(scope.context)
            }
            Step::Renew => return self.request_renewal(elapsed, scope.roster),
            Step::Fork => self.proposer.request_fork(),
            Step::HideTip => self.hide_tip(scope),
            Step::Resign => self.resign(scope.context),
        }
        true
    }

    fn order_batches(&mut self, ordering: Ordering, scope: &mut Scope<'_>) {
        let mut hidden_lane = None;
        if let Some(hidden_tip) = self.hidden_tip.as_mut().filter(|it| !it.is_proposed) {
            match hidden_tip.poll_tips(scope.observer, scope.roster, scope.context) {
                Some(tips) => self.proposer.propose_own_tips(tips, scope),
                None => hidden_lane = Some(scope.context.identity.node),
            }
        }
        self.proposer.propose_cuts(ordering, hidden_lane, scope);
        (self.proposer).advance_votes(ordering.voting, scope.context.now.uptime);
    }

    fn hide_tip(&mut self, scope: &mut Scope<'_>) {
        if let Some(previous) = &self.hidden_tip {
            if !previous.is_proposed {
                return;
            }
            scope.observer.record_own_lane_tip(previous.origin);
        }
        let parent = scope.observer.own_lane_tip;
        self.hidden_tip = HiddenTip::send_batch(parent, scope.roster, scope.context);
    }

    /// Returns true if the nodes have refused. If they agree, [`Self::enter_rotation`] ends the step.
    fn request_renewal(&mut self, elapsed: Duration, roster: &Roster) -> bool {
        let view = self.proposer.view();
        self.is_renewal_refused |= elapsed >= STEP_TIMEOUT;
        let mut targets = roster.correct_nodes.iter().rev().copied();
        self.renewal_target =
            (targets.nth(view.rotation as usize)).filter(|_| !self.is_renewal_refused);

        self.renewal_target.is_none()
    }

    fn resign(&mut self, context: &mut Context) {
        self.has_resigned = true;
        let view = self.proposer.view().master;
        let proof = Proof::Handover(context.identity.sign(Resignation { view }));
        let message = PeerMessage::Evidence(Arc::new(Evidence { view, proof }));
        context.send_message(Recipient::All, message);
    }
}
