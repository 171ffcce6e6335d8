//! The open cases of `load/cold_executors.rs`.

use crate::load::cold_executors::run_cold_nodes;
use crate::support::*;

/// A known issue: every quorum needs a cold node's acks, so the two warm nodes cannot serve the load.
#[test]
#[should_panic(expected = "banks wait for the cold nodes")]
fn more_than_f_cold_nodes_keep_no_bank_waiting() {
    let wait = run_cold_nodes(&[2, 3], 50).unwrap().get_longest_wait();
    assert!(wait < from_s(5), "banks wait for the cold nodes: {wait:?}");
}
