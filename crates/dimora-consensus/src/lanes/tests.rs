use std::time::Duration;

use dimora_types::{Height, NodeId, Tip};

use super::*;
use crate::testing::*;

/// The peers' acks can lie beyond this node's window, so it may never see a quorum that has stored the batch.
#[test]
fn node_that_is_no_verifier_checks_a_batch_that_stays_uncertified_for_a_second() {
    let (mut lanes, _, mut peers, mut context) = create_components(NodeId(3));
    let batch = sign_batch(NodeId(0), Tip::GENESIS);
    lanes.store_batch(
        StoredBatch::new(batch, false, crate::lane::Verification::NotStarted),
        &mut context,
    );
    let verified_at_ms = (0..2000).step_by(25).find(|uptime_ms| {
        set_uptime(*uptime_ms, &mut peers, &mut context);
        lanes.assign_verification(NodeId(0), &peers, &context);
        lanes.pace_acks(
            Height(0),
            Height(0),
            Duration::ZERO,
            Duration::ZERO,
            &context,
        );
        lanes.advance_lanes(None, &mut context);
        matches!(context.outbox.pop_effect(), Some(Effect::VerifyBatch(_)))
    });
    assert_eq!(verified_at_ms, Some(1025));
}
