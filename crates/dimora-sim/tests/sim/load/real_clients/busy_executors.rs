//! Banks that do not retry, beside large requests, a stall or a hostile lane on busy executors.
//! `journal/send-window.md` has the causes of the expected failures.

use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::{Fault, Load, RealBanks, Simulation};
use dimora_types::{BankId, NodeId};

use super::overload::check_small_banks;
use crate::load::real_clients::fixture::*;
use crate::support::*;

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

/// A request is admitted and acked whole. One of 800 transfers takes 270 ms to execute.
fn run_large_requests(transfer_count: u64, requests_per_s: f64) -> Simulation {
    let mut simulation = start_banks_without_retries();
    simulation.start_load(Load {
        payers: Some(2..=2),
        size: transfer_count..=transfer_count,
        ..Load::new(requests_per_s)
    });
    simulation.run_for(from_s(8)).unwrap();
    simulation
}

/// A small request can stand behind a large one in its lane, and behind further ones at the executor.
#[test]
fn large_requests_of_one_bank_spare_small_banks_on_slow_executors() {
    check_small_banks(&run_large_requests(800, 2.0), from_s(1));
}

#[test]
fn large_requests_of_one_bank_delay_no_small_bank_by_1500_ms_on_slow_executors() {
    check_small_banks(&run_large_requests(800, 2.0), from_ms(1500));
}

/// The bank offers 3.3 times the capacity, in requests that each take 670 ms to execute.
#[test]
fn overload_by_large_requests_of_one_bank_delays_no_small_bank_by_5_s() {
    let mut simulation = run_large_requests(2000, 5.0);
    simulation.run_for(from_s(2)).unwrap();
    check_small_banks(&simulation, from_s(5));
}

/// The primary orders `ratio` of the load until it is replaced.
fn run_stall_in_the_cooldown(transfers_per_s: u32, ratio: f64) -> Simulation {
    let mut simulation = start_banks_without_retries();
    start_cooldown(&mut simulation).unwrap();
    start_zipf_load(&mut simulation, transfers_per_s, 1);
    simulation.run_for(from_s(3)).unwrap();
    simulation.start_fault(Fault::Hostile {
        node: simulation.get_master_primary(),
        behavior: BehaviorSpec::Throttle { ratio },
    });
    simulation.run_for(from_s(9)).unwrap();
    assert_eq!(list_rules(&simulation).len(), 2);
    simulation
}

/// The stall lasts 3.7 s, and leaves the successor about 2 s of work.
#[test]
fn stall_in_the_cooldown_at_80_percent_of_the_capacity_delays_no_small_bank_by_5_s() {
    check_small_banks(
        &run_stall_in_the_cooldown(CAPACITY_PER_S * 4 / 5, 0.0),
        from_s(5),
    );
}

#[test]
fn stall_in_the_cooldown_during_an_overload_delays_no_small_bank_by_6500_ms() {
    check_small_banks(
        &run_stall_in_the_cooldown(CAPACITY_PER_S * 3 / 2, 0.0),
        from_ms(6500),
    );
}

/// A few small blocks per second keep the executors from counting the master as stalled.
#[test]
fn primary_that_orders_a_twentieth_of_an_overload_delays_no_small_bank_by_6500_ms() {
    check_small_banks(
        &run_stall_in_the_cooldown(CAPACITY_PER_S * 3 / 2, 0.05),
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

#[test]
fn pause_of_the_primary_at_half_the_capacity_fails_no_request() -> TestResult {
    let mut simulation = start_banks_without_retries();
    start_cooldown(&mut simulation)?;
    start_zipf_load(&mut simulation, CAPACITY_PER_S / 2, 1);
    simulation.run_for(from_s(3))?;
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    simulation.run_for(from_s(2))?;
    simulation.stop_fault(pause);
    simulation.run_for(from_s(6))?;
    assert_eq!(simulation.record().failed_attempts.len(), 0);
    Ok(())
}

/// The pause interrupts a block, a group commit and a certificate, none of which was slow.
#[test]
fn pause_of_all_nodes_does_not_limit_the_load_after_it() -> TestResult {
    let mut simulation = start_banks_without_retries();
    let loads = start_zipf_load(&mut simulation, CAPACITY_PER_S * 9 / 10, 1);
    simulation.run_for(from_s(3))?;
    loads.into_iter().for_each(|id| simulation.stop_load(id));
    let nodes: Vec<_> = simulation.committee().nodes().collect();
    for node in nodes {
        simulation.start_fault(Fault::Pause { node });
    }
    simulation.run_for(from_s(30))?;
    simulation.heal_benign_faults();
    simulation.run_for(from_s(1))?;
    let transfers_per_s = CAPACITY_PER_S * 3 / 4;
    start_zipf_load(&mut simulation, transfers_per_s, 1);
    let start = simulation.now() + from_s(1);
    simulation.run_for(from_s(4))?;
    let receipts_per_s = count_receipts(&simulation, start..simulation.now()) as u32 / 3;
    assert!(
        receipts_per_s >= transfers_per_s * 9 / 10,
        "{receipts_per_s} of {transfers_per_s} transfers/s settle"
    );
    Ok(())
}

/// Correct banks keep their backlog in their clients, so a node's queue is often empty. A request of any size then passes.
#[test]
#[should_panic(expected = "large requests take")]
fn large_requests_of_one_bank_take_at_most_two_shares_of_an_overload() {
    const BANK_COUNT: u32 = 20;
    let mut simulation = start_banks_without_retries();
    simulation.start_load(Load {
        payers: Some(2..=BANK_COUNT),
        ..Load::new((2 * CAPACITY_PER_S).into())
    });
    simulation.run_for(from_s(2)).unwrap();
    let first_block_index = simulation.history().blocks().count();
    simulation.start_load(Load {
        payers: Some(1..=1),
        size: 400..=400,
        ..Load::new(10.0)
    });
    simulation.run_for(from_s(8)).unwrap();
    let count_transfers = |bank| -> usize {
        let blocks = simulation.history().blocks().skip(first_block_index);
        let requests = blocks.flat_map(|it| it.requests());
        let own_requests = requests.filter(|it| it.submitter().as_bank() == Some(BankId(bank)));
        own_requests.map(|it| it.transfer_count()).sum()
    };
    let other_count: usize = (2..=BANK_COUNT).map(count_transfers).sum();
    let shares = count_transfers(1) as f64 * f64::from(BANK_COUNT - 1) / other_count as f64;
    assert!(shares <= 2.0, "large requests take {shares:.1} shares");
}
