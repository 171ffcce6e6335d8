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
