use dimora_types::{Finding, LaneHeight, NodeId, Timestamp};

use super::*;
use crate::testing::*;

fn build_finding() -> Finding {
    Finding {
        rule: Rule::NoProgress,
        measured_ms: 5000,
        transfers_per_s: vec![0; 2],
        held_batches: Vec::new(),
        banks: Vec::new(),
        details: None,
    }
}

/// Three peers complain `spacing_ms` apart, and each complaint arrives `age_ms` later. This node complains
/// at `own_uptimes_ms`, before the first arrival. Returns true if it then votes to end the view.
fn run_complaints(
    spacing_ms: u64,
    age_ms: u64,
    own_uptimes_ms: impl IntoIterator<Item = u64>,
) -> bool {
    let (_, mut agreement, mut peers, mut context) = create_components(NodeId(3));
    let watchdog = Watchdog::new(
        context.config.watchdog.clone(),
        &context.committee,
        &[LaneHeight(0); 4],
        Duration::ZERO,
    );
    let mut replacement = Replacement::new(&context.committee, watchdog);
    for uptime_ms in own_uptimes_ms {
        set_uptime(uptime_ms, &mut peers, &mut context);
        replacement.send_complaint(build_finding(), false, &mut agreement, &peers, &mut context);
    }
    // Without this node's own complaint, a quorum needs all three peers.
    replacement.complaints[context.node.index()] = None;
    for peer in [0, 1, 2].map(NodeId) {
        let uptime_ms = u64::from(peer.0) * spacing_ms;
        set_uptime(uptime_ms + age_ms, &mut peers, &mut context);
        let complaint = sign_as(
            peer,
            Complaint {
                view: View(0),
                issued_at: Timestamp(0),
                finding: build_finding(),
            },
        );
        let result = replacement.handle_complaint(
            peer,
            complaint,
            uptime_ms,
            &mut agreement,
            &peers,
            &mut context,
        );
        assert_eq!(result, Ok(()));
    }
    agreement.master().votes().voted_view.master == View(1)
}

#[test]
fn complaints_end_a_view_only_if_a_quorum_is_live_at_once() {
    assert!(run_complaints(499, 0, []));
    assert!(!run_complaints(500, 0, []));
    assert!(!run_complaints(500, 0, [0]));
}

#[test]
fn delayed_complaint_counts_only_if_this_node_has_complained_since_its_issue() {
    assert!(run_complaints(0, 999, []));
    assert!(!run_complaints(0, 1000, []));
    assert!(!run_complaints(0, 1000, [1]));
    assert!(run_complaints(0, 9999, (0..9999).step_by(100)));
    assert!(!run_complaints(0, 10_000, (0..10_000).step_by(100)));
}

#[test]
fn complaint_that_queued_during_a_pause_of_this_node_does_not_count() {
    assert!(run_complaints(0, 1500, [0, 750, 1500]));
    assert!(!run_complaints(0, 1500, [0]));
    assert!(!run_complaints(0, 1500, [0, 1500]));
}
