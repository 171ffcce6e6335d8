//! The admission policy against a model of the pipeline: one FIFO stage of fixed capacity, then a
//! constant delay for agreement. Time is simulated in steps of 1 ms.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{BankId, Refusal, Signature, SignedRequest, Submitter, UnsignedRequest};
use rand::SeedableRng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

use super::fixture::{BANK_COUNT, Fixture};
use crate::BankLimits;

const CAPACITY_PER_MS: usize = 12;
const AGREEMENT_MS: usize = 170;
const DURATION_MS: usize = 12_000;

#[derive(Debug, Default)]
struct Measurement {
    served_ratio: f64,
    /// Of the banks ranked 50 and below, each of which offers under 0.3% of the load.
    small_bank_refusal_count: usize,
    queue_delay_p50_ms: usize,
    queue_delay_max_ms: usize,
}

/// The service checks no signature, and signing would take most of the test's time.
fn create_request(fixture: &mut Fixture, bank: BankId) -> Arc<SignedRequest> {
    let key = fixture.directory.get_bank(bank).unwrap().public_key;
    let request = UnsignedRequest::new(Submitter::Bank(bank), key, &fixture.create_transfers(1));
    Arc::new(request.unwrap().with_signature(Signature([0; 64])))
}

/// Offers `load_ratio` times the capacity from banks with Zipf 1.2 weights, which never retry.
fn simulate_load(load_ratio: f64) -> Measurement {
    let mut fixture = Fixture::with_limits(BankLimits::default(), 12 << 20);
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let ranks =
        WeightedIndex::new((1..=BANK_COUNT).map(|rank| f64::from(rank).powf(-1.2))).unwrap();
    let mut queue = VecDeque::new();
    let mut agreement = VecDeque::new();
    let mut delays_ms = Vec::new();
    let mut small_bank_refusal_count = 0;
    for time_ms in 0..DURATION_MS {
        for _ in 0..(load_ratio * CAPACITY_PER_MS as f64) as usize {
            let bank = ranks.sample(&mut random) as u32 + 1;
            let request = create_request(&mut fixture, BankId(bank));
            match fixture.submit_request(&request) {
                Ok(()) => queue.push_back((time_ms, request)),
                Err(_) => small_bank_refusal_count += usize::from(bank >= 50),
            }
        }
        for (queued_at_ms, request) in queue.drain(..CAPACITY_PER_MS.min(queue.len())) {
            delays_ms.push(time_ms - queued_at_ms);
            agreement.push_back((time_ms + AGREEMENT_MS, request));
        }
        while let Some((_, request)) = agreement.pop_front_if(|(due_ms, _)| *due_ms <= time_ms) {
            // A refusal releases the share as a receipt does, and needs no block.
            (fixture.shard).handle_refusal(&request, &Refusal::NotReady, fixture.now);
        }
        let oldest_ms = queue
            .front()
            .map_or(time_ms, |(queued_at_ms, _)| *queued_at_ms);
        (fixture.limits.queue_delays.admission_ms).set_usage(time_ms - oldest_ms);
        fixture.advance_time(Duration::from_millis(1));
        fixture.take_events();
    }
    delays_ms.sort_unstable();
    Measurement {
        served_ratio: delays_ms.len() as f64 / (CAPACITY_PER_MS * DURATION_MS) as f64,
        small_bank_refusal_count,
        queue_delay_p50_ms: delays_ms[delays_ms.len() / 2],
        queue_delay_max_ms: delays_ms[delays_ms.len() - 1],
    }
}

#[test]
fn overload_keeps_the_pipeline_busy_its_queue_short_and_small_banks_served() {
    for load_ratio in [1.25, 2.0, 4.0] {
        let measurement = simulate_load(load_ratio);
        println!("{load_ratio}x: {measurement:?}");
        assert!(measurement.served_ratio >= 0.9);
        assert!(measurement.queue_delay_p50_ms <= 150);
        if load_ratio <= 2.0 {
            assert!(measurement.queue_delay_max_ms <= 700);
            assert_eq!(measurement.small_bank_refusal_count, 0);
        }
    }
}
