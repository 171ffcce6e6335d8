use dimora_types::{Cut, NodeId};

use super::*;
use crate::lanes::Lanes;
use crate::testing::create_environment;

const TICK: Duration = Duration::from_millis(25);

/// Returns the operations per second, rounded to 500, that each lane gets of `total_rate`, if it offers `demands`.
fn measure_rates(demands: [usize; 4], total_rate: f64) -> [usize; 4] {
    const DURATION_S: usize = 60;
    let ticks_per_s = Duration::from_secs(1).div_duration_f64(TICK) as usize;
    let mut pacer = AckPacer::new(&Config::default());
    let mut accounts = [RateAccount::default(); 4];
    let mut acked_counts = [0; 4];
    for tick in 1..=DURATION_S * ticks_per_s {
        pacer.refill_accounts(&mut accounts.each_mut(), total_rate, TICK * tick as u32);
        for (index, account) in accounts.iter_mut().enumerate() {
            while account.has_credit() && acked_counts[index] < demands[index] * tick / ticks_per_s
            {
                account.charge_operations(1);
                acked_counts[index] += 1;
            }
        }
    }
    acked_counts.map(|count| (count / DURATION_S + 250) / 500 * 500)
}

#[test]
fn lanes_share_the_executor_max_min_fairly() {
    assert_eq!(
        measure_rates([1000, 3000, 20_000, 90_000], 20_000.0),
        [1000, 3000, 8000, 8000]
    );
    assert_eq!(
        measure_rates([0, 0, 0, 90_000], 20_000.0),
        [0, 0, 0, 20_000]
    );
}

#[test]
fn rate_follows_the_measured_speed_and_the_queue() {
    let mut executor = ExecutorRate::new(1000.0, 10_000.0);
    let mut uptime = Duration::ZERO;
    // Each block has 1,000 operations and takes 10 ms, after as long a pause.
    for _ in 0..500 {
        uptime += Duration::from_millis(10);
        executor.record_blocks(1, uptime);
        uptime += Duration::from_millis(10);
        executor.record_execution(1000, uptime);
    }
    let rates = [0, 20_000, 100_000, 1_000_000, 0]
        .map(|count| executor.update_rate(build_queue(count), uptime));
    assert_eq!(rates.map(convert_to_percent), [200, 75, 50, 25, 125]);
}

/// The speed of 100,000 operations/s is measured a little too low, by the weight of the idle speed.
fn convert_to_percent(rate: f64) -> u32 {
    (rate / 5000.0).ceil() as u32 * 5
}

#[test]
fn running_block_counts_for_its_remaining_time_and_lowers_the_speed_once_it_is_late() {
    let mut executor = ExecutorRate::new(1000.0, 100_000.0);
    executor.record_blocks(2, Duration::ZERO);
    let workload = Workload {
        running_count: 20_000,
        ..build_queue(30_000)
    };
    let delays_ms = [0, 150, 410].map(|elapsed_ms| {
        let delay = executor.estimate_delay(workload, Duration::from_millis(elapsed_ms));
        (delay.as_secs_f64() * 1000.0).round()
    });
    assert_eq!(delays_ms, [300.0, 150.0, 200.0]);
}

#[test]
fn rate_falls_only_after_a_second_without_a_block_and_with_a_second_of_work() {
    for (idle_ms, total_count, expected) in [
        (999, 900_000, 200),
        (5000, 99_000, 200),
        (1000, 101_000, 50),
    ] {
        let workload = Workload {
            total_count,
            ..Workload::default()
        };
        let mut executor = ExecutorRate::new(1000.0, 100_000.0);
        let rate = executor.update_rate(workload, Duration::from_millis(idle_ms));
        assert_eq!(
            convert_to_percent(rate),
            expected,
            "{idle_ms} ms, {total_count}"
        );
    }
}

fn build_queue(queued_count: usize) -> Workload {
    Workload {
        released_count: 0,
        total_count: queued_count,
        queued_count,
        running_count: 0,
    }
}

/// Returns the transfers per second, rounded to thousands, of one busy lane whose n-th batch of 500
/// transfers has `lookup_counts[n % 2]` look-ups per transfer.
fn measure_transfer_rate(lookup_counts: [usize; 2], total_rate: f64, delay: Duration) -> usize {
    const DURATION_S: usize = 40;
    let mut pacer = AckPacer::new(&Config::default());
    let mut accounts = [RateAccount::default(); 4];
    let mut batch_count = 0;
    for tick in 1..=DURATION_S as u32 * 40 {
        (pacer.lane_rate).update_limit(&mut accounts.each_mut(), 0, delay, TICK * tick);
        pacer.refill_accounts(&mut accounts.each_mut(), total_rate, TICK * tick);
        while accounts[3].has_credit() {
            let lookup_count = 500 * lookup_counts[batch_count % 2];
            accounts[3].charge_operations(500 + lookup_count);
            accounts[3].record_lookups(lookup_count);
            batch_count += 1;
        }
    }
    (500 * batch_count / DURATION_S + 500) / 1000 * 1000
}

#[test]
fn lookups_need_only_the_executors_share_while_nothing_queues() {
    let idle = Duration::ZERO;
    assert_eq!(measure_transfer_rate([0, 0], 2e6, idle), 131_000);
    assert_eq!(measure_transfer_rate([3, 3], 2e6, idle), 131_000);
    assert_eq!(measure_transfer_rate([3, 0], 2e6, idle), 131_000);
    assert_eq!(measure_transfer_rate([3, 3], 2e5, idle), 50_000);
    let queue = Duration::from_millis(400);
    assert_eq!(measure_transfer_rate([3, 3], 2e6, queue), 4000);
}

#[test]
fn own_lane_is_protected_only_from_lanes_that_stand_out() {
    for (rates, expected) in [
        ([1000, 3000, 2000, 90_000], 87_000.0),
        ([9000, 9000, 9000, 9000], 0.0),
        ([1000, 9000, 2000, 9500], 500.0),
        ([90_000, 3000, 2000, 1000], 0.0),
    ] {
        let mut accounts = [RateAccount::default(); 4];
        for (account, rate) in accounts.iter_mut().zip(rates) {
            account.charge_operations(rate);
        }
        assert_eq!(compute_protected_rate(&accounts.each_mut(), 0), expected);
    }
}

#[test]
fn late_certificates_lower_the_limit_only_two_seconds_after_an_outage() {
    let mut env = create_environment(NodeId(0), 4);
    let mut lanes = Lanes::new(&env, &Cut::genesis(4), None, None);
    let backlog = Backlog {
        certificate_delay: Duration::from_secs(3),
        certificate_jitter: Duration::ZERO,
        write_delay: Duration::ZERO,
        write_baseline: Duration::ZERO,
        master_delay: MasterDelay::Normal,
    };
    let limits = [(false, 40), (true, 80), (true, 20)].map(|(has_quorum, tick_count)| {
        env.has_quorum = has_quorum;
        for _ in 0..tick_count {
            env.now.uptime += TICK;
            lanes.pace_acks(&env, backlog);
        }
        lanes.ack_pacer.lane_rate.get_current_limit()
    });
    assert_eq!(limits, [131_072.0, 131_072.0, 16_384.0]);
}
