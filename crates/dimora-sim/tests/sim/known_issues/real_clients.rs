//! The open cases of `load/real_clients/`. `journal/send-window.md` has the causes.

use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::{Fault, Load, RealBanks, Simulation};
use dimora_types::NodeId;

use crate::load::real_clients::fixture::*;
use crate::load::real_clients::outages::{measure_return_of_banks, run_flapping_partition};
use crate::load::real_clients::overload::{check_small_banks, run_overload};
use crate::support::*;

/// The first 300 ms are acked before the executor's speed is known, so small banks wait just over 1 s once.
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

/// The copies of a request wait in stalled connections, and reach several nodes at the same moment.
#[test]
#[should_panic(expected = "of the ordered requests are duplicates")]
fn flapping_partition_orders_few_duplicates() {
    check_duplicates(&run_flapping_partition(Bottleneck::Execution, CAPACITY_PER_S / 15).unwrap());
}

/// Executing the backlog takes 2.7 s, and the busiest banks also wait for the others' new requests.
#[test]
#[should_panic(expected = "a returning bank waits")]
fn banks_that_return_with_their_backlog_wait_under_3_s() {
    let wait = measure_return_of_banks(CAPACITY_PER_S / 3).unwrap();
    assert!(wait < from_s(3), "a returning bank waits {wait:?}");
}

/// The executors are the bottleneck, and banks do not retry. One more bank signs a hostile lane's requests.
fn start_banks_without_retries() -> Simulation {
    let mut config = build_config(1, Bottleneck::Execution);
    config.bank_count += 1;
    config.real_banks = config.real_banks.map(|banks| RealBanks {
        retry_delay: None,
        ..banks
    });
    start_banks(config).unwrap()
}

/// A request is admitted and acked whole. Each takes 270 ms to execute, and together they use half the capacity.
fn run_large_requests() -> Simulation {
    let mut simulation = start_banks_without_retries();
    simulation.start_load(Load {
        payers: Some(2..=2),
        size: 800..=800,
        ..Load::new(2.0)
    });
    simulation.run_for(from_s(8)).unwrap();
    simulation
}

/// A small request can stand behind a large one in its lane, and behind further ones at the executor.
#[test]
#[should_panic(expected = "a small bank waits")]
fn large_requests_of_one_bank_spare_small_banks_on_slow_executors() {
    check_small_banks(&run_large_requests(), from_s(1));
}

#[test]
fn large_requests_of_one_bank_delay_no_small_bank_by_1500_ms_on_slow_executors() {
    check_small_banks(&run_large_requests(), from_ms(1500));
}

fn run_stall_in_the_cooldown(transfers_per_s: u32) -> Simulation {
    let mut simulation = start_banks_without_retries();
    start_cooldown(&mut simulation).unwrap();
    start_zipf_load(&mut simulation, transfers_per_s, 1);
    simulation.run_for(from_s(3)).unwrap();
    simulation.start_fault(Fault::Hostile {
        node: simulation.get_master_primary(),
        behavior: BehaviorSpec::Throttle { ratio: 0.0 },
    });
    simulation.run_for(from_s(9)).unwrap();
    assert_eq!(list_rules(&simulation).len(), 2);
    simulation
}

/// The stall lasts 3.7 s, and the successor's first block holds 1.7 s of work.
#[test]
#[should_panic(expected = "a small bank waits")]
fn stall_in_the_cooldown_at_80_percent_of_the_capacity_delays_no_small_bank_by_5_s() {
    check_small_banks(
        &run_stall_in_the_cooldown(CAPACITY_PER_S * 4 / 5),
        from_s(5),
    );
}

#[test]
fn stall_in_the_cooldown_during_an_overload_delays_no_small_bank_by_6500_ms() {
    check_small_banks(
        &run_stall_in_the_cooldown(CAPACITY_PER_S * 3 / 2),
        from_ms(6500),
    );
}

/// One node fills its lane, while the banks offer one and a half times the capacity for 8 s.
fn run_overload_beside_a_hostile_lane() -> Simulation {
    let mut simulation = start_banks_without_retries();
    simulation.start_fault(Fault::Coalition {
        members: vec![NodeId(3)],
        strategy: Strategy {
            tactics: vec![Tactic::FillLane],
            terms: Vec::new(),
        },
    });
    start_zipf_load(&mut simulation, CAPACITY_PER_S * 3 / 2, 1);
    simulation.run_for(from_s(8)).unwrap();
    simulation
}

#[test]
fn hostile_lane_beside_an_overload_delays_no_small_bank_beyond_the_bound() {
    let simulation = run_overload_beside_a_hostile_lane();
    check_small_banks(&simulation, from_ms(4200));
}

/// A lane that has its share gets no protected rate.
#[test]
fn hostile_lane_beside_an_overload_delays_no_small_bank_by_2_s_after_its_onset() {
    let simulation = run_overload_beside_a_hostile_lane();
    let start = simulation.now() - from_s(5);
    let completions = simulation.record().completions.iter();
    let small = completions.filter(|it| it.bank.is_some_and(|bank| SMALL_BANKS.contains(&bank.0)));
    let waits = small
        .filter(|it| it.submitted_at > start)
        .map(|it| it.wait());
    let wait = waits.max().unwrap();
    assert!(wait < from_s(2), "{wait:?}");
}
