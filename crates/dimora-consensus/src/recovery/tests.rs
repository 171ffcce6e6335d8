use dimora_types::{Timestamp, Votes};

use super::*;
use crate::testing::*;

const NODE: NodeId = NodeId(0);

/// Node 0 starts at sequence 10. Each entry is a peer and the sequence of node 0 that it shows.
fn run_start(answers: &[(u8, u64)]) -> (Recovery, GroupCommitter) {
    let (mut lanes, mut agreement, peers, mut context) = create_components(NODE);
    assert_eq!(
        context.now.wall,
        Timestamp(0),
        "the clock must not raise the sequence"
    );
    let stored = sign_vote_vector(NODE, 10, Votes::default());
    let mut committer = GroupCommitter::new(Some(stored.content()), Some(stored.content()));
    let mut recovery = Recovery::new(false, false, LaneHeight(0));
    for &(peer, sequence) in answers {
        let response = RecoveryResponse {
            nonce: context.nonce,
            newest_vote_vector: Some(sign_vote_vector(NODE, sequence, Votes::default())),
            own_vote_vector: None,
            locks: Vec::new(),
        };
        let result = recovery.handle_recovery_response(
            NodeId(peer),
            &response,
            &lanes,
            &mut agreement,
            &peers,
            &mut committer,
            &mut context,
        );
        assert_eq!(result, Ok(()));
    }
    recovery.advance_recovery(
        &mut lanes,
        &mut agreement,
        &peers,
        &mut committer,
        &mut context,
    );
    (recovery, committer)
}

#[test]
fn newer_vote_vector_in_a_second_response_of_one_peer_shows_the_loss() {
    let (recovery, _) = run_start(&[(1, 10), (1, 11), (2, 10), (3, 10)]);
    assert_eq!(recovery.get_role(), Some(Role::Recovering));
}

#[test]
fn start_waits_for_the_last_peer_and_skips_the_sequences_that_peers_may_have_forgotten() {
    assert_eq!(
        run_start(&[(1, 10), (2, 10)]).0.get_role(),
        Some(Role::Starting)
    );
    let (recovery, committer) = run_start(&[(1, 10), (2, 9), (3, 10)]);
    assert_eq!(recovery.get_role(), None);
    assert_eq!(committer.sequence(), 10 + 16_384);
}
