//! Failed entry nodes, lost quorums and banks that are cut off.

use std::time::Duration;

use dimora_dispatch::DispatchError;
use dimora_sim::adversary::{BehaviorSpec, Targets};
use dimora_sim::{CrashKind, Fault, Simulation, Violation};
use dimora_types::{BankId, NodeId};

use super::fixture::*;
use super::overload::check_small_banks;
use crate::support::*;

/// The home node of the busiest bank. It is not the master's primary.
const ENTRY_NODE: NodeId = NodeId(1);

fn start_cluster(transfers_per_s: u32) -> Result<Simulation, Violation> {
    start_limited_cluster(Bottleneck::Execution, transfers_per_s)
}

fn start_limited_cluster(
    bottleneck: Bottleneck,
    transfers_per_s: u32,
) -> Result<Simulation, Violation> {
    let mut simulation = start_banks(build_config(1, bottleneck))?;
    start_zipf_load(&mut simulation, transfers_per_s, 1);
    simulation.run_for(from_s(2))?;
    Ok(simulation)
}

pub fn build_partition() -> Fault {
    Fault::Partition {
        sides: vec![vec![NodeId(0), NodeId(1)], vec![NodeId(2), NodeId(3)]],
    }
}

/// Leaves no quorum for 3 s in every 6, five times, and then waits for every receipt.
pub fn run_flapping_partition(
    bottleneck: Bottleneck,
    transfers_per_s: u32,
) -> Result<Simulation, Violation> {
    let mut simulation = start_limited_cluster(bottleneck, transfers_per_s)?;
    for _ in 0..5 {
        let partition = simulation.start_fault(build_partition());
        simulation.run_for(from_s(3))?;
        simulation.stop_fault(partition);
        simulation.run_for(from_s(3))?;
    }
    simulation.check_progress(from_s(30))?;
    assert_eq!(list_rules(&simulation), []);
    Ok(simulation)
}

/// Cuts off all banks for 8 s. Returns the longest wait, of which the outage is no part.
pub fn measure_return_of_banks(transfers_per_s: u32) -> Result<Duration, Violation> {
    let mut simulation = start_cluster(transfers_per_s)?;
    let outage = simulation.start_fault(Fault::BanksOffline);
    simulation.run_for(from_s(8))?;
    assert!(simulation.pending_request_count() > 7 * transfers_per_s as usize);
    simulation.stop_fault(outage);
    let returned_at = simulation.now();
    simulation.run_for(from_s(4))?;
    simulation.check_progress(from_s(30))?;
    assert_eq!(list_rules(&simulation), []);
    let completions = simulation.record().completions.iter();
    let waits =
        completions.map(|it| (it.completed_at).saturating_sub(it.submitted_at.max(returned_at)));
    Ok(waits.max().unwrap())
}

#[test]
fn banks_leave_an_entry_node_that_fails_within_the_promised_time() -> TestResult {
    let failures: [fn(&mut Simulation); 4] = [
        |it| it.crash_node(ENTRY_NODE, CrashKind::Kill),
        |it| it.crash_node(ENTRY_NODE, CrashKind::PowerLoss),
        |it| _ = it.start_fault(Fault::Pause { node: ENTRY_NODE }),
        |it| {
            it.start_fault(Fault::Hostile {
                node: ENTRY_NODE,
                behavior: BehaviorSpec::CensorEntry {
                    targets: Targets {
                        payers: vec![BankId(1)],
                        payees: Vec::new(),
                    },
                    delay_ms: None,
                },
            });
        },
    ];
    for (index, start_failure) in failures.into_iter().enumerate() {
        let mut simulation = start_cluster(CAPACITY_PER_S / 10)?;
        let get_entry_node =
            |it: &Simulation| it.get_client_statistics(BankId(1)).unwrap().entry_node;
        assert_eq!(get_entry_node(&simulation), ENTRY_NODE);
        start_failure(&mut simulation);
        simulation.run_for(from_s(4))?;
        let wait = simulation.get_longest_wait();
        assert!(wait < from_ms(1500), "failure {index}: {wait:?}");
        assert_ne!(get_entry_node(&simulation), ENTRY_NODE, "failure {index}");
        assert!(simulation.record().failed_attempts.is_empty());
    }
    Ok(())
}

#[test]
fn banks_are_told_of_a_lost_quorum_and_resume_after_it() -> TestResult {
    let mut simulation = start_cluster(CAPACITY_PER_S / 30)?;
    let partition = simulation.start_fault(build_partition());
    simulation.run_for(from_s(12))?;
    let attempts = &simulation.record().failed_attempts;
    assert!(attempts.len() > 1000, "{} attempts", attempts.len());
    for attempt in attempts {
        let is_prompt = attempt.failed_at < attempt.started_at + from_s(5);
        let is_outage = matches!(attempt.error, DispatchError::NoQuorum { .. });
        assert!(is_prompt && is_outage, "{attempt:?}");
    }
    simulation.stop_fault(partition);
    simulation.check_progress(from_s(3))
}

#[test]
fn flapping_partition_at_a_light_load_delays_no_bank_by_6_s() -> TestResult {
    let wait =
        run_flapping_partition(Bottleneck::Execution, CAPACITY_PER_S / 15)?.get_longest_wait();
    assert!(wait < from_s(6), "{wait:?}");
    Ok(())
}

#[test]
fn flapping_partition_at_a_third_of_the_executors_capacity_delays_no_bank_by_6_s() -> TestResult {
    let wait =
        run_flapping_partition(Bottleneck::Execution, CAPACITY_PER_S / 3)?.get_longest_wait();
    assert!(wait < from_s(6), "{wait:?}");
    Ok(())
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

/// No request waits through three outages, which takes at least 12 s.
#[test]
fn backlog_of_a_flapping_partition_does_not_accumulate() -> TestResult {
    let simulation = run_flapping_partition(Bottleneck::Execution, CAPACITY_PER_S * 2 / 5)?;
    let wait = simulation.get_longest_wait();
    assert!(wait < from_s(12), "{wait:?}");
    check_small_banks(&simulation, from_s(6));
    Ok(())
}

#[test]
fn banks_that_return_with_a_light_backlog_wait_under_3_s() -> TestResult {
    let wait = measure_return_of_banks(CAPACITY_PER_S / 15)?;
    assert!(wait < from_s(3), "{wait:?}");
    Ok(())
}

/// New requests are served fairly too, so two thirds of the capacity remain for 8 s of a third. That takes 4 s.
#[test]
fn backlog_of_returning_banks_drains_at_the_spare_capacity() -> TestResult {
    let wait = measure_return_of_banks(CAPACITY_PER_S / 3)?;
    assert!(wait < from_ms(4600), "{wait:?}");
    Ok(())
}

#[test]
fn run_with_real_clients_is_a_function_of_its_seed() -> TestResult {
    let compute_fingerprint = || {
        let mut simulation = start_cluster(CAPACITY_PER_S / 10)?;
        simulation.restart_node(ENTRY_NODE, CrashKind::PowerLoss, from_s(1));
        let partition = simulation.start_fault(build_partition());
        simulation.run_for(from_s(4))?;
        simulation.stop_fault(partition);
        simulation.check_progress(from_s(10))?;
        Ok(simulation.record().fingerprint.to_string())
    };
    assert_eq!(compute_fingerprint()?, compute_fingerprint()?);
    Ok(())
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
