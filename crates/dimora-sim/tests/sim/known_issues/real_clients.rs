//! The open cases of `load/real_clients/`. `journal/send-window.md` has the causes.

use crate::load::real_clients::fixture::*;
use crate::load::real_clients::outages::run_flapping_partition;
use crate::load::real_clients::overload::{check_small_banks, run_overload};
use crate::support::*;

/// The first 300 ms are acked before the executor's speed is known, so small banks wait over 1 s once.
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

/// With the verifiers as the limit, the copies of overdue requests take a part of the capacity.
#[test]
#[should_panic(expected = "the flapping partition delays a bank by")]
fn flapping_partition_delays_no_bank_by_6_s() {
    let simulation = run_flapping_partition(Bottleneck::Signatures, CAPACITY_PER_S / 3).unwrap();
    let wait = simulation.get_longest_wait();
    assert!(
        wait < from_s(6),
        "the flapping partition delays a bank by {wait:?}"
    );
}

/// The copies of a request wait in stalled connections, and reach several nodes at the same moment.
#[test]
#[should_panic(expected = "of the ordered requests are duplicates")]
fn flapping_partition_orders_few_duplicates() {
    check_duplicates(&run_flapping_partition(Bottleneck::Execution, CAPACITY_PER_S / 15).unwrap());
}
