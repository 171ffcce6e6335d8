//! An overload of two-phase transfers, whose payees accept each reservation as soon as it is ordered.

use std::collections::BTreeSet;

use dimora_sim::{RealBanks, Simulation, Violation};
use dimora_types::{
    Amount, BankId, Currency, Decision, Operation, Resolution, Submitter, Transfer, TransferKey,
};

use super::fixture::*;
use crate::support::*;

const PAYER_COUNT: u32 = 60;
const STEPS_PER_S: u32 = 100;
const DURATION_S: u32 = 5;
/// The pipeline fills in the first seconds, which do not count.
const MEASURED_DURATION_S: u32 = 3;
/// With their acceptances these are twice the capacity.
const RESERVATIONS_PER_S: u32 = CAPACITY_PER_S;

fn submit_reservation(simulation: &mut Simulation, index: u32, payee_count: u32) {
    let payee = BankId(PAYER_COUNT + 1 + index % payee_count);
    let (id, now) = (u128::from(index + 1).into(), simulation.wall_time());
    let transfer = Transfer {
        is_two_phase: true,
        ..Transfer::new(id, payee, Amount(1), Currency::EUR, now)
    };
    let payer = BankId(1 + index % PAYER_COUNT);
    simulation.submit_operation(payer, &Operation::Transfers(vec![transfer]));
}

/// Returns the number of acceptances that are ordered per second. No bank retries.
fn measure_acceptance_rate(payee_count: u32) -> Result<u32, Violation> {
    let mut config = build_config(1, Bottleneck::Signatures);
    config.real_banks = config.real_banks.map(|banks| RealBanks {
        retry_delay: None,
        ..banks
    });
    let mut simulation = start_banks(config)?;
    let (mut reserved_keys, mut accepted_keys) = (BTreeSet::new(), BTreeSet::new());
    let mut block_count = simulation.history().blocks().count();
    let reservations_per_step = RESERVATIONS_PER_S / STEPS_PER_S;
    for step in 0..DURATION_S * STEPS_PER_S {
        for index in step * reservations_per_step..(step + 1) * reservations_per_step {
            submit_reservation(&mut simulation, index, payee_count);
        }
        simulation.run_for(from_s(1) / STEPS_PER_S)?;
        let operations: Vec<_> = (simulation.history().blocks().skip(block_count))
            .inspect(|_| block_count += 1)
            .flat_map(|block| block.requests())
            .map(|request| (request.submitter(), request.decode_operation()))
            .collect();
        for operation in operations {
            match operation {
                (Submitter::Bank(payer), Operation::Transfers(transfers))
                    if transfers[0].is_two_phase
                        && reserved_keys.insert((payer, transfers[0].id)) =>
                {
                    let Transfer { id, payee, .. } = transfers[0];
                    let resolution = Resolution {
                        key: TransferKey { payer, id },
                        decision: Decision::Accept,
                        created_at: simulation.wall_time(),
                    };
                    simulation.submit_operation(payee, &Operation::Resolve(vec![resolution]));
                }
                (_, Operation::Resolve(resolutions))
                    if step >= (DURATION_S - MEASURED_DURATION_S) * STEPS_PER_S =>
                {
                    accepted_keys.insert((resolutions[0].key.payer, resolutions[0].key.id));
                }
                _ => {}
            }
        }
    }
    Ok(accepted_keys.len() as u32 / MEASURED_DURATION_S)
}

/// The fair queue charges each reservation to one of many payers, and every acceptance to the one payee.
#[test]
#[should_panic(expected = "the overload starves the acceptances of one payee")]
fn overload_completes_as_many_two_phase_transfers_for_one_payee_as_for_many() {
    let control_rate = measure_acceptance_rate(PAYER_COUNT).unwrap();
    assert!(
        control_rate >= CAPACITY_PER_S / 3,
        "the control completes only {control_rate} transfers/s"
    );
    let rate = measure_acceptance_rate(1).unwrap();
    assert!(
        rate >= control_rate * 9 / 10,
        "the overload starves the acceptances of one payee: {rate}/s, and {control_rate}/s with many payees"
    );
}
