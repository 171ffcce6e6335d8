//! The bank's own machine sends only so many messages per second. The model's uplink stands for it.

use super::model::Model;
use crate::config::DispatchConfig;

const MESSAGES_PER_S: usize = 32;
const TRANSFER_COUNT: usize = 10;

fn create_busy_model(node_count: u8) -> Model {
    let mut model = Model::with_node_count(DispatchConfig::default(), node_count);
    let request_bytes = model.create_bulk_request(TRANSFER_COUNT).encoded_len();
    model.uplink_bytes_per_s = Some(MESSAGES_PER_S * request_bytes);
    model
}

/// Submits one request per `interval_ms`, and returns the number of receipts in that time.
fn run_requests(model: &mut Model, duration_ms: u64, interval_ms: u64) -> usize {
    model.results.clear();
    for _ in 0..duration_ms / interval_ms {
        let request = model.create_bulk_request(TRANSFER_COUNT);
        model.submit(request);
        model.run(interval_ms, 0);
    }
    model.count_receipts()
}

/// The copies must not delay the requests so much that those become overdue too.
#[test]
fn half_used_machine_recovers_from_a_short_stall_of_31_nodes() {
    let mut model = create_busy_model(31);
    run_requests(&mut model, 20_000, 60);
    assert_eq!(run_requests(&mut model, 12_000, 60), 200);
    model.is_stalled = true;
    run_requests(&mut model, 700, 60);
    model.is_stalled = false;
    run_requests(&mut model, 30_000, 60);
    let receipt_count = run_requests(&mut model, 12_000, 60);
    assert!(
        receipt_count >= 195,
        "the copies keep the machine busy: {receipt_count} of 200 requests settle"
    );
}

/// The bank offers three times what its machine can send. No node refuses, so only late barriers hold it back.
#[test]
fn overloaded_machine_settles_half_of_what_it_can_send() {
    let mut model = create_busy_model(13);
    let receipt_count = run_requests(&mut model, 80_000, 10);
    assert!(
        receipt_count >= 80 * MESSAGES_PER_S / 2,
        "the machine sends mostly in vain: {receipt_count} requests settle in 80 s"
    );
}
