use std::ops::Range;

use super::*;

const TICK_MS: u64 = 25;
const MAX_LIMIT: f64 = 1000.0 * MAX_LIMIT_MULTIPLE;

/// The lanes of four nodes as node 0 acks them. The least limit is 1,000 operations/s.
struct Fixture {
    rate: LaneRate,
    accounts: [RateAccount; 4],
}

impl Fixture {
    fn new() -> Self {
        Self {
            rate: LaneRate::new(1000.0),
            accounts: Default::default(),
        }
    }

    /// Refills the accounts for one tick, as if the executor had no limit.
    fn update_accounts(&mut self, delay: Duration, uptime: Duration) {
        (self.rate).update_limit(&mut self.accounts.each_mut(), 0, delay, uptime);
        let refill = self.rate.get_current_limit() * TICK_MS as f64 / 1000.0;
        for account in &mut self.accounts {
            account.credit = (account.credit + refill).min(self.rate.get_max_credit());
        }
    }

    /// Each lane offers one batch of `batch_sizes` per tick. Returns the acked operations/s.
    fn run_lanes(&mut self, span_s: Range<u64>, batch_sizes: [u64; 4], delay_ms: u64) -> [u64; 4] {
        let mut acked_counts = [0; 4];
        for now_ms in (span_s.start * 1000..span_s.end * 1000).step_by(TICK_MS as usize) {
            let [delay, uptime] = [delay_ms, now_ms].map(Duration::from_millis);
            self.update_accounts(delay, uptime);
            for (index, account) in self.accounts.iter_mut().enumerate() {
                if account.has_credit() {
                    account.charge_operations(batch_sizes[index] as usize);
                    acked_counts[index] += batch_sizes[index];
                }
            }
        }
        acked_counts.map(|count| count / (span_s.end - span_s.start))
    }
}

#[test]
fn standing_queue_limits_only_the_busiest_lane_whatever_its_batch_size() {
    let mut fixture = Fixture::new();
    let batch_sizes = [5, 10, 5, 200];
    assert_eq!(fixture.run_lanes(0..5, batch_sizes, 50)[3], 8000);
    fixture.run_lanes(5..12, batch_sizes, 400);
    assert_eq!(
        fixture.run_lanes(12..32, batch_sizes, 400),
        [200, 400, 200, 1000]
    );
    fixture.run_lanes(32..44, batch_sizes, 0);
    assert_eq!(fixture.run_lanes(44..46, batch_sizes, 0)[3], 8000);
}

#[test]
fn neither_a_short_queue_nor_one_at_low_load_lowers_the_limit() {
    let mut fixture = Fixture::new();
    fixture.run_lanes(0..5, [5; 4], 3000);
    fixture.run_lanes(5..6, [5; 4], 0);
    assert_eq!(fixture.rate.limit, MAX_LIMIT);
    for tick in 240..400 {
        let delay = Duration::from_millis(if tick == 300 { 3000 } else { 0 });
        let uptime = Duration::from_millis(tick * TICK_MS);
        fixture.accounts[3].charge_operations(2000);
        fixture.update_accounts(delay, uptime);
        assert_eq!(fixture.rate.limit, MAX_LIMIT);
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

/// A large batch causes a queue for a second, and the next half second has none.
#[test]
fn recurring_queue_beside_little_other_load_lowers_the_limit_to_its_minimum() {
    let mut fixture = Fixture::new();
    for tick in 0..6000 / TICK_MS {
        let now_ms = tick * TICK_MS;
        let delay_ms = [300, 250, 0][(now_ms.saturating_sub(1) / 500 % 3) as usize];
        let [delay, uptime] = [delay_ms, now_ms].map(Duration::from_millis);
        fixture.update_accounts(delay, uptime);
        if fixture.accounts[3].has_credit() {
            fixture.accounts[3].charge_operations(2000);
        }
    }
    assert_eq!(fixture.rate.limit, 1000.0);
}

#[test]
fn f_lanes_have_a_greatest_rate_without_any_queue() {
    let mut fixture = Fixture::new();
    fixture.run_lanes(0..5, [5, 5, 5, 2000], 0);
    assert_eq!(fixture.run_lanes(5..25, [5, 5, 5, 2000], 0)[3], 8000);
}

/// The peers' limits make the own certificates late, so the delay lasts for as long as the limit binds.
#[test]
fn limit_that_binds_more_than_f_lanes_rises_despite_the_delay() {
    let mut fixture = Fixture::new();
    fixture.run_lanes(0..20, [0, 0, 0, 200], 3000);
    assert_eq!(fixture.rate.limit, 1000.0);
    fixture.run_lanes(20..30, [0, 0, 200, 200], 3000);
    let rates = fixture.run_lanes(30..34, [0, 0, 200, 200], 3000);
    assert_eq!(rates, [0, 0, 8000, 8000]);
}

#[test]
fn more_than_f_lanes_reach_four_times_the_greatest_limit_within_a_second() {
    let mut fixture = Fixture::new();
    let batch_sizes = [5, 5, 800, 800];
    fixture.run_lanes(0..1, batch_sizes, 0);
    assert_eq!(fixture.run_lanes(1..2, batch_sizes, 0)[3], 32_000);
}

#[test]
fn f_lanes_exceed_a_busy_correct_lane_by_at_most_a_half() {
    let mut fixture = Fixture::new();
    let batch_sizes = [5, 5, 500, 5000];
    fixture.run_lanes(0..10, batch_sizes, 0);
    let rates = fixture.run_lanes(10..30, batch_sizes, 0);
    assert_eq!(rates[2], 20_000);
    assert!((25_000..=30_500).contains(&rates[3]), "{rates:?}");
}

/// The other nodes ack as much again, whenever this one has no credit.
#[test]
fn lane_gains_nothing_by_using_the_credits_of_the_nodes_in_turn() {
    let mut fixture = Fixture::new();
    let mut certified_count = 0;
    for tick in 0..100_000 / TICK_MS {
        fixture.update_accounts(Duration::ZERO, Duration::from_millis(tick * TICK_MS));
        let account = &mut fixture.accounts[3];
        if account.has_credit() {
            account.charge_operations(2000);
            if fixture.rate.must_pay_for_unacked(account) {
                account.charge_operations(2000);
            }
            certified_count += 4000;
        }
    }
    assert_eq!(certified_count / 100_000, 8);
    assert!(!fixture.rate.must_pay_for_unacked(&fixture.accounts[1]));
}

#[test]
fn queue_beside_equally_busy_lanes_does_not_lower_the_limit() {
    let mut fixture = Fixture::new();
    fixture.run_lanes(0..5, [50; 4], 0);
    fixture.run_lanes(5..8, [50; 4], 400);
    assert_eq!(fixture.rate.limit, MAX_LIMIT);
}

#[test]
fn backlog_of_more_than_f_lanes_lifts_the_least_limit_within_a_second() {
    let mut fixture = Fixture::new();
    fixture.run_lanes(0..20, [0, 0, 0, 200], 3000);
    fixture.run_lanes(20..21, [0, 0, 200, 200], 3000);
    let rates = fixture.run_lanes(21..22, [0, 0, 200, 200], 3000);
    assert!(rates[2] > 7000, "{rates:?}");
}
