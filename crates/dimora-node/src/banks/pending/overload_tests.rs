//! The admission policy against a model of the pipeline: one FIFO stage of fixed capacity, then a
//! constant delay for agreement. Time is simulated in steps of 1 ms.

use std::collections::VecDeque;

use dimora_types::{
    Amount, BankId, Currency, Operation, PublicKey, Signature, Timestamp, Transfer, TransferId,
    UnsignedRequest,
};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};

use super::*;

const BANK_COUNT: u32 = 200;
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

fn create_request(bank: u32, id: u128) -> SignedRequest {
    let id = TransferId(id.to_le_bytes());
    let transfer = Transfer::new(id, BankId(1), Amount(1), Currency::EUR, Timestamp(1));
    let operation = Operation::Transfers(vec![transfer]);
    let request = UnsignedRequest::new(
        Submitter::Bank(BankId(bank)),
        PublicKey([0; 32]),
        &operation,
    );
    request.unwrap().with_signature(Signature([0; 64]))
}

/// Offers `load_ratio` times the capacity from banks with Zipf 1.2 weights, which never retry.
fn simulate_load(load_ratio: f64) -> Measurement {
    let metrics = Metrics::new();
    let mut table = PendingTable::new(12 << 20, &metrics);
    let (outbox, _responses) = Outbox::create(metrics.limits.create("outbox", 1));
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let ranks =
        WeightedIndex::new((1..=BANK_COUNT).map(|rank| f64::from(rank).powf(-1.2))).unwrap();
    let (mut queue, mut agreement) = (VecDeque::new(), VecDeque::new());
    let (mut delays_ms, mut small_bank_refusal_count) = (Vec::new(), 0);
    for time_ms in 0..DURATION_MS {
        for _ in 0..(load_ratio * CAPACITY_PER_MS as f64) as usize {
            let bank = ranks.sample(&mut random) as u32 + 1;
            let request = create_request(bank, random.random());
            match table.register(&request, &outbox, Instant::now()) {
                Ok(_) => queue.push_back((time_ms, request.digest())),
                Err(_) => small_bank_refusal_count += usize::from(bank >= 50),
            }
        }
        for (queued_at_ms, digest) in queue.drain(..CAPACITY_PER_MS.min(queue.len())) {
            delays_ms.push(time_ms - queued_at_ms);
            agreement.push_back((time_ms + AGREEMENT_MS, digest));
        }
        while let Some((_, digest)) = agreement.pop_front_if(|(due_ms, _)| *due_ms <= time_ms) {
            table.remove(&digest);
        }
        let oldest_ms = queue
            .front()
            .map_or(time_ms, |(queued_at_ms, _)| *queued_at_ms);
        metrics.admission_delay_ms.set_usage(time_ms - oldest_ms);
        if time_ms % 100 == 0 {
            table.adjust_share(1.0);
        }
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
