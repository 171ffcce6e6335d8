//! Large requests, on a slow uplink and through faulty entry nodes.

use std::time::Duration;

use super::model::{Mode, Model};
use super::{RESEND_WINDOW, create_default_model, create_model};
use crate::config::DispatchConfig;

fn run_bulk_requests(model: &mut Model, request_count: usize, transfer_count: usize) {
    for _ in 0..request_count {
        let request = model.create_bulk_request(transfer_count);
        model.submit(request);
    }
    model.run(11_000, 0);
}

/// The first requests are resent by 500 ms, and their copies show that the uplink is slow.
#[test]
fn large_requests_cross_an_uplink_that_is_known_to_be_slow_once() {
    for (mbit_s, request_count, transfer_count) in [(3, 1, 8192), (2, 8, 1000)] {
        let mut model = create_default_model();
        model.uplink_bytes_per_s = Some(mbit_s * 125_000);
        run_bulk_requests(&mut model, request_count, transfer_count);
        assert_eq!(model.count_receipts(), request_count, "{mbit_s} Mbit/s");
        let upload_time = Duration::from_secs(1) * (request_count * transfer_count * 165) as u32
            / (mbit_s * 125_000) as u32;
        let wait = model.get_longest_wait();
        let max_wait = upload_time + Duration::from_millis(1600);
        assert!(wait <= max_wait, "{mbit_s} Mbit/s: {wait:?}");
        // Only the samples have copies, and at most f+1 each.
        let max_submit_count = request_count + 5 * request_count.min(RESEND_WINDOW);
        assert!(
            model.submit_count <= max_submit_count,
            "{mbit_s} Mbit/s: {}",
            model.submit_count
        );
        (model.submit_count, model.results) = (0, Vec::new());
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
        (Mode::Censoring, 4, 8192, 1500),
        (Mode::Paused, 1, 8192, 1500),
        (Mode::Paused, 4, 8192, 1500),
        (Mode::StallingUploads, 1, 8192, 1500),
        (Mode::StallingUploads, 4, 8192, 1500),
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

/// Returns the messages that one large request has caused 500 ms after its submission.
fn count_submits_after_500_ms(model: &mut Model, mode: Mode) -> usize {
    model.modes.fill(mode);
    model.submit_count = 0;
    let request = model.create_bulk_request(8192);
    model.submit(request);
    model.run(500, 0);
    model.submit_count
}

#[test]
fn large_request_is_resent_by_500_ms() {
    for mode in [Mode::Paused, Mode::StallingUploads, Mode::Censoring] {
        let submit_count = count_submits_after_500_ms(&mut create_default_model(), mode.clone());
        assert_eq!(submit_count, 2, "{mode:?}");
    }
}

#[test]
fn large_request_is_resent_by_500_ms_a_minute_after_the_uplink_was_slow() {
    let mut model = create_default_model();
    model.uplink_bytes_per_s = Some(375_000);
    run_bulk_requests(&mut model, 1, 8192);
    model.uplink_bytes_per_s = None;
    model.run(60_000, 0);
    let submit_count = count_submits_after_500_ms(&mut model, Mode::StallingUploads);
    assert_eq!(submit_count, 2);
}

/// The client cannot tell this node from the slow uplink.
#[test]
#[should_panic(expected = "the request is not resent")]
fn large_request_leaves_a_stalling_node_by_500_ms_on_a_slow_uplink() {
    let mut model = create_default_model();
    model.uplink_bytes_per_s = Some(375_000);
    run_bulk_requests(&mut model, 1, 8192);
    let submit_count = count_submits_after_500_ms(&mut model, Mode::StallingUploads);
    assert!(submit_count > 1, "the request is not resent");
}

/// Small requests wait behind the uploads, so their copies overtake them.
#[test]
fn small_requests_between_large_ones_do_not_fill_a_half_used_uplink() {
    let mut model = create_default_model();
    model.uplink_bytes_per_s = Some(500_000);
    for _ in 0..40 {
        let request = model.create_bulk_request(2048);
        model.submit(request);
        model.run(1200, 3);
    }
    model.run(11_000, 0);
    assert_eq!(model.count_receipts(), 40 * 4);
}

#[test]
fn large_requests_that_a_node_has_read_leave_it_although_the_uplink_was_slow() {
    let mut model = create_default_model();
    model.uplink_bytes_per_s = Some(375_000);
    run_bulk_requests(&mut model, 1, 8192);
    (model.uplink_bytes_per_s, model.results) = (None, Vec::new());
    model.modes[model.dispatcher.get_statistics().entry_node.index()] = Mode::Censoring;
    run_bulk_requests(&mut model, 200, 120);
    assert_eq!(model.count_receipts(), 200);
    let wait = model.get_longest_wait();
    assert!(wait <= Duration::from_millis(1500), "{wait:?}");
}

/// Requests of 11 kB have no pings, so a burst of them is moved and uploaded again.
#[test]
#[should_panic(expected = "small requests time out")]
fn burst_of_small_requests_does_not_fill_a_half_used_uplink() {
    let mut model = create_default_model();
    model.uplink_bytes_per_s = Some(500_000);
    for request_count in std::iter::once(100).chain([1; 300]) {
        for _ in 0..request_count {
            let request = model.create_bulk_request(70);
            model.submit(request);
        }
        model.run(50, 0);
    }
    model.run(11_000, 0);
    assert_eq!(model.count_receipts(), 400, "small requests time out");
}

/// A full uplink that drops the entry node's ping has the same effect as a pause of that node.
#[test]
fn copies_show_a_slow_uplink_while_the_entry_node_is_silent() {
    for bytes_per_ms in [200, 250] {
        let mut model = create_default_model();
        model.uplink_bytes_per_s = Some(bytes_per_ms * 1000);
        model.modes[0] = Mode::Paused;
        run_bulk_requests(&mut model, 3, 1000);
        assert_eq!(model.count_receipts(), 3, "{bytes_per_ms} bytes/ms");
    }
}

#[test]
fn longer_timeout_gives_a_stalling_node_no_more_time_after_a_slow_uplink() {
    let mut model = create_model(DispatchConfig {
        timeout: Duration::from_secs(60),
        ..DispatchConfig::default()
    });
    model.uplink_bytes_per_s = Some(375_000);
    run_bulk_requests(&mut model, 1, 8192);
    (model.uplink_bytes_per_s, model.results) = (None, Vec::new());
    model.modes[model.dispatcher.get_statistics().entry_node.index()] = Mode::StallingUploads;
    run_bulk_requests(&mut model, 1, 2000);
    assert_eq!(model.count_receipts(), 1);
    let wait = model.get_longest_wait();
    assert!(wait <= Duration::from_secs(4), "{wait:?}");
}

#[test]
#[should_panic(expected = "the request fails although it fits the timeout")]
fn request_crosses_an_uplink_of_200_kbit_s() {
    let mut model = create_default_model();
    model.uplink_bytes_per_s = Some(25_000);
    run_bulk_requests(&mut model, 1, 1000);
    assert_eq!(
        model.count_receipts(),
        1,
        "the request fails although it fits the timeout"
    );
}
