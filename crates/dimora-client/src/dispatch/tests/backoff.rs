//! The back-off of resends while the whole cluster is slow.

use std::time::Duration;

use super::create_default_model;
use super::model::{Mode, Model};

/// Returns a client that has learned that every node takes 1.5 s.
fn create_slow_model() -> Model {
    let mut model = create_default_model();
    model.run(3000, 0);
    model
        .modes
        .fill(Mode::Delaying(Duration::from_millis(1300)));
    model.run(3000, 300);
    model
}

#[test]
fn slow_cluster_gets_each_request_once() {
    let mut model = create_slow_model();
    model.submit_count = 0;
    model.run(5000, 500);
    assert_eq!(model.submit_count, 500);
}

#[test]
fn censoring_nodes_gain_at_most_the_backoff() {
    let mut model = create_slow_model();
    model.modes.fill(Mode::Correct);
    model.modes[..4].fill(Mode::Censoring);
    model.run(5000, 500);
    model.run(1000, 0);
    assert_eq!(model.count_receipts(), 800);
    assert!(model.get_longest_wait() < Duration::from_secs(4));
}
