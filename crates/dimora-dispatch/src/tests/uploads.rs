//! Large requests, on a slow uplink and through faulty entry nodes.

use std::time::Duration;

use super::model::{Mode, Model};
use super::{NO_QUORUM, RESEND_WINDOW, create_default_model, create_model};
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
fn unread_large_request_is_resent_by_500_ms() {
    for mode in [Mode::Paused, Mode::StallingUploads] {
        let submit_count = count_submits_after_500_ms(&mut create_default_model(), mode.clone());
        assert_eq!(submit_count, 2, "{mode:?}");
    }
}

#[test]
fn large_request_that_a_node_has_read_is_resent_by_1_s() {
    let mut model = create_default_model();
    assert_eq!(count_submits_after_500_ms(&mut model, Mode::Censoring), 1);
    model.run(500, 0);
    assert!(model.submit_count >= 2);
}

#[test]
fn censoring_entry_nodes_hold_a_burst_of_large_requests_at_most_1500_ms() {
    let shapes = [(2, 8192), (4, 8192), (4, 6000), (8, 3000), (12, 8192)];
    for ((request_count, transfer_count), small_count) in
        shapes.into_iter().flat_map(|it| [(it, 0), (it, 3)])
    {
        let mut model = create_default_model();
        model.run(3000, 9);
        run_bulk_requests(&mut model, request_count, transfer_count);
        model.results.clear();
        model.modes[..4].fill(Mode::Censoring);
        model.run(10, small_count);
        run_bulk_requests(&mut model, request_count, transfer_count);
        let case = format!("{request_count} x {transfer_count} beside {small_count}");
        assert_eq!(
            model.count_receipts(),
            request_count + small_count as usize,
            "{case}"
        );
        let wait = model.get_longest_wait();
        assert!(wait <= Duration::from_millis(1500), "{case}: {wait:?}");
    }
}

/// Correct nodes need 600 ms for these, as real ones do for four requests of 2 MB.
#[test]
fn censoring_entry_nodes_leave_time_for_the_copies_of_concurrent_large_requests() {
    for request_count in 2..=RESEND_WINDOW {
        let mut model = create_default_model();
        model.run(3000, 9);
        model.run(1000, 0);
        model.results.clear();
        model.latency = Duration::from_millis(600);
        model.modes[..4].fill(Mode::Censoring);
        run_bulk_requests(&mut model, request_count, 8192);
        assert_eq!(model.count_receipts(), request_count);
        let wait = model.get_longest_wait();
        assert!(
            wait <= Duration::from_millis(1500),
            "{request_count} censored requests wait {wait:?}"
        );
    }
}

/// The receipt of the first request makes the others look as if they waited behind it in the lane.
#[test]
#[should_panic(expected = "the censored requests wait")]
fn censor_that_orders_one_large_request_holds_the_others_at_most_1500_ms() {
    let mut model = create_default_model();
    model.run(3000, 9);
    model.run(1000, 0);
    model.results.clear();
    model.latency = Duration::from_millis(600);
    let request = model.create_bulk_request(8192);
    model.submit(request);
    model.run(100, 0);
    model.modes[..4].fill(Mode::Censoring);
    run_bulk_requests(&mut model, 3, 8192);
    assert_eq!(model.count_receipts(), 4);
    let wait = model.get_longest_wait();
    assert!(
        wait <= Duration::from_millis(1500),
        "the censored requests wait {wait:?}"
    );
}

/// The node orders all other requests at once.
#[test]
fn receipts_of_other_large_requests_give_a_censor_no_time() {
    let mut model = create_default_model();
    model.run(3000, 9);
    for _ in 0..12 {
        let request = model.create_bulk_request(6000);
        model.submit(request);
    }
    model.run(100, 0);
    let censored = model.create_bulk_request(130);
    model.censored_request = Some(censored.digest());
    model.submit(censored);
    for _ in 0..80 {
        let request = model.create_bulk_request(130);
        model.submit(request);
        model.run(100, 0);
    }
    let wait = model.get_longest_wait();
    assert!(wait <= Duration::from_millis(1500), "{wait:?}");
}

/// Each takes 600 ms, and small requests through other nodes overtake them.
#[test]
fn large_requests_that_their_node_is_relaying_are_sent_once() {
    let mut model = create_default_model();
    model.run(3000, 9);
    model.modes[0] = Mode::Delaying(Duration::from_millis(400));
    for _ in 0..3 {
        let request = model.create_bulk_request(8192);
        model.submit(request);
    }
    model.uplink_bytes_per_s = Some(1 << 30);
    model.run(100, 2);
    model.run(2000, 0);
    assert_eq!(model.count_receipts(), 14);
    assert!(model.uploaded_bytes < 3 << 20, "{}", model.uploaded_bytes);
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

/// Each burst needs several timeouts on its uplink, and the bank sends a single request per second beside it.
#[test]
fn burst_of_large_requests_crosses_any_uplink_once_and_at_its_rate() {
    let shapes = [(16, 8192), (200, 1000), (600, 120)];
    for (mbit_s, (request_count, transfer_count)) in [1, 2, 5, 20]
        .into_iter()
        .flat_map(|mbit_s| shapes.map(|shape| (mbit_s, shape)))
    {
        let case = format!("{request_count} x {transfer_count} transfers at {mbit_s} Mbit/s");
        let mut model = create_default_model();
        model.uplink_bytes_per_s = Some(mbit_s * 120_000);
        let mut byte_count = 0;
        for _ in 0..request_count {
            let request = model.create_bulk_request(transfer_count);
            byte_count += request.encoded_len();
            model.submit(request);
        }
        let duration_s = byte_count.div_ceil(mbit_s * 125_000 * 7 / 10);
        model.run(1000 * duration_s as u64, duration_s as u64);
        model.run(1000, 0);
        assert_eq!(model.count_receipts(), request_count + duration_s, "{case}");
        let uploaded_bytes = model.uploaded_bytes;
        assert!(
            uploaded_bytes <= byte_count * 13 / 10,
            "{case}: {uploaded_bytes} of {byte_count} bytes"
        );
    }
}

#[test]
fn requests_that_have_failed_are_not_uploaded() {
    for (mode, max_wait_s) in [
        (Mode::Paused, 5),
        (Mode::Refusing(NO_QUORUM), 4),
        (Mode::Down, 4),
    ] {
        let mut model = create_default_model();
        model.uplink_bytes_per_s = Some(625_000);
        model.modes.fill(mode.clone());
        run_bulk_requests(&mut model, 16, 8192);
        assert_eq!(model.results.len(), 16, "{mode:?}");
        let wait = model.get_longest_wait();
        assert!(
            wait <= Duration::from_secs(max_wait_s),
            "{mode:?}: {wait:?}"
        );
        model.run(100, 0);
        model.modes.fill(Mode::Correct);
        model.uploaded_bytes = 0;
        model.run(30_000, 0);
        assert_eq!(model.uploaded_bytes, 0, "{mode:?}");
    }
}

#[test]
fn queued_request_expires_once_all_of_its_calls_are_abandoned() {
    // The last column is the number of calls of the last request that get a receipt.
    for (earlier_count, call_count, abandoned_count, expected_count) in
        [(15, 1, 1, 0), (15, 2, 2, 0), (15, 2, 1, 2), (1, 1, 1, 1)]
    {
        let mut model = create_default_model();
        model.uplink_bytes_per_s = Some(625_000);
        for _ in 0..earlier_count {
            let request = model.create_bulk_request(8192);
            model.submit(request);
        }
        let request = model.create_bulk_request(8192);
        for _ in 0..call_count {
            model.submit(request.clone());
        }
        for _ in 0..abandoned_count {
            model.dispatcher.handle_abandoned_call(&request.digest());
        }
        model.run(60_000, 0);
        assert_eq!(
            (model.results.len(), model.count_receipts()),
            (earlier_count + call_count, earlier_count + expected_count),
            "{abandoned_count} of {call_count} calls abandoned, behind {earlier_count} requests"
        );
    }
}

#[test]
fn nodes_that_never_finish_reading_renew_a_timeout_for_a_bounded_time() {
    let mut model = create_default_model();
    model.modes.fill(Mode::StallingUploads);
    run_bulk_requests(&mut model, 16, 2000);
    model.run(6000, 0);
    assert_eq!((model.results.len(), model.count_receipts()), (16, 0));
}

#[test]
fn queued_request_that_is_submitted_twice_is_sent_once() {
    let mut model = create_default_model();
    let requests = [(); 2].map(|()| model.create_bulk_request(8192));
    for index in [0, 1, 1] {
        model.submit(requests[index].clone());
    }
    model.run(400, 0);
    assert_eq!((model.count_receipts(), model.submit_count), (3, 2));
}

#[test]
fn entry_nodes_that_confirm_uploads_late_throttle_a_bank_for_two_seconds_each() {
    let mut model = create_default_model();
    model.run(3000, 30);
    model.modes[..4].fill(Mode::DelayingPongs(Duration::from_millis(150)));
    run_bulk_requests(&mut model, 1000, 120);
    assert_eq!(model.count_receipts(), 1030);
    let wait = model.get_longest_wait();
    assert!(wait <= Duration::from_secs(8), "{wait:?}");
}
