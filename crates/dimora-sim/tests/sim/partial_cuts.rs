//! W7: a successor starts one node's chain with the certificate of a partial first cut, so that this node
//! lacks the backlog of the new-view message. The others refuse the second cut, which omits the backlog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{CutContext, Input, Recipient};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, Fault, LinkConditions, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{
    InstanceId, LaneHeight, NodeId, PeerMessage, ProposalCertificate, SignedProposal,
    SignedVoteVector, View,
};

use crate::support::*;

/// Leaves a backlog in view 0, and is correct otherwise.
struct StallMaster;

impl Behavior for StallMaster {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [LaneHeight]) {
        if context.instance.is_master() && context.view.master == View(0) {
            heights.fill(LaneHeight(0));
        }
    }
}

/// Proposes two cuts that add nothing, and then every certified batch.
struct HoldBacklog {
    /// Gets the certificate of the first cut instead of the new-view message.
    target: Option<NodeId>,
    first_proposal: Option<Arc<SignedProposal>>,
    prepares: BTreeMap<NodeId, Arc<SignedVoteVector>>,
}

impl HoldBacklog {
    fn record_vote_vector(&mut self, vote_vector: &Arc<SignedVoteVector>, context: &mut Context) {
        if let (Some(target), Some(proposal)) = (self.target, &self.first_proposal)
            && vote_vector.votes[InstanceId::MASTER.index()].prepare == proposal.tip()
            && (self
                .prepares
                .insert(vote_vector.signer(), vote_vector.clone()))
            .is_none()
            && self.prepares.len() == context.identity.committee.quorum()
        {
            let certificate = Arc::new(ProposalCertificate {
                proposal: proposal.clone(),
                vote_vectors: self.prepares.values().cloned().collect(),
                links: Vec::new(),
            });
            let message = PeerMessage::PrepareCertificate(certificate);
            context.send_message(Recipient::Node(target), message);
        }
    }
}

impl Behavior for HoldBacklog {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [LaneHeight]) {
        if context.instance.is_master() && context.required_heights.is_some() {
            heights.fill(LaneHeight(0));
        }
    }

    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        if let Input::Message { message, .. } = &input
            && let PeerMessage::VoteVector(vote_vector) = message
        {
            self.record_vote_vector(vote_vector, context);
        }
        Some(input)
    }

    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        match message {
            PeerMessage::Proposal(proposal)
                if proposal.instance.is_master() && proposal.signer() == context.identity.node =>
            {
                self.first_proposal.get_or_insert_with(|| proposal.clone());
            }
            PeerMessage::VoteVector(vote_vector) => self.record_vote_vector(vote_vector, context),
            PeerMessage::NewView(_) if Some(peer) == self.target => return Verdict::Drop,
            PeerMessage::Complaint { .. } | PeerMessage::Evidence(_) if context.view == View(1) => {
                return Verdict::Drop;
            }
            _ => {}
        }
        Verdict::Pass
    }
}

/// Returns how long view 1 lasts. The other correct nodes' messages reach the target 100 ms later.
fn measure_view_duration(is_attacked: bool, is_restarted: bool) -> Result<Duration, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(200.0));
    let [first, successor, third, target] =
        [0, 1, 2, 3].map(|view| simulation.committee().get_master_primary(View(view)));
    simulation.mark_faulty(successor);
    let behavior = HoldBacklog {
        target: is_attacked.then_some(target),
        first_proposal: None,
        prepares: BTreeMap::new(),
    };
    add_behavior(&simulation, successor, behavior);
    simulation.start_fault(Fault::Link {
        sources: vec![first, third],
        targets: vec![target],
        conditions: LinkConditions {
            delay: from_ms(100),
            ..LinkConditions::default()
        },
    });
    simulation.run_for(from_ms(500))?;
    add_behavior(&simulation, first, StallMaster);
    assert!(simulation.run_until(from_s(3), |it| it.get_view() == View(1))?);
    let entered_at = simulation.now();
    if is_restarted {
        simulation.run_for(from_ms(150))?;
        simulation.restart_node(target, CrashKind::Kill, Duration::ZERO);
    }
    simulation.run_until(from_s(20), |it| it.get_view() > View(1))?;
    Ok(simulation.now() - entered_at)
}

#[test]
fn node_without_the_new_view_message_does_not_veto_the_new_view_timeout() -> TestResult {
    let durations = [
        measure_view_duration(false, false)?,
        measure_view_duration(true, false)?,
    ];
    assert!(durations.iter().all(|it| *it < from_s(1)), "{durations:?}");
    Ok(())
}

#[test]
fn node_that_restarts_between_the_two_cuts_does_not_veto_the_new_view_timeout() -> TestResult {
    let durations = [
        measure_view_duration(false, true)?,
        measure_view_duration(true, true)?,
    ];
    assert!(durations.iter().all(|it| *it < from_s(1)), "{durations:?}");
    Ok(())
}
