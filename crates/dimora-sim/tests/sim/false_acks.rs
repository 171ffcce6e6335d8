//! Acks with which a hostile node could frame a slow primary, or make a distant node look like a queue.

use dimora_consensus::CutContext;
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Verdict};
use dimora_sim::{Fault, LinkConditions, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{Ack, Digest, LaneHeight, NodeId, PeerMessage, Rule};

use crate::support::*;

const PRIMARY: NodeId = NodeId(0);
const HOSTILE_NODE: NodeId = NodeId(2);

/// Passes each ack, with the index of its lane, through the function. The node shows its true acks in
/// no certificate, and proposes nothing of its own lane.
struct AlterAcks(fn(usize, &mut Ack));

impl Behavior for AlterAcks {
    fn limit_heights(&mut self, _: &CutContext<'_>, heights: &mut [LaneHeight]) {
        heights[HOSTILE_NODE.index()] = LaneHeight(0);
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::VoteVector(vote_vector) if vote_vector.signer() == HOSTILE_NODE => {
                let mut content = vote_vector.content().clone();
                (content.acks.iter_mut().enumerate()).for_each(|(lane, ack)| self.0(lane, ack));
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            PeerMessage::CutCertificate(_) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

fn start_loaded_cluster(behavior: AlterAcks) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.mark_faulty(HOSTILE_NODE);
    add_behavior(&simulation, HOSTILE_NODE, behavior);
    simulation.start_load(Load {
        injected_node: Some(HOSTILE_NODE),
        ..Load::new(200.0)
    });
    simulation.run_for(from_s(1))?;
    Ok(simulation)
}

/// Returns the fault under which everything that `node` sends takes `delay_ms` longer.
fn build_send_delay(simulation: &Simulation, node: NodeId, delay_ms: u64) -> Fault {
    Fault::Link {
        sources: vec![node],
        targets: simulation.committee().nodes().collect(),
        conditions: LinkConditions {
            delay: from_ms(delay_ms),
            ..LinkConditions::default()
        },
    }
}

/// One lane's certificates need the primary's ack, and so arrive together with the proposals that name
/// them. P4: two correct primaries in a row are slow, and only the first is replaced.
#[test]
fn hidden_acks_of_one_lane_do_not_make_a_slow_primary_overtake() -> TestResult {
    let control = AlterAcks(|_, _| {});
    let attack = AlterAcks(|lane, ack| {
        if lane == HOSTILE_NODE.index() {
            *ack = Ack::default();
        }
    });
    for behavior in [control, attack] {
        let mut simulation = start_loaded_cluster(behavior)?;
        simulation.start_fault(Fault::Hostile {
            node: HOSTILE_NODE,
            behavior: BehaviorSpec::Accuse,
        });
        for _ in 0..2 {
            let primary = simulation.get_master_primary();
            let delay = simulation.start_fault(build_send_delay(&simulation, primary, 700));
            simulation.run_for(from_s(2))?;
            simulation.stop_fault(delay);
            simulation.run_for(from_s(2))?;
        }
        let replacements = simulation.record().replacements.iter();
        let rules: Vec<_> = replacements.map(|it| it.rule).collect();
        assert_eq!(rules, [Some(Rule::Lag)]);
    }
    Ok(())
}

/// In the control the hostile node acks nothing, so the certificates take equally long.
#[test]
fn acks_with_a_false_digest_do_not_turn_distance_into_a_queue() -> TestResult {
    let control = AlterAcks(|_, ack| *ack = Ack::default());
    let attack = AlterAcks(|_, ack| ack.stored.digest = Digest([1; 32]));
    for behavior in [control, attack] {
        let mut simulation = start_loaded_cluster(behavior)?;
        simulation.start_fault(build_send_delay(&simulation, NodeId(3), 400));
        simulation.run_for(from_s(2))?;
        let mut max_delay_ms = 0;
        for _ in 0..40 {
            simulation.run_for(from_ms(25))?;
            let status = simulation.get_status(PRIMARY).expect("the node runs");
            max_delay_ms = max_delay_ms.max(status.certification_delay_ms);
        }
        assert!(max_delay_ms < 50, "max_delay_ms: {max_delay_ms}");
    }
    Ok(())
}
