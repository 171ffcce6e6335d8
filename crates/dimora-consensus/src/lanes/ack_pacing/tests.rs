use super::*;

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
    let rates = [0, 20_000, 1_000_000, 0].map(|count| executor.update_rate(count, uptime));
    let percentages = rates.map(|rate| (rate / 10_000.0).round() as u32 * 10);
    assert_eq!(percentages, [200, 70, 50, 120]);
}
