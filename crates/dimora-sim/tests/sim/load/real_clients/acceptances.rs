//! An overload of two-phase transfers, whose payees accept each reservation as soon as it is ordered.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_sim::{Load, RealBanks, Simulation, Violation};
use dimora_types::{
    Amount, BankId, Currency, Decision, Operation, Resolution, Submitter, Transfer, TransferKey,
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
    seed: u64,
    node_count: usize,
    bottleneck: Bottleneck,
    payee_count: u32,
    /// The immediate transfers that the first payee offers.
    payee_transfers_per_s: u32,
    /// If set, a payee accepts all reservations of a step in one request, as a gateway does.
    is_batched: bool,
}

const ONE_PAYEE: Scenario = Scenario {
    seed: 1,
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

fn submit_reservation(simulation: &mut Simulation, index: u32, payee_count: u32) {
    let payee = BankId(FIRST_PAYEE + index % payee_count);
    let (id, now) = (u128::from(index + 1).into(), simulation.wall_time());
    let transfer = Transfer {
        is_two_phase: true,
        ..Transfer::new(id, payee, Amount(1), Currency::EUR, now)
    };
    let payer = BankId(1 + index % PAYER_COUNT);
    simulation.submit_operation(payer, &Operation::Transfers(vec![transfer]));
}

fn run_scenario(scenario: Scenario) -> Result<Measurement, Violation> {
    let mut config = build_sized_config(scenario.seed, scenario.node_count, scenario.bottleneck);
    config.real_banks = config.real_banks.map(|banks| RealBanks {
        retry_delay: None,
        ..banks
    });
    let mut simulation = start_banks(config)?;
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
                submit_reservation(&mut simulation, index, scenario.payee_count);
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
