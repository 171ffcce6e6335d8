//! The open cases of `load/real_clients/`. `journal/real-clients-in-the-simulator.md` has the causes.

use crate::load::real_clients::fixture::*;
use crate::load::real_clients::outages::{measure_return_of_banks, run_flapping_partition};
use crate::load::real_clients::overload::{check_small_banks, run_overload};
use crate::support::*;

/// A small bank's request is admitted, and waits for execution behind the others' backlog.
#[test]
#[should_panic(expected = "a small bank waits")]
fn three_times_the_capacity_spares_small_banks() {
    let (simulation, _) = run_overload(Bottleneck::Execution, 3 * CAPACITY_PER_S, 1).unwrap();
    check_small_banks(&simulation, from_s(1));
}

/// Each bank may have one request pending at each node, whatever its size.
#[test]
#[should_panic(expected = "a small bank waits")]
fn overload_of_batched_transfers_spares_small_banks() {
    let (simulation, _) = run_overload(Bottleneck::Execution, 3 * CAPACITY_PER_S, 20).unwrap();
    check_small_banks(&simulation, from_s(1));
}

/// The client treats the refusal as transient, and reports it only at its timeout.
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

/// The backlog of each outage makes the nodes reduce the banks' share to its minimum, and overloads the
/// verifiers, which lose a quarter of their capacity.
#[test]
#[should_panic(expected = "the flapping partition delays a bank by")]
fn flapping_partition_delays_no_bank_by_6_s() {
    for bottleneck in [Bottleneck::Signatures, Bottleneck::Execution] {
        let wait = run_flapping_partition(bottleneck, CAPACITY_PER_S / 3)
            .unwrap()
            .get_longest_wait();
        assert!(
            wait < from_s(6),
            "the flapping partition delays a bank by {wait:?}"
        );
    }
}

/// A node without a quorum refuses the requests that are in its lane already, and their banks resend them.
#[test]
#[should_panic(expected = "of the ordered requests are duplicates")]
fn flapping_partition_orders_few_duplicates() {
    check_duplicates(&run_flapping_partition(Bottleneck::Execution, CAPACITY_PER_S / 15).unwrap());
}

/// Executing the backlog takes 2.7 s, and the banks have to connect first.
#[test]
#[should_panic(expected = "a returning bank waits")]
fn banks_that_return_with_their_backlog_wait_under_3_s() {
    let wait = measure_return_of_banks(CAPACITY_PER_S / 3).unwrap();
    assert!(wait < from_s(3), "a returning bank waits {wait:?}");
}
