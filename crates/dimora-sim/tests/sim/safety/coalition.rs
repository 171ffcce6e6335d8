//! The named attacks of the coalition, under the checks at every tick.

use dimora_sim::adversary::coalition::Attack;
use dimora_sim::{Checks, Fault, Harm, Property, Search, Trial, TrialRun};
use dimora_types::{NodeId, Rule};

use crate::support::{TestResult, build_small_config, from_ms, from_s, start_cluster};

/// Runs `attack` with `primary_count` members in a row, and requires that no check fails.
fn run_attack(attack: Attack, node_count: usize, primary_count: usize) -> TrialRun {
    let trial = Trial {
        is_scaled: true,
        duration_s: 8,
        ..Trial::from_attack(attack, node_count, primary_count)
    };
    let run = trial.run(Checks::All);
    if let Err(violation) = &run.result {
        panic!("{attack:?} with {primary_count} of {node_count} nodes in a row: {violation}");
    }
    run
}

fn check_replacement(attack: Attack) {
    for (node_count, primary_count) in [(4, 1), (7, 2)] {
        let replaced_nodes = run_attack(attack, node_count, primary_count).list_replaced_nodes();
        assert_eq!(
            replaced_nodes.first(),
            Some(&NodeId(0)),
            "{node_count} nodes"
        );
    }
}

#[test]
fn primary_that_stacks_windows_is_replaced() {
    check_replacement(Attack::StackRenewals);
}

#[test]
fn primary_that_floods_empty_blocks_is_replaced() {
    check_replacement(Attack::FloodBlocks);
}

#[test]
fn correct_successors_of_a_departing_primary_stay() {
    check_replacement(Attack::DelaySuccessors);
}

#[test]
fn two_new_view_messages_are_proof_of_misbehavior() {
    let run = run_attack(Attack::SplitView, 7, 2);
    let replacements = run.simulation.record().replacements.iter();
    let rules: Vec<_> = replacements.map(|replacement| replacement.rule).collect();
    assert_eq!(rules, [Some(Rule::Handover), Some(Rule::Misbehavior)]);
}

#[test]
fn four_even_forks_in_a_row_are_each_proof_of_misbehavior() {
    let run = run_attack(Attack::ForkEvenly, 13, 4);
    let replacements = run.simulation.record().replacements.iter();
    let rules: Vec<_> = replacements.map(|replacement| replacement.rule).collect();
    assert_eq!(rules, [Some(Rule::Misbehavior); 4]);
}

#[test]
fn tip_that_one_node_accepts_is_committed_without_the_hostile_votes() {
    let run = run_attack(Attack::HideCertificates, 7, 1);
    let mut blocks = run.simulation.history().blocks();
    assert!(blocks.any(
        |block| block.proposal.cut.0[0].is_epoch_origin() && block.proposal.cut.0[0].height > 0
    ));
    assert!(run.get_longest_wait() < from_ms(1500));
}

#[test]
fn full_hostile_lanes_delay_no_bank_beyond_the_bound() {
    let run = run_attack(Attack::FillLane, 7, 0);
    let blocks = run.simulation.history().blocks();
    let transfer_count: u64 = blocks.map(|block| block.transfer_count() as u64).sum();
    assert!(transfer_count > 10 * run.simulation.record().completions.len() as u64);
    assert_eq!(run.list_replaced_nodes(), []);
}

#[test]
fn attack_checks_notice_a_long_wait_a_lost_quorum_and_a_replaced_correct_primary() -> TestResult {
    for (paused_nodes, max_wait, expected) in [
        ([0].as_slice(), from_ms(500), Property::Wait),
        (&[1, 2], from_s(60), Property::Participation),
        (&[], from_s(60), Property::CorrectPrimary),
    ] {
        let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
        simulation.start_attack_checks(max_wait);
        for index in paused_nodes {
            simulation.start_fault(Fault::Pause {
                node: NodeId(*index),
            });
        }
        if paused_nodes.is_empty() {
            simulation.resign_primary(NodeId(0));
        }
        let violation = simulation.run_for(from_s(3)).unwrap_err();
        assert_eq!(violation.property, expected, "{violation}");
    }
    Ok(())
}

#[test]
fn first_generation_of_the_search_finds_no_violation_and_its_best_trial_replays() {
    let mut search = Search::new(0, 4, Harm::Wait);
    search.run_generation();
    for candidate in &search.candidates {
        let text = serde_json::to_string(&candidate.trial).unwrap();
        assert!(
            candidate.violation.is_none(),
            "{text}: {:?}",
            candidate.violation
        );
    }
    let best = search
        .candidates
        .iter()
        .max_by_key(|it| it.longest_wait)
        .unwrap();
    let text = serde_json::to_string(&best.trial).unwrap();

    assert!(best.longest_wait > from_s(1));
    let trial: Trial = serde_json::from_str(&text).unwrap();
    assert_eq!(
        trial.run(Checks::Invariants).get_longest_wait(),
        best.longest_wait
    );
}

#[test]
fn first_generation_of_the_search_finds_no_primary_that_limits_the_throughput() {
    let mut search = Search::new(0, 4, Harm::Throughput);
    search.run_generation();
    for candidate in &search.candidates {
        assert!(candidate.is_harmless(), "{candidate:?}");
    }
}

/// A hostile entry node holds a request for 0.8 s, and the primary then stalls within the cooldown's limit.
#[test]
#[should_panic(expected = "a dropped request and a stall add up")]
fn dropped_request_and_a_stall_in_the_cooldown_stay_within_the_bound() {
    for text in [
        include_str!("../../../trials/drop-fill-stall.json"),
        include_str!("../../../trials/drop-then-stall.json"),
        include_str!("../../../trials/drop-fill-four-stalls.json"),
    ] {
        let trial: Trial = serde_json::from_str(text).unwrap();
        let run = trial.run(Checks::Invariants);
        assert!(run.result.is_ok(), "{:?}", run.result);
        let wait = run.get_longest_wait();
        assert!(
            wait <= trial.get_max_wait(),
            "a dropped request and a stall add up to {wait:?}"
        );
    }
}
