//! A bank that sends more than one node of 13 can relay, beside small banks.
//!
//! The links and the rate per entry node are 1/100 of the real ones.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::Duration;

use dimora_sim::adversary::{BehaviorSpec, Targets};
use dimora_sim::{Fault, LinkConditions, Load, RealBanks, Simulation, SimulationConfig, Violation};
use dimora_types::{BankId, NodeId};
use dimora_watchdog::verify_evidence;

use super::fixture::{SMALL_BANKS, check_duplicates, start_banks};
use crate::support::*;

const SCALE: usize = 100;
/// A link of 1 Gbit/s, which 12 peers share.
const PEER_BYTES_PER_S: u32 = 125_000_000 / 12 / SCALE as u32;
/// Its home node is node 5, which is not the master's primary.
const BUSY_BANK: BankId = BankId(5);
/// About 150 kB/s, and 117 kB/s in batches.
const BUSY_REQUESTS_PER_S: f64 = 1000.0;

fn start_cluster(entry_node_bytes_per_s: usize) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1, 13).with_interval(from_ms(20));
    config.bank_count = *SMALL_BANKS.end();
    let mut banks = RealBanks::default();
    banks.client.entry_node_bytes_per_s = NonZeroUsize::new(entry_node_bytes_per_s).unwrap();
    config.real_banks = Some(banks);
    let mut simulation = start_banks(config)?;
    let nodes: Vec<_> = simulation.committee().nodes().collect();
    simulation.start_fault(Fault::Link {
        sources: nodes.clone(),
        targets: nodes,
        conditions: LinkConditions {
            bulk_time_per_byte: from_s(1) / PEER_BYTES_PER_S,
            ..LinkConditions::default()
        },
    });
    simulation.start_load(Load {
        payers: Some(BUSY_BANK.0..=BUSY_BANK.0),
        ..Load::new(BUSY_REQUESTS_PER_S)
    });
    simulation.run_for(from_s(3))?;
    Ok(simulation)
}

fn start_default_cluster() -> Result<Simulation, Violation> {
    start_cluster(RealBanks::default().client.entry_node_bytes_per_s.get() / SCALE)
}

/// Returns the lanes that have carried the requests that `bank` has sent since `start`.
fn list_lanes(simulation: &Simulation, bank: BankId, start: Duration) -> BTreeSet<NodeId> {
    let completions = simulation.record().completions.iter();
    let own = completions.filter(|it| it.bank == Some(bank) && it.submitted_at >= start);
    own.map(|it| it.lane).collect()
}

fn build_targets() -> Targets {
    Targets {
        payers: vec![BUSY_BANK],
        payees: Vec::new(),
    }
}

#[test]
fn busy_bank_uses_f_plus_1_lanes_and_a_small_bank_one() -> TestResult {
    let mut simulation = start_default_cluster()?;
    let start = simulation.now();
    simulation.run_for(from_s(4))?;
    assert_eq!(list_lanes(&simulation, BUSY_BANK, start).len(), 5);
    for bank in SMALL_BANKS.map(BankId) {
        assert_eq!(list_lanes(&simulation, bank, start).len(), 1, "bank {bank}");
    }
    let wait = simulation.get_longest_wait_since(start);
    assert!(wait < from_ms(500), "{wait:?}");
    let wait = simulation.get_longest_wait();
    assert!(wait < from_s(2), "{wait:?}");
    check_duplicates(&simulation);
    assert_eq!(list_rules(&simulation), []);
    Ok(())
}

/// The control: these links do limit the bank. It exceeds them by an eighth, so the queue grows slowly.
#[test]
fn one_entry_node_cannot_relay_the_busy_bank() -> TestResult {
    let mut simulation = start_cluster(usize::MAX)?;
    let start = simulation.now();
    simulation.run_for(from_s(10))?;
    let wait = simulation.get_longest_wait_since(start);
    assert!(wait > from_ms(500), "{wait:?}");
    assert!(simulation.record().refusal_count > 0);
    Ok(())
}

#[test]
fn busy_bank_leaves_and_reports_the_entry_nodes_that_censor_it() -> TestResult {
    for censor_count in [1, 4] {
        let mut simulation = start_default_cluster()?;
        let start = simulation.now();
        let lanes = list_lanes(&simulation, BUSY_BANK, start - from_s(1));
        let censors: BTreeSet<_> = lanes.into_iter().rev().take(censor_count).collect();
        for &node in &censors {
            let behavior = BehaviorSpec::CensorEntry {
                targets: build_targets(),
                delay_ms: None,
            };
            simulation.start_fault(Fault::Hostile { node, behavior });
        }
        simulation.run_for(from_s(5))?;
        let wait = simulation.get_longest_wait_since(start);
        assert!(wait < from_ms(1500), "{censor_count} censors: {wait:?}");
        let reports = simulation
            .get_client_statistics(BUSY_BANK)
            .unwrap()
            .slow_nodes;
        let slow_nodes: BTreeSet<_> = reports.iter().map(|it| it.node).collect();
        assert!(slow_nodes.is_superset(&censors), "{censors:?}: {reports:?}");
        let lanes = list_lanes(&simulation, BUSY_BANK, start + from_s(4));
        assert!(lanes.len() == 5 && lanes.is_disjoint(&censors), "{lanes:?}");
    }
    Ok(())
}

#[test]
fn master_that_censors_a_busy_bank_is_replaced_and_the_evidence_names_the_bank() -> TestResult {
    let mut simulation = start_default_cluster()?;
    let start = simulation.now();
    let view = simulation.get_view();
    simulation.start_fault(Fault::Hostile {
        node: simulation.get_master_primary(),
        behavior: BehaviorSpec::Censor {
            targets: build_targets(),
            delay_ms: None,
        },
    });
    simulation.run_for(from_s(6))?;
    assert_eq!(simulation.record().replacements.len(), 1);
    let wait = simulation.get_longest_wait_since(start);
    assert!(wait < from_ms(4200), "{wait:?}");
    let evidence = &simulation.history().evidence()[&view];
    let verdict = verify_evidence(evidence, simulation.committee()).unwrap();
    assert_eq!(verdict.banks.first(), Some(&BUSY_BANK));
    Ok(())
}
