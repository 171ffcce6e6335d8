use std::time::Duration;

use dimora_types::{InstanceId, Rule, View};
use dimora_watchdog::Watchdog;
use dimora_watchdog::limits::COOLDOWN;

use crate::observer::*;

#[test]
fn the_observers_own_pause_is_not_charged_to_the_primary() {
    let mut observer = Observer::new();
    assert_eq!(observer.run(300, propose_nothing), None);
    observer.now += Duration::from_secs(60);
    assert_eq!(observer.run(300, propose_nothing), None);
    assert_eq!(observer.run(20_000, propose_all), None);
}

#[test]
fn time_without_a_quorum_is_not_charged_to_the_primary() {
    let mut observer = Observer::new();
    observer.conditions.is_quorum_responsive = false;
    observer.conditions.is_primary_connected = false;
    assert_eq!(observer.run(60_000, propose_nothing), None);
    observer.conditions.is_quorum_responsive = true;
    assert_eq!(observer.run(800, propose_nothing), None);
    observer.conditions.is_primary_connected = true;
    assert_eq!(observer.run(20_000, propose_all), None);
}

#[test]
fn a_closed_connection_is_reported_and_starts_the_cooldown() {
    let mut observer = Observer::new();
    observer.conditions.is_primary_connected = false;
    assert_eq!(
        observer.run(350, propose_nothing).unwrap().1.rule,
        Rule::Unreachable
    );
    observer.watchdog.record_view(View(1), observer.now);
    assert_eq!(
        observer.watchdog.get_cooldown_remaining(observer.now),
        COOLDOWN
    );
    let (elapsed_ms, finding) = observer.run(350, propose_nothing).unwrap();
    assert_eq!((elapsed_ms, finding.rule), (STEP_MS, Rule::Unreachable));

    observer.conditions.is_primary_connected = true;
    assert_eq!(observer.run(1000, propose_all), None);
    observer.conditions.is_primary_connected = false;
    let (elapsed_ms, finding) = observer.run(2000, propose_nothing).unwrap();
    assert_eq!((elapsed_ms, finding.rule), (1000, Rule::Unreachable));
}

#[test]
fn the_new_view_timeout_doubles_after_five_failures() {
    let mut observer = Observer::new();
    let timeouts_ms: Vec<_> = (1..=7)
        .map(|view| {
            observer.watchdog.record_view(View(view), observer.now);
            observer.run(5000, propose_nothing).unwrap().0
        })
        .collect();
    assert_eq!(timeouts_ms, [500, 500, 500, 500, 500, 1000, 1000]);
}

#[test]
fn a_successor_must_propose_the_backlog() {
    let mut observer = Observer::new();
    let limit = observer.height;
    observer.run(3000, propose_nothing).unwrap();
    observer.watchdog.record_view(View(1), observer.now);
    let hold_lane = |_, heights: &mut [u64]| {
        heights[0] = limit;
        true
    };
    assert_eq!(
        observer.run(500, hold_lane).unwrap().1.rule,
        Rule::NoProgress
    );
}

#[test]
fn proposals_that_never_commit_miss_the_deadline() {
    let mut observer = Observer::new();
    observer.backup_count = 0;
    observer.is_master_committing = false;
    assert_eq!(
        observer.run(5100, propose_all).unwrap().1.rule,
        Rule::Deadline
    );
}

/// Proposes everything, and commits every lane but the first, while no backup orders anything.
/// Returns when the watchdog first complains.
fn hold_one_commit(observer: &mut Observer, duration_s: u64) -> Option<(u64, Rule)> {
    (observer.backup_count, observer.is_master_committing) = (0, false);
    (1..=duration_s * 1000 / STEP_MS).find_map(|step| {
        let mut heights = [observer.height; LANE_COUNT];
        heights[0] = 0;
        (observer.watchdog).record_commit(InstanceId::MASTER, &heights, observer.now);
        let (_, finding) = observer.run(STEP_MS, propose_all)?;
        assert_eq!(finding.held_batches[0].lane.index(), 0);
        Some((step * STEP_MS, finding.rule))
    })
}

#[test]
fn neither_proposals_nor_other_commits_stop_the_deadline_which_is_longer_in_its_cooldown() {
    let mut observer = Observer::new();
    let finding = hold_one_commit(&mut observer, 20);
    assert_eq!(finding, Some((5000 + STEP_MS, Rule::Deadline)));
    observer.watchdog.record_view(View(1), observer.now);
    let finding = hold_one_commit(&mut observer, 20);
    assert_eq!(finding, Some((15_000 + STEP_MS, Rule::Deadline)));
}

#[test]
fn deadline_pauses_without_a_quorum() {
    let mut observer = Observer::new();
    assert_eq!(hold_one_commit(&mut observer, 3), None);
    observer.conditions.is_quorum_responsive = false;
    assert_eq!(hold_one_commit(&mut observer, 8), None);
    observer.conditions.is_quorum_responsive = true;
    let finding = hold_one_commit(&mut observer, 8);
    assert_eq!(finding, Some((2000 + STEP_MS, Rule::Deadline)));
}

/// Hostile nodes reveal each certificate together with a backup's commit, and the primary needs
/// 275 ms to get it and to propose it.
#[test]
fn time_to_forward_a_certificate_is_not_charged_to_the_primary() {
    let mut observer = Observer::new();
    observer.backup_latency_steps = 0;
    let delay_proposals = |_, heights: &mut [u64]| {
        heights[0] -= 275 / STEP_MS;
        true
    };
    assert_eq!(observer.run(20_000, delay_proposals), None);
}

#[test]
fn lane_whose_batches_are_ordered_slowly_does_not_lengthen_the_new_view_timeout() {
    let mut observer = Observer::new();
    observer.run(500, propose_nothing);
    observer.backup_count = 0;
    assert_eq!(observer.run(700, propose_nothing), None);
    let mut heights = [0; LANE_COUNT];
    heights[0] = observer.height - 700 / STEP_MS;
    (observer.watchdog).record_commit(InstanceId(1), &heights, observer.now);
    observer.watchdog.record_view(View(1), observer.now);
    assert_eq!(observer.run(5000, propose_nothing).unwrap().0, 500);
}

/// The primary orders every other lane in time and resigns, so no correct lane is waiting at first.
#[test]
fn lane_that_starts_to_wait_in_the_new_view_shortens_an_inflated_timeout() {
    for delay_ms in [100, 1000] {
        let mut observer = Observer::new();
        observer.backup_count = 0;
        let held_height = observer.height;
        let hold_lane = |_, heights: &mut [u64]| {
            heights[0] = held_height;
            true
        };
        assert_eq!(observer.run(delay_ms, hold_lane), None);
        let mut heights = [0; LANE_COUNT];
        heights[0] = held_height + 1;
        (observer.watchdog).record_commit(InstanceId(1), &heights, observer.now);
        observer.watchdog.record_view(View(1), observer.now);
        observer.backup_count = 4;
        let (timeout_ms, _) = observer.run(5000, propose_nothing).unwrap();
        assert_eq!(timeout_ms, 500, "delay_ms: {delay_ms}");
    }
}

#[test]
fn the_new_view_timeout_excludes_a_bounded_wait_for_view_changes() {
    let timeouts_ms = [100, 1000, 20_000].map(|wait_ms| {
        let mut observer = Observer::new();
        observer.watchdog.record_view(View(1), observer.now);
        observer.conditions.is_awaiting_view_changes = true;
        if let Some((elapsed_ms, _)) = observer.run(wait_ms, propose_nothing) {
            return elapsed_ms;
        }
        observer.conditions.is_awaiting_view_changes = false;
        wait_ms + observer.run(5000, propose_nothing).unwrap().0
    });
    assert_eq!(timeouts_ms, [500, 1400, 5500]);
}

/// Returns an observer whose quorum has taken `latency_ms` for long enough.
fn create_observer_with_latency(latency_ms: u64) -> Observer {
    let mut observer = Observer::new();
    observer.conditions.latencies.round = Duration::from_millis(latency_ms);
    assert_eq!(observer.run(5000, propose_all), None);
    observer
}

#[test]
fn limits_grow_with_the_latency_of_the_quorum_but_not_beyond_those_of_p3() {
    let findings = [200, 700, 3_600_000].map(|latency_ms| {
        let mut observer = create_observer_with_latency(latency_ms);
        let (stall_ms, finding) = observer.run(20_000, propose_nothing).unwrap();
        observer.watchdog.record_view(View(1), observer.now);
        let (takeover_ms, _) = observer.run(20_000, propose_nothing).unwrap();
        (stall_ms, finding.rule, takeover_ms)
    });
    assert_eq!(
        findings,
        [
            (1325, Rule::Lag, 500),
            (2325, Rule::Lag, 2500),
            (5125, Rule::RequestAge, 15_000 + STEP_MS)
        ]
    );
}

#[test]
fn new_view_timeout_stays_within_p3_after_any_number_of_failures() {
    let mut observer = Observer::new();
    for view in 1..=40 {
        observer.watchdog.record_view(View(view), observer.now);
    }
    let (timeout_ms, _) = observer.run(60_000, propose_nothing).unwrap();
    assert_eq!(timeout_ms, 15_000 + STEP_MS);
}

#[test]
fn successor_outlasts_a_view_change_that_takes_the_backups_as_long() {
    let mut observer = create_observer_with_latency(5000);
    observer.backup_count = 0;
    observer.watchdog.record_view(View(1), observer.now);
    assert_eq!(observer.run(18_000, propose_nothing), None);
}

/// A node that is starting records certificates, and is not polled.
#[test]
fn time_before_the_first_poll_is_not_charged_to_the_primary() {
    let (mut observer, heights) = (Observer::new(), [0; LANE_COUNT]);
    observer.watchdog = Watchdog::new(
        Default::default(),
        &create_committee(),
        &heights,
        observer.now,
    );
    for _ in 0..20_000 / STEP_MS {
        observer.now += Duration::from_millis(STEP_MS);
        (observer.watchdog).record_certified(&[observer.height; LANE_COUNT], observer.now);
    }
    assert_eq!(observer.run(500, propose_nothing), None);
}
