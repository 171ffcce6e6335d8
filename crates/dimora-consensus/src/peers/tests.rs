use dimora_types::{View, Votes};

use super::*;
use crate::testing::*;

const PEER: NodeId = NodeId(1);

/// Passes one vote vector per sequence number, each with other votes. Returns which of them count.
fn list_counted(sequences: &[u64]) -> Vec<bool> {
    let (_, _, mut peers, mut context) = create_components(NodeId(0));
    let mut counted = Vec::new();
    for (index, &sequence) in sequences.iter().enumerate() {
        let votes = Votes {
            voted_view: View(index as u64).into(),
            ..Votes::default()
        };
        let vote_vector = sign_vote_vector(PEER, sequence, votes);
        peers
            .handle_vote_vector(PEER, vote_vector, &context)
            .unwrap();
        let checked = peers.check_vote_vectors(&mut context).pop();
        counted.push(checked.is_some());
        checked.into_iter().for_each(|it| peers.set_vote_vector(it));
    }
    counted
}

#[test]
fn only_a_higher_sequence_number_replaces_a_vote_vector() {
    assert_eq!(list_counted(&[5, 5, 4, 6]), [true, false, false, true]);
}

#[test]
fn greatest_sequence_number_can_be_used_again() {
    assert_eq!(list_counted(&[u64::MAX, u64::MAX, 7]), [true, true, false]);
}

#[test]
fn relayed_vote_vector_is_rejected() {
    let (_, _, mut peers, context) = create_components(NodeId(0));
    let vote_vector = sign_vote_vector(PEER, 1, Votes::default());
    assert!(
        peers
            .handle_vote_vector(NodeId(2), vote_vector, &context)
            .is_err()
    );
    assert!(!peers.has_unchecked_vote_vectors());
}

#[test]
fn peer_stops_counting_as_a_voter_when_its_announcements_end() {
    let (_, _, peers, _) = create_components(NodeId(0));
    let uptimes = [
        RESPONSE_TIMEOUT - Duration::from_millis(1),
        RESPONSE_TIMEOUT,
    ];
    assert_eq!(
        uptimes.map(|uptime| peers.count_voting_nodes(Role::Voting, uptime)),
        [4, 1]
    );
}
