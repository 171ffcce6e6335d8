//! A primary ends a stall just in time for all correct nodes but one, whose vote the commit needs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Input, Recipient};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Load, Simulation, SimulationConfig, Violation};
use dimora_types::{
    Fetch, InstanceId, InstanceProgress, NodeId, PeerMessage, Progress, Proposal, SignedProposal,
    View, Votes,
};

use crate::support::*;

/// The first four sources of `STARVED_NODE`. The first and the last lead views 0 and 1.
const HOSTILE_NODES: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(4)];
const STARVED_NODE: NodeId = NodeId(3);
const STALL_START: Duration = from_s(3);
const STALL_END: Duration = from_ms(6400);
const EMPTY_PROPOSAL_COUNT: usize = 30;
/// A fetch stays pending while the node advances at this interval.
const TRICKLE_INTERVAL: Duration = from_ms(50);

/// Stalls view 0, which starts the cooldown, and view 1 from `STALL_START` to `STALL_END`.
#[derive(Default)]
struct ProposeLate {
    is_answering: bool,
    /// The last of the core's proposals that was sent, and the last that was withheld.
    parent: Option<Arc<SignedProposal>>,
    withheld: Option<Arc<SignedProposal>>,
    /// The proposals that `STARVED_NODE` has not been sent, and when it gets the next.
    unsent: VecDeque<Arc<SignedProposal>>,
    trickle_at: Duration,
}

impl Behavior for ProposeLate {
    /// Without one node's votes, the core's certificates follow those of `STARVED_NODE`.
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let is_ignored = matches!(
            &input,
            Input::Message {
                from: NodeId(12),
                message: PeerMessage::VoteVector(_)
            }
        );
        (!is_ignored || context.now.uptime < STALL_END).then_some(input)
    }

    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        let is_stalling = context.now.uptime >= STALL_START;
        match message {
            PeerMessage::Proposal(proposal)
                if proposal.instance.is_master() && proposal.signer() == context.identity.node =>
            {
                if context.view == View(0) {
                    return Verdict::Drop;
                }
                if is_stalling {
                    self.withheld = Some(proposal.clone());
                    return Verdict::Drop;
                }
                self.parent = Some(proposal.clone());
                Verdict::Pass
            }
            PeerMessage::Proposal(_) | PeerMessage::Block { .. }
                if is_stalling && peer == STARVED_NODE && !self.is_answering =>
            {
                Verdict::Drop
            }
            PeerMessage::VoteVector(vote_vector) if is_stalling => {
                let mut content = vote_vector.content().clone();
                content.votes[InstanceId::MASTER.index()] = Votes::default();
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            PeerMessage::Progress(progress) => {
                let mut progress = Progress::clone(progress);
                // An earlier claim would move this node to the end of the order of sources.
                let master = &mut progress.instances[InstanceId::MASTER.index()];
                *master = InstanceProgress::default();
                if context.now.uptime >= STALL_END {
                    (master.view, master.proposed_height) = (View(1).into(), Some(1000));
                    (master.prepared_height, master.committed_height) = (1000, 1000);
                }
                Verdict::Replace(PeerMessage::Progress(Arc::new(progress)))
            }
            PeerMessage::Complaint { .. } | PeerMessage::Evidence(_) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let uptime = context.now.uptime;
        if uptime >= STALL_END
            && let Some((mut parent, last)) = self.parent.take().zip(self.withheld.take())
        {
            let empty_cuts = std::iter::repeat_n(parent.cut.clone(), EMPTY_PROPOSAL_COUNT);
            for cut in empty_cuts.chain([last.cut.clone()]) {
                parent = context.identity.sign(Proposal {
                    parent: parent.tip(),
                    cut,
                    ..Proposal::clone(&last)
                });
                for node in (0..13).map(NodeId).filter(|node| *node != STARVED_NODE) {
                    let message = PeerMessage::Proposal(parent.clone());
                    context.send_message(Recipient::Node(node), message);
                }
                self.unsent.push_back(parent.clone());
            }
        }
        // The answer's certificates count as an advance of the fetches for them.
        if uptime >= STALL_END && context.identity.node == NodeId(1) {
            let progress = InstanceProgress {
                view: View(1).into(),
                proposed_height: Some(0),
                ..InstanceProgress::default()
            };
            let instance = InstanceId::MASTER;
            context.inject_input(Input::Message {
                from: STARVED_NODE,
                message: PeerMessage::Fetch(Fetch::Instance { instance, progress }),
            });
        }
        if let Some(proposal) = self.unsent.pop_front_if(|_| uptime >= self.trickle_at) {
            self.trickle_at = uptime + TRICKLE_INTERVAL;
            let message = PeerMessage::Proposal(proposal);
            context.send_message(Recipient::Node(STARVED_NODE), message);
        }
    }
}

/// Returns how long a request waits that is sent at the start of the stall.
fn measure_wait(is_answering: bool) -> Result<Duration, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 13));
    for node in HOSTILE_NODES {
        simulation.mark_faulty(node);
        let behavior = ProposeLate {
            is_answering,
            ..ProposeLate::default()
        };
        add_behavior(&simulation, node, behavior);
    }
    simulation.run_for(from_ms(500))?;
    simulation.submit_probe(NodeId(7));
    simulation.run_for(STALL_START - simulation.now())?;
    let (request, sent_at) = (simulation.submit_probe(NodeId(7)), simulation.now());
    simulation.start_load(Load::new(10.0));
    assert!(simulation.run_until(from_s(10), |s| !s.is_pending(&request))?);
    assert_eq!(simulation.get_view(), View(1));
    Ok(simulation.now() - sent_at)
}

#[test]
fn false_sources_do_not_prolong_a_stall_that_one_node_has_not_seen_end() -> TestResult {
    let waits = [measure_wait(true)?, measure_wait(false)?];
    assert!(waits.iter().all(|wait| *wait < from_ms(4200)), "{waits:?}");
    Ok(())
}
