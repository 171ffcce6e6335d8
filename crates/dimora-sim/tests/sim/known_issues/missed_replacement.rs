//! The open cases of `safety/revoked_locks/missed_replacement.rs`.

use std::time::Duration;

use crate::safety::revoked_locks::missed_replacement::{
    certify_abandoned_proposal, certify_abandoned_proposal_in_a_partition,
};

/// Known issue: with the f hostile nodes and the thief they are a quorum, which they cannot tell from a true one.
#[test]
#[should_panic(expected = "f nodes that have missed the replacement complete a false receipt")]
fn f_nodes_that_have_missed_the_key_replacement_sign_no_abandoned_proposal() {
    assert!(
        !certify_abandoned_proposal(false, false, 4).unwrap(),
        "f nodes that have missed the replacement complete a false receipt"
    );
}

/// Known issue: only `admin submit` lets the lease end before it sends a revocation.
#[test]
#[should_panic(expected = "a node within its lease completes a false receipt")]
fn node_that_is_cut_off_signs_no_abandoned_proposal_within_its_lease() {
    assert!(
        !certify_abandoned_proposal_in_a_partition(Duration::ZERO).unwrap(),
        "a node within its lease completes a false receipt"
    );
}
