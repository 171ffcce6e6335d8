//! Runs every target on its seeds and on seeded mutations of them: no panic, no large allocation.
//!
//! `DIMORA_FUZZ_CASES` sets the number of mutations per target.

use std::panic::catch_unwind;

use dimora_fuzz::{TARGETS, Target};
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;

const DEFAULT_CASE_COUNT: usize = 1500;

/// The limit on the memory that one input holds at a time. No seed has more than 8 KiB.
const MAX_ALLOCATED_BYTES: u64 = 4 << 20;

const BOUNDARY_VALUES: [&[u8]; 7] = [
    &[0],
    &[1],
    &[0x80],
    &[0; 8],
    &[0xff; 4],
    &[0xff; 8],
    &[0xff, 0xff, 0xff, 0x7f],
];

fn mutate_input(input: &mut Vec<u8>, random: &mut ChaCha8Rng) {
    let offset = random.random_range(0..=input.len());
    let end = random.random_range(offset..=input.len().min(offset + 40));
    let mut overwrite = |bytes: &[u8]| {
        input[offset..]
            .iter_mut()
            .zip(bytes)
            .for_each(|(old, new)| *old = *new)
    };
    match random.random_range(0..10) {
        0..=2 => overwrite(BOUNDARY_VALUES.choose(random).unwrap()),
        3 => overwrite(&random.random::<[u8; 5]>()),
        4 => overwrite(&[random.random_range(b'0'..=b'9')]),
        5..=7 => input
            .iter_mut()
            .skip(offset)
            .take(1)
            .for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
        8 => drop(input.drain(offset..end)),
        _ => drop(input.splice(offset..offset, input[offset..end].to_vec())),
    }
}

fn check_bounded(target: &Target, input: &[u8]) -> bool {
    let mut result = Ok(false);
    let allocations =
        allocation_counter::measure(|| result = catch_unwind(|| (target.check_input)(input)));
    let describe = || format!("target {} on input {}", target.name, hex::encode(input));
    let allocated_bytes = allocations.bytes_max;
    assert!(
        allocated_bytes <= MAX_ALLOCATED_BYTES,
        "{} held {allocated_bytes} bytes",
        describe()
    );
    result.unwrap_or_else(|_| panic!("{} panicked", describe()))
}

fn fuzz_target(target: &Target, case_count: usize) {
    let seeds = (target.build_seeds)();
    for (index, seed) in seeds.iter().enumerate() {
        assert!(
            (target.check_input)(seed),
            "seed {index} of {} is refused",
            target.name
        );
    }
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..case_count {
        let mut input = seeds.choose(&mut random).unwrap().clone();
        for _ in 0..random.random_range(1..=3) {
            mutate_input(&mut input, &mut random);
        }
        accepted_count += usize::from(check_bounded(target, &input));
    }
    println!(
        "{}: {accepted_count} of {case_count} mutations accepted",
        target.name
    );
    assert!(
        (1..case_count).contains(&accepted_count),
        "{} has only one verdict",
        target.name
    );
}

#[test]
fn no_mutation_causes_a_panic_or_a_large_allocation() {
    let case_count =
        std::env::var("DIMORA_FUZZ_CASES").map_or(DEFAULT_CASE_COUNT, |text| text.parse().unwrap());
    std::thread::scope(|scope| {
        for target in TARGETS {
            // Opening a data directory costs as much as about 100 inputs of another target.
            let divisor = if target.name == "data_directory" {
                10
            } else {
                1
            };
            scope.spawn(move || fuzz_target(target, case_count / divisor));
        }
    });
}
