use std::time::Duration;

use dimora_types::{BankId, Rule, View};
use dimora_watchdog::limits::COOLDOWN;

use crate::observer::*;

fn create_observer_in_cooldown() -> Observer {
    let mut observer = Observer::new();
    observer
        .watchdog
        .restore_cooldown(COOLDOWN, false, observer.now);
    observer
}

#[test]
fn lag_detects_every_speed_below_the_load() {
    for (percent, limit_ms) in [(0, 1350), (60, 1900), (75, 2450), (95, 8050)] {
        let (_, finding) = Observer::new().run(limit_ms, throttle_to(percent)).unwrap();
        assert_eq!(finding.rule, Rule::Lag);
        let rates = &finding.transfers_per_s;
        assert!(
            (rates[0] * 100 / rates[1]).abs_diff(percent) <= 3,
            "{rates:?}"
        );
    }
}

#[test]
fn lag_needs_no_backup() {
    let mut observer = Observer::new();
    observer.backup_count = 0;
    assert_eq!(
        observer.run(2400, propose_nothing).unwrap().1.rule,
        Rule::Lag
    );
}

#[test]
fn repeated_stalls_add_up_and_a_rare_pause_does_not() {
    assert!(
        Observer::new()
            .run(2500, pause_periodically(1000, 1500))
            .is_some()
    );
    assert_eq!(
        Observer::new().run(600_000, pause_periodically(1000, 60_000)),
        None
    );
}

#[test]
fn a_view_that_ends_under_lag_starts_the_cooldown() {
    let mut observer = Observer::new();
    observer.run(3000, propose_nothing).unwrap();
    observer.watchdog.record_view(View(1), observer.now);
    assert_eq!(
        observer.watchdog.get_cooldown_remaining(observer.now),
        COOLDOWN
    );
    assert_eq!(observer.run(1000, propose_all), None);
    assert_eq!(
        observer.run(590_000, pause_periodically(3000, 30_000)),
        None
    );
    assert_eq!(
        observer.run(3600, propose_nothing).unwrap().1.rule,
        Rule::Lag
    );
}

#[test]
fn stall_across_the_end_of_the_cooldown_gets_no_second_budget() {
    let measure_stall_ms = |remaining_ms| {
        let mut observer = Observer::new();
        let remaining = Duration::from_millis(remaining_ms);
        (observer.watchdog).restore_cooldown(remaining, false, observer.now);
        observer.run(10_000, propose_nothing).unwrap().0
    };
    let limit_ms = measure_stall_ms(600_000);
    for remaining_ms in (0..=4000).rev().step_by(100) {
        let stall_ms = measure_stall_ms(remaining_ms);
        assert!(stall_ms <= limit_ms, "{stall_ms} ms, control {limit_ms} ms");
    }
}

/// A vote does not expire, so f hostile nodes can complete a replacement at any time after one
/// correct node has voted.
#[test]
fn a_view_that_ends_long_after_a_lag_complaint_starts_the_cooldown() {
    let mut observer = Observer::new();
    observer.run(3000, propose_nothing).unwrap();
    for _ in 0..2400 {
        observer.run(25, propose_all);
    }
    assert_eq!(observer.run(1000, propose_all), None);
    observer.watchdog.record_view(View(1), observer.now);
    assert_eq!(
        observer.watchdog.get_cooldown_remaining(observer.now),
        COOLDOWN
    );
}

#[test]
fn overtake_names_the_held_bank_even_in_cooldown() {
    let mut observer = create_observer_in_cooldown();
    let limit = observer.height;
    let hold_lane = |_, heights: &mut [u64]| {
        heights[3] = limit;
        true
    };
    let (_, finding) = observer.run(1200, hold_lane).unwrap();
    assert_eq!(finding.rule, Rule::Overtake);
    assert_eq!(finding.banks, [get_quiet_bank(3, limit + 1), BUSY_BANK]);
    assert_eq!(finding.held_batches.len(), 1);
    let status = observer.watchdog.get_status(observer.now);
    assert!((900..=1100).contains(&status.instances[0].lag_ms));
    assert!(status.instances[1].lag_ms <= 100);
    assert_eq!(status.worst_banks[0].bank, finding.banks[0]);
    assert_eq!(status.worst_banks[0].delay_ms, 1000);
}

#[test]
fn a_busy_payer_that_is_held_once_ranks_above_the_payees_of_its_batch() {
    let mut observer = create_observer_in_cooldown();
    observer.payee_count = 9;
    let limit = observer.height;
    let hold_lane = |_, heights: &mut [u64]| {
        heights[3] = limit;
        true
    };
    let (_, finding) = observer.run(1200, hold_lane).unwrap();
    assert_eq!(finding.banks.len(), 11);
    assert_eq!(
        finding.banks[..2],
        [get_quiet_bank(3, limit + 1), BUSY_BANK]
    );
}

#[test]
fn a_primary_that_resumes_one_lane_before_another_is_not_overtaking() {
    let mut observer = create_observer_in_cooldown();
    let limit = observer.height;
    let resume_unevenly = |elapsed_ms, heights: &mut [u64]| {
        if elapsed_ms < 2800 {
            heights[3] = limit;
        }
        elapsed_ms > 2500
    };
    assert_eq!(observer.run(10_000, resume_unevenly), None);
}

#[test]
fn bank_latency_fires_on_the_third_delayed_request_of_a_quiet_bank() {
    const PERIOD_STEPS: u64 = 1200;
    let mut observer = Observer::new();
    observer.periodic_bank = Some((BankId(50), PERIOD_STEPS));
    let delay_bank = |_, heights: &mut [u64]| {
        let age_steps = heights[0] % PERIOD_STEPS;
        if age_steps * STEP_MS < 400 {
            heights[0] -= age_steps + 1;
        }
        true
    };
    let (_, finding) = observer.run(200_000, delay_bank).unwrap();
    assert_eq!(
        (finding.rule, finding.banks[0]),
        (Rule::BankLatency, BankId(50))
    );
    assert_eq!(observer.height / PERIOD_STEPS, 3);
}

#[test]
fn request_age_judges_commits_and_outlasts_the_release() {
    let mut observer = create_observer_in_cooldown();
    observer.is_master_committing = false;
    let commit_all_but_one_lane = observer.height;
    let mut finding = None;
    while finding.is_none() {
        let mut heights = [observer.height; LANE_COUNT];
        heights[2] = commit_all_but_one_lane;
        observer
            .watchdog
            .record_commit(Default::default(), &heights, observer.now);
        finding = observer.run(STEP_MS, propose_all);
        assert!(observer.now < Duration::from_millis(15_200));
    }
    assert_eq!(finding.unwrap().1.rule, Rule::RequestAge);
    observer.is_master_committing = true;
    for _ in 0..3900 / STEP_MS {
        assert_eq!(
            observer.run(STEP_MS, propose_all).unwrap().1.rule,
            Rule::RequestAge
        );
    }
    // Another node needs 5 s to measure a delay of its own, which must not add to this one.
    for _ in 0..500 / STEP_MS {
        observer.run(STEP_MS, propose_all);
    }
    assert_eq!(observer.run(1000, propose_all), None);
}

#[test]
fn throughput_judges_commits() {
    let mut observer = create_observer_in_cooldown();
    observer.is_master_committing = false;
    let start_height = observer.height;
    let finding = (1..=400).find_map(|step| {
        let heights = [start_height + step * 78 / 100; LANE_COUNT];
        observer
            .watchdog
            .record_commit(Default::default(), &heights, observer.now);
        observer.run(STEP_MS, propose_all)
    });
    assert_eq!(finding.unwrap().1.rule, Rule::Throughput);
}

#[test]
fn a_returning_backup_does_not_unseat_the_master() {
    let mut observer = Observer::new();
    observer.backup_count = 1;
    assert_eq!(observer.run(300_000, propose_all), None);
    observer.backup_count = 4;
    assert_eq!(observer.run(20_000, propose_all), None);
}

#[test]
fn commits_at_a_constant_distance_are_not_a_low_throughput() {
    let mut observer = Observer::new();
    observer.is_master_committing = false;
    for _ in 0..30_000 / STEP_MS {
        let heights = [observer.height - 3000 / STEP_MS; LANE_COUNT];
        observer
            .watchdog
            .record_commit(Default::default(), &heights, observer.now);
        assert_eq!(observer.run(STEP_MS, propose_all), None);
    }
}

/// Each return to a lag under the margin must not renew the budget for catching up.
#[test]
fn stalls_of_two_seconds_in_a_row_add_up_in_the_cooldown() {
    let mut observer = create_observer_in_cooldown();
    let finding = observer.run(10_000, pause_periodically(1900, 2000));
    assert_eq!(finding.unwrap().1.rule, Rule::Lag);
}

/// Makes the primary unresponsive for `pause_ms`, in which it proposes nothing.
fn pause_primary(observer: &mut Observer, pause_ms: u64) {
    observer.conditions.is_primary_responsive = false;
    assert_eq!(observer.run(pause_ms, propose_nothing), None);
    observer.conditions.is_primary_responsive = true;
}

#[test]
fn pause_does_not_raise_the_limit_on_a_lasting_lag() {
    let mut observer = create_observer_in_cooldown();
    pause_primary(&mut observer, 4900);
    assert_eq!(observer.run(100, propose_all), None);
    let finding = observer.run(6000, pause_periodically(1900, 2000));
    assert_eq!(finding.unwrap().1.rule, Rule::Lag);
}

#[test]
fn longer_budget_of_a_pause_ends_with_its_late_time() {
    let mut observer = create_observer_in_cooldown();
    pause_primary(&mut observer, 4900);
    assert_eq!(observer.run(35_000, propose_all), None);
    let finding = observer.run(3600, propose_nothing);
    assert_eq!(finding.unwrap().1.rule, Rule::Lag);
}
