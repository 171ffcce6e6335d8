//! Slow disks end no view of a correct primary, or at most one (P4).

use dimora_sim::Violation;
use dimora_types::Rule;

use super::fixture::{list_nodes, slow_all_disks, start_coarse_cluster, start_steady_load};
use crate::support::*;

#[test]
fn slow_disks_replace_no_primary_and_no_successor() -> TestResult {
    for delay_ms in [450, 900, 1200] {
        let mut simulation = start_steady_load(7)?;
        slow_all_disks(&mut simulation, delay_ms);
        simulation.run_for(from_s(30))?;
        simulation.resign_primary(simulation.get_master_primary());
        simulation.run_for(from_s(30))?;
        simulation.check_progress(from_s(30))?;
        let rules = list_rules(&simulation);
        assert_eq!(rules, [Some(Rule::Handover)], "delay_ms {delay_ms}");
    }
    Ok(())
}

/// A proposal is sent after one sync and prepared after up to two more, and its time expires after 5 s.
#[test]
fn disks_with_syncs_of_six_seconds_end_at_most_one_view() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    slow_all_disks(&mut simulation, 6000);
    simulation.run_for(from_s(180))?;
    let rules = list_rules(&simulation);
    assert!(rules.len() <= 1, "views end on very slow disks: {rules:?}");
    let settled_count = simulation.record().completions.len();
    assert!(settled_count >= 30 * 60, "{settled_count}");
    Ok(())
}

#[test]
fn successor_on_very_slow_disks_stays_also_when_they_recover() -> TestResult {
    for delay_ms in [2500, 4000, 9000] {
        let mut simulation = start_coarse_cluster(4, 2.0)?;
        slow_all_disks(&mut simulation, delay_ms);
        simulation.run_for(from_s(60))?;
        let (earlier_count, started_at) = (list_rules(&simulation).len(), simulation.now());
        simulation.resign_primary(simulation.get_master_primary());
        simulation.run_for(from_ms(40 * delay_ms))?;
        let last_completion = simulation.record().completions.last();
        let is_settling = last_completion.is_some_and(|it| it.submitted_at > started_at);
        assert!(is_settling, "delay_ms {delay_ms}");
        simulation.heal_benign_faults();
        simulation.check_progress(from_s(40))?;
        simulation.run_for(from_s(10))?;
        let rules = list_rules(&simulation);
        assert!(earlier_count <= 1, "delay_ms {delay_ms}: {rules:?}");
        assert_eq!(
            rules[earlier_count..],
            [Some(Rule::Handover)],
            "delay_ms {delay_ms}"
        );
    }
    Ok(())
}

/// Slows all disks for 15 s, `onset_count` times. The primary's messages take `distance_ms` longer.
fn list_rules_after_onsets(
    delay_ms: u64,
    onset_count: usize,
    distance_ms: u64,
) -> Result<Vec<Option<Rule>>, Violation> {
    let mut simulation = start_steady_load(4)?;
    let nodes = list_nodes(&simulation);
    for _ in 0..onset_count {
        slow_all_disks(&mut simulation, delay_ms);
        simulation.run_for(from_s(15))?;
        simulation.heal_benign_faults();
        let primary = [simulation.get_master_primary()];
        simulation.start_fault(build_link_delay(&primary, &nodes, distance_ms));
        simulation.run_for(from_s(7))?;
    }
    Ok(list_rules(&simulation))
}

/// A proposal that was dated before the disks turned slow is over 5 s old when it leaves.
#[test]
fn syncs_that_suddenly_take_six_seconds_end_at_most_one_view() -> TestResult {
    let rules = list_rules_after_onsets(6000, 10, 0)?;
    assert!(rules.len() <= 1, "each onset ends a view: {rules:?}");
    Ok(())
}

/// The backup has committed batches for which the master still needs two rounds of slow votes.
#[test]
fn syncs_that_turn_slow_while_a_backup_is_ahead_end_no_view() -> TestResult {
    assert_eq!(list_rules_after_onsets(2400, 4, 150)?, []);
    Ok(())
}

/// Slows all disks by `delay_ms` five times in the cooldown. The primary receives its messages 150 ms
/// late, so at each onset a backup can have committed a batch that the primary has yet to propose.
fn check_onsets_before_a_proposal(delay_ms: u64) -> TestResult {
    let mut simulation = start_steady_load(4)?;
    start_cooldown(&mut simulation)?;
    let nodes = list_nodes(&simulation);
    for _ in 0..5 {
        let primary = [simulation.get_master_primary()];
        simulation.start_fault(build_link_delay(&nodes, &primary, 150));
        simulation.run_for(from_s(15))?;
        slow_all_disks(&mut simulation, delay_ms);
        simulation.run_for(from_s(20))?;
        simulation.heal_benign_faults();
    }
    let rules = &list_rules(&simulation)[1..];
    assert!(
        rules.is_empty(),
        "onsets of slow syncs end views: delay_ms {delay_ms}, {rules:?}"
    );
    Ok(())
}

/// The group commit after the one in flight must carry the proposal, and not only blocks.
#[test]
fn syncs_that_turn_slow_before_a_proposal_end_no_view() -> TestResult {
    check_onsets_before_a_proposal(1800)
}

/// The first slow sync exceeds `DISK_TIMEOUT`, and the primary must vote again before the second.
#[test]
fn disks_that_stall_before_a_proposal_end_no_view() -> TestResult {
    check_onsets_before_a_proposal(2800)
}

/// The proposal leaves after two syncs, which exceed 5 s.
#[test]
fn syncs_that_suddenly_take_four_seconds_before_a_proposal_end_no_view() -> TestResult {
    check_onsets_before_a_proposal(4000)
}
