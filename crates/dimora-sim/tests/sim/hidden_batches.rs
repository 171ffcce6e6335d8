//! What dates a batch under `overtake`: neither a hidden batch frames a correct primary (P4), nor do early
//! acks shield a hostile one.

use dimora_consensus::{CutContext, Event, Recipient};
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Verdict};
use dimora_sim::{Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{
    Batch, Digest, LaneHeight, LaneTip, MAX_BATCH_REQUEST_COUNT, NodeId, PeerMessage, Rule,
    SignedBatch, View,
};

use crate::support::*;

const FALSE_DIGEST: Digest = Digest([1; 32]);

/// Shows the ack of its own lane to `primary` alone, and withholds that lane from each of `targets` for
/// 2 s in turn. The target stores a batch only once the primary has proposed and proven it.
struct HideBatches {
    owner: NodeId,
    primary: NodeId,
    targets: [NodeId; 2],
    last_target: Option<NodeId>,
}

impl HideBatches {
    /// Uses up the lane's byte budget at `target` with unlinked batches, so that it refuses fetched ones.
    fn fill_budget(&mut self, target: NodeId, batch: &SignedBatch, context: &mut Context) {
        let Some(request) = batch.requests().first() else {
            return;
        };
        self.last_target = Some(target);
        for offset in 0..8 {
            let parent = LaneTip {
                height: batch.height() + offset,
                digest: FALSE_DIGEST,
            };
            let requests = vec![request.clone(); MAX_BATCH_REQUEST_COUNT];
            let unlinked = Batch::new(self.owner, parent, batch.timestamp(), requests);
            let message = PeerMessage::Batch(context.identity.sign(unlinked));
            context.send_message(Recipient::Node(target), message);
        }
    }
}

impl Behavior for HideBatches {
    fn limit_heights(&mut self, _: &CutContext<'_>, heights: &mut [LaneHeight]) {
        heights[self.owner.index()] = LaneHeight(0);
    }

    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        let target = self.targets[context.now.uptime.as_secs() as usize / 2 % self.targets.len()];
        match message {
            PeerMessage::Batch(batch) if peer == target => {
                if batch.lane() == self.owner && self.last_target != Some(target) {
                    self.fill_budget(target, batch, context);
                }
                Verdict::Drop
            }
            PeerMessage::FetchResponse(_) if peer == target => Verdict::Drop,
            PeerMessage::CutCertificate(_) => Verdict::Drop,
            PeerMessage::VoteVector(vote_vector) if peer != self.primary => {
                let mut content = vote_vector.content().clone();
                content.acks[self.owner.index()].stored.digest = FALSE_DIGEST;
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            _ => Verdict::Pass,
        }
    }
}

/// Starts the cooldown with a pause, and then adds 450 ms to each round trip of the next primary.
fn run_with_distant_primary(are_batches_hidden: bool) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1, 4);
    config.consensus.lane_budget_bytes = 256 << 10;
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(50.0));
    let [first, primary, third, owner] =
        [0, 1, 2, 3].map(|view| simulation.committee().get_master_primary(View(view)));
    let pause = simulation.start_fault(Fault::Pause { node: first });
    simulation.run_for(from_s(2))?;
    simulation.stop_fault(pause);
    simulation.run_for(from_s(1))?;
    delay_links(&mut simulation, primary, from_ms(225));
    simulation.start_fault(Fault::Hostile {
        node: owner,
        behavior: BehaviorSpec::Accuse,
    });
    if are_batches_hidden {
        let behavior = HideBatches {
            owner,
            primary,
            targets: [first, third],
            last_target: None,
        };
        add_behavior(&simulation, owner, behavior);
    }
    simulation.start_load(Load {
        injected_node: Some(owner),
        ..Load::new(200.0)
    });
    simulation.run_for(from_s(12))?;
    Ok(simulation)
}

#[test]
fn hidden_batches_do_not_make_a_distant_primary_overtake() -> TestResult {
    for are_batches_hidden in [false, true] {
        let simulation = run_with_distant_primary(are_batches_hidden)?;
        let has_overtaken = simulation.record().events.iter().any(|(_, _, event)| {
            matches!(event, Event::Complained { finding, .. } if finding.rule == Rule::Overtake)
        });
        assert_eq!(
            (list_rules(&simulation), has_overtaken),
            (vec![Some(Rule::Lag)], false),
            "are_batches_hidden: {are_batches_hidden}"
        );
    }
    Ok(())
}

/// As the master's primary, proposes nothing of this lane.
struct HoldLane(NodeId);

impl Behavior for HoldLane {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [LaneHeight]) {
        if context.instance.is_master() {
            heights[self.0.index()] = LaneHeight(0);
        }
    }
}

/// Acks this height in every lane.
struct AckHeight(LaneHeight);

impl Behavior for AckHeight {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        let PeerMessage::VoteVector(vote_vector) = message else {
            return Verdict::Pass;
        };
        let mut content = vote_vector.content().clone();
        for ack in &mut content.acks {
            ack.stored.height = self.0;
            ack.verified_height = self.0;
        }
        Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
    }
}

/// The false acks begin under a correct primary, where those of both hostile nodes count.
#[test]
fn early_acks_do_not_shield_a_primary_that_overtakes() -> TestResult {
    for height in [LaneHeight(0), LaneHeight(1_000_000)] {
        let mut simulation = Simulation::new(SimulationConfig::new(1, 7));
        simulation.check_progress(from_s(5))?;
        let [first, primary, owner, helper] =
            [0, 1, 3, 6].map(|view| simulation.committee().get_master_primary(View(view)));
        simulation.start_load(Load {
            injected_node: Some(owner),
            ..Load::new(100.0)
        });
        for node in [primary, helper] {
            simulation.mark_faulty(node);
            add_behavior(&simulation, node, AckHeight(height));
        }
        simulation.run_for(from_ms(500))?;
        simulation.resign_primary(first);
        simulation.run_for(from_s(1))?;
        add_behavior(&simulation, primary, HoldLane(owner));
        simulation.run_for(from_s(1))?;
        let expected = [Some(Rule::Handover), Some(Rule::Overtake)];
        assert_eq!(list_rules(&simulation), expected, "height: {height}");
    }
    Ok(())
}
