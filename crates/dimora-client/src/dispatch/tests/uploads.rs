//! Large requests, on a slow uplink and through faulty entry nodes.

use std::time::Duration;

use super::create_default_model;
use super::model::{Mode, Model};

fn run_bulk_requests(model: &mut Model, request_count: usize, transfer_count: usize) {
    for _ in 0..request_count {
        let request = model.create_bulk_request(transfer_count);
        model.submit(request);
    }
    model.run(11_000, 0);
}

#[test]
fn large_requests_cross_a_slow_uplink_once() {
    for (mbit_s, request_count, transfer_count) in [(3, 1, 8192), (2, 8, 1000)] {
        let mut model = create_default_model();
        model.uplink_bytes_per_s = Some(mbit_s * 125_000);
        run_bulk_requests(&mut model, request_count, transfer_count);
        let counts = (model.count_receipts(), model.submit_count);
        assert_eq!(counts, (request_count, request_count), "{mbit_s} Mbit/s");
    }
}

#[test]
fn copies_leave_room_on_a_slow_uplink_while_the_cluster_stalls() {
    let mut model = create_default_model();
    model.uplink_bytes_per_s = Some(500_000);
    model.is_stalled = true;
    for _ in 0..8 {
        let request = model.create_bulk_request(1000);
        model.submit(request);
    }
    model.run(3000, 0);
    model.is_stalled = false;
    model.run(4000, 0);
    assert_eq!(model.count_receipts(), 8);
}

#[test]
fn faulty_entry_nodes_hold_large_requests_for_a_bounded_time() {
    for (mode, faulty_count, transfer_count, max_wait_ms) in [
        (Mode::Censoring, 4, 8192, 2000),
        (Mode::Paused, 1, 8192, 1500),
        (Mode::Paused, 4, 8192, 2500),
    ] {
        let mut model = create_default_model();
        model.modes[..faulty_count].fill(mode.clone());
        run_bulk_requests(&mut model, 1, transfer_count);
        let (case, wait) = (
            format!("{faulty_count} x {mode:?}"),
            model.get_longest_wait(),
        );
        assert_eq!(model.count_receipts(), 1, "{case}");
        assert!(
            wait <= Duration::from_millis(max_wait_ms),
            "{case}: {wait:?}"
        );
    }
}
