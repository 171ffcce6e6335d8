use std::ops::Range;

use super::*;

const TICK_MS: u64 = 25;

/// The lanes of four nodes as node 0 acks them. The least limit is 1,000 operations/s.
struct Fixture {
    rate: LaneRate,
    accounts: [RateAccount; 4],
}

impl Fixture {
    fn new() -> Self {
        Self {
            rate: LaneRate::new(1000 * BUDGET_BYTES_PER_OPERATION),
            accounts: Default::default(),
        }
    }

    /// Each lane offers one batch of `batch_sizes` per tick. Returns the acked operations/s.
    fn run_lanes(&mut self, span_s: Range<u64>, batch_sizes: [u64; 4], delay_ms: u64) -> [u64; 4] {
        let mut acked_counts = [0; 4];
        for now_ms in (span_s.start * 1000..span_s.end * 1000).step_by(TICK_MS as usize) {
            let [delay, uptime] = [delay_ms, now_ms].map(Duration::from_millis);
            (self.rate).update_accounts(&mut self.accounts.each_mut(), 0, delay, uptime);
            for (index, account) in self.accounts.iter_mut().enumerate() {
                if account.try_charge_operations(batch_sizes[index] as usize) {
                    acked_counts[index] += batch_sizes[index];
                }
            }
        }
        acked_counts.map(|count| count / (span_s.end - span_s.start))
    }
}

#[test]
fn standing_queue_limits_only_the_busiest_lane_whatever_its_batch_size() {
    let (mut fixture, batch_sizes) = (Fixture::new(), [5, 10, 5, 2000]);
    assert_eq!(fixture.run_lanes(0..5, batch_sizes, 50)[3], 80_000);
    fixture.run_lanes(5..12, batch_sizes, 400);
    assert_eq!(
        fixture.run_lanes(12..32, batch_sizes, 400),
        [200, 400, 200, 1000]
    );
    fixture.run_lanes(32..44, batch_sizes, 0);
    assert_eq!(fixture.run_lanes(44..46, batch_sizes, 0)[3], 80_000);
}

#[test]
fn neither_a_short_queue_nor_one_at_low_load_lowers_the_limit() {
    let mut fixture = Fixture::new();
    fixture.run_lanes(0..5, [5; 4], 3000);
    fixture.run_lanes(5..6, [5; 4], 0);
    assert_eq!(fixture.rate.limit, MAX_RATE);
    for tick in 240..400 {
        let delay = Duration::from_millis(if tick == 300 { 3000 } else { 0 });
        let uptime = Duration::from_millis(tick * TICK_MS);
        fixture.accounts[3].charge_operations(2000);
        (fixture.rate).update_accounts(&mut fixture.accounts.each_mut(), 0, delay, uptime);
        assert_eq!(fixture.rate.limit, MAX_RATE);
    }
}

#[test]
fn standing_queue_limits_neither_the_own_lane_nor_more_than_f_busy_lanes() {
    for batch_sizes in [[2000, 5, 5, 5], [5, 5, 2000, 2000]] {
        let mut fixture = Fixture::new();
        fixture.run_lanes(0..10, batch_sizes, 0);
        let expected = batch_sizes.map(|size| size * 1000 / TICK_MS);
        assert_eq!(fixture.run_lanes(10..30, batch_sizes, 3000), expected);
    }
}

/// A stall lowers the mean rates and the limit. The backlog then waits for the limit, which looks like a queue.
#[test]
fn limit_that_has_fallen_does_not_hold_back_more_than_f_lanes() {
    let mut fixture = Fixture::new();
    fixture.run_lanes(0..30, [5, 5, 5, 2000], 3000);
    assert_eq!(fixture.rate.limit, 1000.0);
    let batch_sizes = [5, 5, 200, 200];
    fixture.run_lanes(30..33, batch_sizes, 3000);
    let rates = fixture.run_lanes(33..36, batch_sizes, 3000);
    // The delay stands here whatever the limit, which then alternates between all and half of the demand.
    assert!(rates[2] >= 6000 && rates[3] >= 6000, "{rates:?}");
}

/// Hostile nodes can add delay by withholding their acks.
#[test]
fn no_delay_limits_a_lane_below_the_least_limit() {
    for (batch_size, expected) in [(24, 960), (50, 1000)] {
        let mut fixture = Fixture::new();
        fixture.run_lanes(0..20, [1, 1, 1, batch_size], 3000);
        assert_eq!(
            fixture.run_lanes(20..40, [1, 1, 1, batch_size], 3000)[3],
            expected
        );
    }
}

#[test]
fn lane_that_was_idle_has_saved_no_more_than_one_period_of_the_limit() {
    let mut fixture = Fixture::new();
    fixture.run_lanes(0..5, [5, 5, 2000, 0], 0);
    fixture.run_lanes(5..30, [5, 5, 2000, 0], 400);
    assert!(fixture.run_lanes(30..31, [5, 5, 0, 100], 400)[3] <= 1600);
}

/// The second case is a known limit: a queue that empties in every second period never counts.
#[test]
fn pulsing_lane_is_limited_only_if_the_queue_stands_between_its_pulses() {
    for (low_delay_ms, is_limited) in [(60, true), (0, false)] {
        let mut fixture = Fixture::new();
        for tick in 1..=2400 {
            let is_pulse = (tick - 1) / 20 % 2 == 0;
            let delay = Duration::from_millis(if is_pulse { 400 } else { low_delay_ms });
            let uptime = Duration::from_millis(tick * TICK_MS);
            (fixture.rate).update_accounts(&mut fixture.accounts.each_mut(), 0, delay, uptime);
            if is_pulse {
                fixture.accounts[3].try_charge_operations(2000);
            }
        }
        assert_eq!(
            fixture.rate.limit < 2000.0,
            is_limited,
            "{}",
            fixture.rate.limit
        );
    }
}

/// Returns the greatest limit on 13 nodes in the second half of a minute with a standing queue.
/// `flooding_count` lanes always wait. The own lane offers `burst_count` operations once per period.
fn measure_greatest_limit(flooding_count: usize, burst_count: usize) -> f64 {
    let (mut rate, mut accounts) = (Fixture::new().rate, [RateAccount::default(); 13]);
    let limits = (1..=2400).map(|tick| {
        let [delay, uptime] = [400, tick * TICK_MS].map(Duration::from_millis);
        rate.update_accounts(&mut accounts.each_mut(), 0, delay, uptime);
        for account in &mut accounts[1..=flooding_count] {
            account.try_charge_operations(2000);
        }
        for _ in 0..burst_count * usize::from(tick % 20 == 10) {
            accounts[0].try_charge_operations(1);
        }
        rate.limit
    });
    limits.skip(1200).fold(0.0, f64::max)
}

#[test]
fn f_flooding_lanes_raise_the_limit_only_to_twice_the_demand_of_a_correct_lane() {
    assert_eq!(measure_greatest_limit(4, 400), 1000.0);
    let limit = measure_greatest_limit(4, 2000);
    assert!((4000.0..=8000.0).contains(&limit), "{limit}");
    assert!(measure_greatest_limit(5, 400) >= 80_000.0);
}
