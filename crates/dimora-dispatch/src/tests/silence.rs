//! Nodes that lose power, and so fall silent without closing their connections.

use std::time::Duration;

use super::create_default_model;
use super::model::{LATENCY, Mode, Model};

fn create_loaded_model(requests_per_s: u64) -> Model {
    let mut model = create_default_model();
    model.run(3000, 30);
    model.run(1000, requests_per_s);
    model
}

/// The master is among the silent nodes, so no receipt arrives before its replacement.
#[test]
fn requests_leave_silent_entry_nodes_during_a_stall() {
    for requests_per_s in [20, 500, 20_000] {
        let mut model = create_loaded_model(requests_per_s);
        model.modes[..4].fill(Mode::Paused);
        model.is_stalled = true;
        model.run(1800, requests_per_s * 18 / 10);
        model.is_stalled = false;
        model.run(2000, 0);
        assert_eq!(model.count_receipts(), model.results.len());
        assert_eq!(model.dispatcher.get_statistics().pending_count, 0);
        let wait = model.get_longest_wait();
        let max_wait = Duration::from_millis(1850) + LATENCY;
        assert!(wait <= max_wait, "{requests_per_s}/s: {wait:?}");
    }
}

#[test]
fn partition_or_pause_of_all_nodes_moves_no_request() {
    for silent_count in [5, 13] {
        let mut model = create_loaded_model(500);
        model.modes[..silent_count].fill(Mode::Paused);
        model.is_stalled = true;
        model.run(2000, 1000);
        let statistics = model.dispatcher.get_statistics();
        assert_eq!(statistics.move_count, 0, "{silent_count} silent nodes");
        assert!(statistics.resend_count <= 40, "{statistics:?}");
    }
}
