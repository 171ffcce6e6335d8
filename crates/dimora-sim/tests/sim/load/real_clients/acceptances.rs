//! An overload of two-phase transfers, whose payees accept each reservation as soon as it is ordered.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use dimora_sim::{Load, RealBanks, Simulation, Violation};
use dimora_types::{
    Amount, BankId, Currency, Decision, Operation, Resolution, Submitter, Timestamp, Transfer,
    TransferKey,
};

use super::fixture::*;
use crate::support::*;

const PAYER_COUNT: u32 = 60;
const FIRST_PAYEE: u32 = PAYER_COUNT + 1;
const STEPS_PER_S: u32 = 100;
const DURATION_S: u32 = 5;
/// The pipeline fills in the first seconds, which do not count.
const MEASURED_DURATION_S: u32 = 3;
/// With their acceptances these are twice the capacity.
const RESERVATIONS_PER_S: u32 = CAPACITY_PER_S;

#[derive(Clone, Copy, Debug)]
struct Scenario {
    node_count: usize,
    bottleneck: Bottleneck,
    payee_count: u32,
    /// The immediate transfers that the first payee offers.
    payee_transfers_per_s: u32,
    /// If set, a payee accepts all reservations of a step in one request, as a gateway does.
    is_batched: bool,
}

const ONE_PAYEE: Scenario = Scenario {
    node_count: 4,
    bottleneck: Bottleneck::Signatures,
    payee_count: 1,
    payee_transfers_per_s: 0,
    is_batched: false,
};

/// No bank retries.
#[derive(Debug, Default)]
struct Measurement {
    acceptances_per_s: u32,
    /// The reservations that were never accepted.
    unaccepted_count: usize,
    /// From the block of a reservation to that of its acceptance.
    max_acceptance_delay: Duration,
    max_small_wait: Duration,
}

#[derive(Default)]
struct Payees {
    block_count: usize,
    reserved_at: BTreeMap<TransferKey, Duration>,
    accepted_at: BTreeMap<TransferKey, Duration>,
}

impl Payees {
    fn accept_new_reservations(&mut self, simulation: &mut Simulation, is_batched: bool) {
        let mut resolutions: BTreeMap<BankId, Vec<Resolution>> = BTreeMap::new();
        let blocks = simulation.history().blocks().skip(self.block_count);
        for request in (blocks.inspect(|_| self.block_count += 1)).flat_map(|it| it.requests()) {
            match (request.submitter(), request.decode_operation()) {
                (Submitter::Bank(payer), Operation::Transfers(transfers)) => {
                    let Transfer { id, payee, .. } = transfers[0];
                    let key = TransferKey { payer, id };
                    if transfers[0].is_two_phase && !self.reserved_at.contains_key(&key) {
                        self.reserved_at.insert(key, simulation.now());
                        resolutions.entry(payee).or_default().push(Resolution {
                            key,
                            decision: Decision::Accept,
                            created_at: simulation.wall_time(),
                        });
                    }
                }
                (_, Operation::Resolve(items)) => {
                    for item in items {
                        self.accepted_at.entry(item.key).or_insert(simulation.now());
                    }
                }
                _ => {}
            }
        }
        for (payee, items) in resolutions {
            for chunk in items.chunks(if is_batched { items.len() } else { 1 }) {
                simulation.submit_operation(payee, &Operation::Resolve(chunk.to_vec()));
            }
        }
    }
}

fn build_reservation(index: u32, payee: BankId, now: Timestamp) -> Operation {
    let id = u128::from(index + 1).into();
    Operation::Transfers(vec![Transfer {
        is_two_phase: true,
        ..Transfer::new(id, payee, Amount(1), Currency::EUR, now)
    }])
}

fn start_banks_without_retries(
    node_count: usize,
    bottleneck: Bottleneck,
) -> Result<Simulation, Violation> {
    let mut config = build_sized_config(1, node_count, bottleneck);
    config.real_banks = config.real_banks.map(|banks| RealBanks {
        retry_delay: None,
        ..banks
    });
    start_banks(config)
}

fn run_scenario(scenario: Scenario) -> Result<Measurement, Violation> {
    let mut simulation = start_banks_without_retries(scenario.node_count, scenario.bottleneck)?;
    if scenario.payee_transfers_per_s > 0 {
        simulation.start_load(Load {
            payers: Some(FIRST_PAYEE..=FIRST_PAYEE),
            ..Load::new(scenario.payee_transfers_per_s.into())
        });
    }
    let end = simulation.now() + from_s(DURATION_S.into());
    let mut payees = Payees::default();
    let reservations_per_step = RESERVATIONS_PER_S / STEPS_PER_S;
    for step in 0..(DURATION_S + 4) * STEPS_PER_S {
        if step < DURATION_S * STEPS_PER_S {
            for index in step * reservations_per_step..(step + 1) * reservations_per_step {
                let payee = BankId(FIRST_PAYEE + index % scenario.payee_count);
                let reservation = build_reservation(index, payee, simulation.wall_time());
                simulation.submit_operation(BankId(1 + index % PAYER_COUNT), &reservation);
            }
        }
        simulation.run_for(from_s(1) / STEPS_PER_S)?;
        payees.accept_new_reservations(&mut simulation, scenario.is_batched);
    }
    let start = end - from_s(MEASURED_DURATION_S.into());
    let accepted_times = payees.accepted_at.values();
    let measured_count = accepted_times
        .filter(|it| start < **it && **it <= end)
        .count();
    let delays = (payees.accepted_at.iter()).map(|(key, time)| *time - payees.reserved_at[key]);
    Ok(Measurement {
        acceptances_per_s: measured_count as u32 / MEASURED_DURATION_S,
        unaccepted_count: payees.reserved_at.len() - payees.accepted_at.len(),
        max_acceptance_delay: delays.max().unwrap_or_default(),
        max_small_wait: find_longest_small_wait(&simulation),
    })
}

/// Compares `scenario` with the same load for as many payees as payers.
fn check_scenario(scenario: Scenario) -> TestResult {
    let control = run_scenario(Scenario {
        payee_count: PAYER_COUNT,
        ..scenario
    })?;
    assert!(
        control.acceptances_per_s >= CAPACITY_PER_S / 3,
        "the control completes too few transfers: {control:?}"
    );
    let result = run_scenario(scenario)?;
    assert!(
        result.acceptances_per_s >= control.acceptances_per_s * 9 / 10
            && result.unaccepted_count == 0
            && result.max_acceptance_delay < from_s(3),
        "the overload starves the acceptances of one payee: {result:?}, and {control:?} with many payees"
    );
    assert!(
        result.max_small_wait < from_s(2),
        "a small bank waits: {result:?}"
    );
    Ok(())
}

#[test]
fn overload_completes_as_many_two_phase_transfers_for_one_payee_as_for_many() -> TestResult {
    check_scenario(ONE_PAYEE)
}

/// A gateway's requests of many decisions cost the executors no more than single ones.
#[test]
fn overload_of_the_executors_completes_the_batched_acceptances_of_one_payee() -> TestResult {
    check_scenario(Scenario {
        bottleneck: Bottleneck::Execution,
        is_batched: true,
        ..ONE_PAYEE
    })
}

#[test]
fn payee_whose_own_payments_exceed_its_share_accepts_every_reservation() -> TestResult {
    check_scenario(Scenario {
        payee_transfers_per_s: CAPACITY_PER_S / 3,
        ..ONE_PAYEE
    })
}

/// The lanes of f+2 nodes cannot carry half of the load.
#[test]
fn acceptances_of_one_payee_overflow_to_all_of_13_nodes() -> TestResult {
    check_scenario(Scenario {
        node_count: 13,
        bottleneck: Bottleneck::Execution,
        payee_transfers_per_s: CAPACITY_PER_S / 3,
        ..ONE_PAYEE
    })
}

/// Returns the ordered requests of two hostile banks, as a multiple of those of two correct ones beyond their share.
/// One reserves for the other, which floods the nodes with resolutions that end nothing.
fn measure_hostile_share(node_count: usize) -> Result<f64, Violation> {
    let (payer, payee) = (BankId(FIRST_PAYEE + 1), BankId(FIRST_PAYEE));
    let mut simulation = start_banks_without_retries(node_count, Bottleneck::Execution)?;
    simulation.start_load(Load {
        payers: Some(1..=PAYER_COUNT),
        ..Load::new((2 * CAPACITY_PER_S).into())
    });
    // The first second of an overload admits more than their shares from all banks.
    simulation.run_for(from_s(2))?;
    let mut first_block_index = 0;
    for step in 0..DURATION_S * STEPS_PER_S {
        if step == (DURATION_S - MEASURED_DURATION_S) * STEPS_PER_S {
            first_block_index = simulation.history().blocks().count();
        }
        for index in 5 * step..5 * (step + 1) {
            let created_at = simulation.wall_time();
            let reservation = build_reservation(index, payee, created_at);
            simulation.submit_operation(payer, &reservation);
            let id = u128::from(u32::MAX - index).into();
            let resolution = Resolution {
                key: TransferKey { payer, id },
                decision: Decision::Accept,
                created_at,
            };
            simulation.submit_operation(payee, &Operation::Resolve(vec![resolution]));
        }
        simulation.run_for(from_s(1) / STEPS_PER_S)?;
    }
    let count_requests = |banks: RangeInclusive<u32>| {
        let blocks = simulation.history().blocks().skip(first_block_index);
        let senders =
            (blocks.flat_map(|it| it.requests())).filter_map(|it| it.submitter().as_bank());
        senders.filter(|bank| banks.contains(&bank.0)).count() as f64 / banks.clone().count() as f64
    };
    Ok(count_requests(payee.0..=payer.0) / count_requests(1..=PAYER_COUNT))
}

#[test]
fn accomplices_gain_little_share_by_reservations_and_resolutions() -> TestResult {
    for node_count in [4, 13] {
        let share = measure_hostile_share(node_count)?;
        assert!(share < 1.5, "{share:.1} shares on {node_count} nodes");
    }
    Ok(())
}
