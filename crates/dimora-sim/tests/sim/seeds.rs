//! The quick fixed set of random runs, and the properties of the simulator itself.

use std::collections::BTreeSet;
use std::ops::Range;

use dimora_ledger::testing::derive_test_key;
use dimora_sim::{Load, Mix, RealBanks, Simulation, run_seed, run_seed_with};
use dimora_types::{BankId, Operation, Outcome, Submitter};

use crate::support::{TestResult, build_small_config, from_s};

/// Seeds that have failed. A change to the core shifts what a seed does, so each cause also has a
/// scripted test under its subject.
const FAILED_SEEDS: &[u64] = &[
    10, 23, 89, 90, 109, 170, 171, 180, 287, 436, 500, 1162, 1589, 2205, 3221, 5627, 13749, 14844,
    38622, 39817, 56621, 66197, 83953, 99284, 100_530, 103_662, 104_209, 107_764, 116_465, 126_261,
    202_574, 204_251, 211_731, 214_100, 221_190, 222_227, 226_817, 231_423, 231_653, 233_621,
    252_416, 252_947, 253_304, 255_140, 257_213, 261_767, 269_361, 272_871, 277_614, 285_381,
    291_436, 293_641, 295_976, 369_541, 400_565, 602_421, 700_090, 712_741, 717_216, 778_251,
    793_769, 801_122, 805_710, 911_966, 3_091_925,
];

/// A seed that draws the real client runs with the imitated banks too, whose resends are unlimited.
fn check_seeds(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        let mut has_real_banks = false;
        let run = run_seed_with(seed, |config| has_real_banks = config.real_banks.is_some());
        if let Err(violation) = run.result {
            panic!("`dimora-sim replay {seed}` fails: {violation}");
        }
        if has_real_banks
            && let Err(violation) = run_seed_with(seed, |config| config.real_banks = None).result
        {
            panic!("seed {seed} fails with `real_banks = None`: {violation}");
        }
    }
}

const fn get_quick_seeds(part: u64) -> Range<u64> {
    part * 30..(part + 1) * 30
}

#[test]
fn first_half_of_quick_set_passes() {
    check_seeds(get_quick_seeds(0));
}

#[test]
fn second_half_of_quick_set_passes() {
    check_seeds(get_quick_seeds(1));
}

#[test]
fn seeds_that_have_failed_pass() {
    check_seeds(FAILED_SEEDS.iter().copied());
}

#[test]
fn seed_replays_step_for_step() {
    let get_fingerprint = |seed| run_seed(seed, false).simulation.record().fingerprint;
    let fingerprints: Vec<_> = (0..6).map(get_fingerprint).collect();
    assert_eq!(
        fingerprints,
        (0..6).map(get_fingerprint).collect::<Vec<_>>()
    );
    assert_eq!(fingerprints.iter().collect::<BTreeSet<_>>().len(), 6);
}

/// Returns the name of an enum value's variant.
fn get_variant_name(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}")
        .chars()
        .take_while(char::is_ascii_alphabetic)
        .collect()
}

#[test]
fn workload_covers_every_ledger_operation() -> TestResult {
    let mut simulation = Simulation::new(build_small_config(1, 4));
    simulation.start_load(Load {
        mix: Mix::AllOperations,
        size: 1..=4,
        ..Load::new(150.0)
    });
    simulation.run_for(from_s(20))?;
    simulation.resign_primary(simulation.get_master_primary());
    simulation.run_for(from_s(1))?;

    let history = simulation.history();
    let requests = history.blocks().flat_map(|block| block.requests());
    let mut seen = BTreeSet::new();
    for (request, outcome) in requests.zip(history.outcomes()) {
        seen.insert(get_variant_name(outcome));
        match (request.decode_operation(), outcome) {
            (Operation::Admin(command), Outcome::Admin(Ok(_))) => {
                seen.insert(get_variant_name(&command.action));
            }
            (_, Outcome::Transfers(results)) => seen.extend(results.iter().map(|result| {
                let name = result.status.reason().unwrap_or(result.status.as_str());
                if result.is_duplicate && result.status.first_status().is_none() {
                    "duplicate"
                } else {
                    name
                }
                .to_owned()
            })),
            _ => {}
        }
    }
    let entries = history.reference().1.entries.values().flatten();
    seen.extend(entries.map(|entry| entry.kind.as_str().to_owned()));
    for entry in history.reference().1.entries.values().flatten() {
        seen.extend(entry.extras.return_of.map(|_| "returned".to_owned()));
        seen.extend(entry.extras.details.map(|_| "detailed".to_owned()));
    }
    let expected = "Transfers Accounts Transfer Bank AdminSequence Admin EvidenceRecorded \
        RegisterBank SuspendBank ResumeBank SetBankKey Fund Withdraw SetCreditLimit SetOperators \
        settled pending duplicate insufficient_funds id_conflict expired rejected_by_payee \
        linked_transfer_failed payer_suspended reservation release funding withdrawal \
        Pins DetailsKeys similar_id no_details_key returned detailed";
    let missing: Vec<_> = expected
        .split_whitespace()
        .filter(|name| !seen.contains(*name))
        .collect();
    assert!(
        missing.is_empty(),
        "the workload never produced {missing:?}"
    );
    Ok(())
}

/// The workload's operators replace the banks' keys at random times.
#[test]
fn payment_check_continues_under_a_new_key_of_its_bank() -> TestResult {
    let mut config = build_small_config(1, 4);
    config.real_banks = Some(RealBanks::default());
    let mut simulation = Simulation::new(config);
    simulation.start_load(Load {
        mix: Mix::AllOperations,
        ..Load::new(150.0)
    });
    let bank = Submitter::Bank(BankId(1));
    let first_key = derive_test_key(bank).public_key();
    let is_replaced = |it: &Simulation| {
        let directory = it.history().reference().0.directory();
        directory.authenticate(bank, &first_key).is_err()
    };
    assert!(simulation.run_until(from_s(60), is_replaced)?);
    // The bank signs with its first key until the operators have their receipt.
    simulation.check_payment(from_s(10))
}
