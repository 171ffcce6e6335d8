//! More load than the nodes can carry, from banks of very different sizes.

use std::ops::Range;
use std::time::Duration;

use dimora_sim::{RealBanks, Simulation, Violation};

use super::fixture::*;
use crate::support::*;

/// Offers `transfers_per_s` for 6 s from banks that do not retry, and then a third of the capacity for
/// 3 s. Returns the period of the overload too.
pub fn run_overload(
    bottleneck: Bottleneck,
    transfers_per_s: u32,
    transfers_per_request: u64,
) -> Result<(Simulation, Range<Duration>), Violation> {
    let mut config = build_config(1, bottleneck);
    config.real_banks = config.real_banks.map(|banks| RealBanks {
        retry_delay: None,
        ..banks
    });
    let mut simulation = start_banks(config)?;
    let start = simulation.now();
    let phases = [(transfers_per_s, 6), (CAPACITY_PER_S / 3, 3)];
    for (rate, duration_s) in phases {
        let loads = start_zipf_load(&mut simulation, rate, transfers_per_request);
        simulation.run_for(from_s(duration_s))?;
        loads.into_iter().for_each(|id| simulation.stop_load(id));
    }
    simulation.check_progress(from_s(11))?;
    assert_eq!(list_rules(&simulation), []);
    // A failed request is not retried, so no check of the waits would notice it.
    let failures = simulation.record().failed_attempts.iter();
    let failure_count = (failures.filter(|it| SMALL_BANKS.contains(&it.bank.0))).count();
    assert_eq!(failure_count, 0, "requests of small banks fail");
    Ok((simulation, start..start + from_s(6)))
}

/// The first second, in which the pipeline fills, does not count.
fn check_throughput(simulation: &Simulation, period: Range<Duration>) {
    let period = period.start + from_s(1)..period.end;
    let duration = period.end - period.start;
    let receipts_per_s = count_receipts(simulation, period) as f64 / duration.as_secs_f64();
    assert!(
        receipts_per_s >= 0.9 * f64::from(CAPACITY_PER_S),
        "only {receipts_per_s:.0} requests/s settle"
    );
}

pub fn check_small_banks(simulation: &Simulation, max_wait: Duration) {
    let wait = find_longest_small_wait(simulation);
    assert!(wait < max_wait, "a small bank waits {wait:?}");
}

#[test]
fn half_more_than_the_capacity_spares_small_banks_and_orders_few_duplicates() -> TestResult {
    let (simulation, period) = run_overload(Bottleneck::Execution, CAPACITY_PER_S * 3 / 2, 1)?;
    assert!(simulation.record().refusal_count > 0);
    check_throughput(&simulation, period);
    check_small_banks(&simulation, from_s(1));
    check_duplicates(&simulation);
    Ok(())
}

#[test]
fn three_times_the_capacity_of_the_executors_keeps_the_throughput() -> TestResult {
    let (simulation, period) = run_overload(Bottleneck::Execution, 3 * CAPACITY_PER_S, 1)?;
    check_throughput(&simulation, period);
    check_small_banks(&simulation, from_ms(1200));
    check_duplicates(&simulation);
    Ok(())
}

/// The control of the overload of the verifiers.
#[test]
fn verifiers_carry_their_capacity() -> TestResult {
    let (simulation, period) = run_overload(Bottleneck::Signatures, CAPACITY_PER_S, 1)?;
    check_throughput(&simulation, period);
    Ok(())
}

#[test]
fn backlog_of_a_spike_drains_at_the_capacity() -> TestResult {
    let mut simulation = start_banks(build_config(1, Bottleneck::Execution))?;
    let start = simulation.now();
    let spike = start_zipf_load(&mut simulation, CAPACITY_PER_S * 5 / 3, 1);
    start_zipf_load(&mut simulation, CAPACITY_PER_S / 3, 1);
    simulation.run_for(from_s(4))?;
    spike.into_iter().for_each(|id| simulation.stop_load(id));
    let backlog_limit = CAPACITY_PER_S as usize / 2;
    assert!(simulation.pending_request_count() > 4 * backlog_limit);
    assert!(simulation.run_until(from_s(20), |it| it.pending_request_count() < backlog_limit)?);
    check_throughput(&simulation, start..simulation.now());
    assert_eq!(list_rules(&simulation), []);
    Ok(())
}

#[test]
fn three_times_the_capacity_of_the_verifiers_keeps_the_throughput() {
    let (simulation, period) = run_overload(Bottleneck::Signatures, 3 * CAPACITY_PER_S, 1).unwrap();
    check_throughput(&simulation, period);
}

#[test]
fn waits_are_normal_2_s_after_an_overload() {
    let (simulation, period) = run_overload(Bottleneck::Execution, CAPACITY_PER_S * 2, 1).unwrap();
    let start = period.end + from_s(2);
    let wait = simulation.get_longest_wait_since(start);
    assert!(
        wait < from_s(1),
        "a request after the overload waits {wait:?}"
    );
    let failures = simulation.record().failed_attempts.iter();
    let failure_count = failures.filter(|it| it.started_at >= start).count();
    assert_eq!(failure_count, 0, "requests after the overload fail");
}

/// The first 300 ms are acked before the executor's speed is known, so small banks wait just over 1 s once.
#[test]
#[should_panic(expected = "a small bank waits")]
fn three_times_the_capacity_spares_small_banks() {
    let (simulation, _) = run_overload(Bottleneck::Execution, 3 * CAPACITY_PER_S, 1).unwrap();
    check_small_banks(&simulation, from_s(1));
}

/// The onset is the same as with single transfers.
#[test]
#[should_panic(expected = "a small bank waits")]
fn overload_of_batched_transfers_spares_small_banks() {
    let (simulation, _) = run_overload(Bottleneck::Execution, 3 * CAPACITY_PER_S, 20).unwrap();
    check_small_banks(&simulation, from_s(1));
}

/// A request can wait in the queues of several nodes in turn.
#[test]
#[should_panic(expected = "a bank hears of the overload after")]
fn banks_hear_of_an_overload_within_1_s() {
    let (simulation, _) = run_overload(Bottleneck::Execution, 3 * CAPACITY_PER_S, 20).unwrap();
    let attempts = simulation.record().failed_attempts.iter();
    let delay = attempts
        .map(|it| it.failed_at - it.started_at)
        .max()
        .unwrap();
    assert!(
        delay < from_s(1),
        "a bank hears of the overload after {delay:?}"
    );
}
