use std::time::Duration;

use dimora_types::{Rule, View};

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
fn a_closed_connection_is_reported_without_a_cooldown() {
    let mut observer = Observer::new();
    observer.conditions.is_primary_connected = false;
    assert_eq!(
        observer.run(350, propose_nothing).unwrap().1.rule,
        Rule::Unreachable
    );
    observer.watchdog.record_view(View(1), observer.now);
    assert_eq!(
        observer.watchdog.get_cooldown_remaining(observer.now),
        Duration::ZERO
    );
    let (elapsed_ms, finding) = observer.run(350, propose_nothing).unwrap();
    assert_eq!((elapsed_ms, finding.rule), (STEP_MS, Rule::Unreachable));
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
    assert_eq!(timeouts_ms, [600, 600, 600, 600, 600, 1200, 1200]);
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
        observer.run(600, hold_lane).unwrap().1.rule,
        Rule::NoProgress
    );
}

#[test]
fn proposals_that_never_commit_are_no_progress() {
    let mut observer = Observer::new();
    observer.backup_count = 0;
    observer.is_master_committing = false;
    assert_eq!(
        observer.run(5100, propose_all).unwrap().1.rule,
        Rule::NoProgress
    );
}
