//! Measures the unit costs of signatures, from which `docs/performance.md` derives the roofline.

use std::hint::black_box;
use std::time::Instant;

use dimora_types::{BatchVerifier, SecretKey, hash_value};

const SIGNATURE_COUNT: usize = 8192;

/// Prints the fastest of five runs, in microseconds per signature.
fn report_cost(name: &str, mut run: impl FnMut()) {
    let durations = (0..5).map(|_| {
        let started_at = Instant::now();
        run();
        started_at.elapsed()
    });
    let cost_us = durations.min().unwrap_or_default().as_secs_f64() * 1e6 / SIGNATURE_COUNT as f64;
    println!("{name}: {cost_us:.1} us");
}

fn main() {
    let keys: Vec<_> = (0..2400).map(|_| SecretKey::generate()).collect();
    let signed: Vec<_> = (0..SIGNATURE_COUNT)
        .map(|index| {
            // Inverse transform of a power law with exponent 1.2 over the ranks 1 to 2,400.
            let tail = 1.0 - rand::random::<f64>() * (1.0 - (keys.len() as f64).powf(-0.2));
            let key = &keys[tail.powf(-5.0) as usize - 1];
            let message = hash_value("benchmark", &(index as u64));
            (key.public_key(), message, key.sign(&message))
        })
        .collect();
    report_cost("sign", || {
        for (_, message, _) in &signed {
            black_box(keys[0].sign(message));
        }
    });
    report_cost("verify singly", || {
        assert!(
            signed
                .iter()
                .all(|(key, message, signature)| key.verify(message, signature))
        );
    });
    for batch_size in [4, 16, 64, 256, 512, 1024, 2048, 4096] {
        report_cost(&format!("verify in batches of {batch_size}"), || {
            for batch in signed.chunks(batch_size) {
                let mut verifier = BatchVerifier::default();
                batch
                    .iter()
                    .for_each(|(key, message, signature)| verifier.add(key, message, signature));
                assert!(verifier.verify());
            }
        });
    }
}
