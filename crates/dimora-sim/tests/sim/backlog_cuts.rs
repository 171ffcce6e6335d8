//! I3: the first two cuts of a view cover its backlog, the oldest requests first.

use std::sync::Arc;

use dimora_sim::adversary::coalition::{Step, Strategy, Term};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Checks, Fault, Load, Simulation, SimulationConfig, Trial, Violation};
use dimora_types::{NodeId, PeerMessage, Rule, SignedProposal, View};

use crate::support::*;

fn start_busy_cluster() -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(200.0));
    simulation.run_for(from_ms(500))?;
    Ok(simulation)
}

/// Pauses the primary of view 0, and returns the number of requests in each block of view 1.
fn list_successor_block_sizes(simulation: &mut Simulation) -> Result<Vec<usize>, Violation> {
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    simulation.run_until(from_s(3), |it| it.get_view() > View(0))?;
    simulation.stop_fault(pause);
    simulation.run_for(from_s(2))?;
    let blocks = simulation.history().blocks();
    let successor_blocks = blocks.filter(|block| block.proposal.view.master == View(1));
    Ok(successor_blocks.map(|it| it.requests().count()).collect())
}

#[test]
fn oldest_requests_of_a_backlog_get_a_small_block() -> TestResult {
    let sizes = list_successor_block_sizes(&mut start_busy_cluster()?)?;
    assert!(sizes[0] > 0 && sizes[1] > 3 * sizes[0], "{sizes:?}");
    Ok(())
}

/// Gives the second master proposal the cut of the first.
struct RepeatFirstCut(Option<Arc<SignedProposal>>);

impl Behavior for RepeatFirstCut {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        let PeerMessage::Proposal(proposal) = message else {
            return Verdict::Pass;
        };
        if !proposal.instance.is_master() || proposal.signer() != context.identity.node {
            return Verdict::Pass;
        }
        let first = self.0.get_or_insert_with(|| proposal.clone());
        if proposal.parent != first.tip() {
            return Verdict::Pass;
        }
        let mut content = proposal.content().clone();
        content.cut = first.cut.clone();
        Verdict::Replace(PeerMessage::Proposal(context.identity.sign(content)))
    }
}

#[test]
fn second_cut_that_leaves_a_part_of_the_backlog_is_not_committed() -> TestResult {
    let mut simulation = start_busy_cluster()?;
    let successor = simulation.committee().get_master_primary(View(1));
    simulation.mark_faulty(successor);
    add_behavior(&simulation, successor, RepeatFirstCut(None));
    let sizes = list_successor_block_sizes(&mut simulation)?;
    assert!(sizes.len() <= 1, "{sizes:?}");
    assert_eq!(simulation.get_view(), View(2));
    Ok(())
}

#[test]
fn partial_first_cut_does_not_end_the_new_view_timeout() {
    let partial_term = Term {
        opening: vec![Step::PartialCut],
        ..Term::default()
    };
    let trial = Trial {
        seed: 1,
        node_count: 7,
        is_scaled: true,
        starts_in_cooldown: true,
        member_offsets: vec![0, 1],
        duration_s: 6,
        strategy: Strategy {
            tactics: Vec::new(),
            terms: vec![Term::default(), partial_term],
        },
    };
    let run = trial.run(Checks::All);
    assert!(run.result.is_ok(), "{:?}", run.result);
    let mut blocks = run.simulation.history().blocks();
    assert!(blocks.any(|block| block.proposal.view.master == View(2)));
    let replacements = run.simulation.record().replacements.iter();
    let rules: Vec<_> = replacements.skip(1).map(|it| it.rule).collect();
    assert_eq!(rules, [Some(Rule::Lag), Some(Rule::NoProgress)]);
}
