use dimora_types::{Cut, NodeId, PeerMessage};

use super::*;
use crate::agreement::Agreement;
use crate::lanes::Lanes;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::testing::{create_environment, create_peers, sign_vote_vector};

const PEER: NodeId = NodeId(1);

#[test]
fn only_the_newest_vote_vector_is_checked_and_an_older_one_is_answered_with_it() {
    let env = create_environment(NodeId(0), 4);
    let mut peers = create_peers(&env);
    let mut inbox = VoteVectorInbox::default();
    let answers = [5, 7, 7, 6].map(|sequence| {
        let vote_vector = sign_vote_vector(&env, PEER, |it| it.sequence = sequence);
        match inbox
            .handle_vote_vector(&env, PEER, vote_vector, &peers)
            .unwrap()
        {
            Some(PeerMessage::VoteVector(newest)) => Some(newest.sequence),
            _ => None,
        }
    });
    assert_eq!(answers, [None, None, None, Some(7)]);
    let counted = inbox.check_vote_vectors(&env, &mut peers, &mut Outbox::default());
    assert_eq!(counted.map(|it| it.sequence).collect::<Vec<_>>(), [7]);
}

/// T2
#[test]
fn vote_vector_under_an_unconfirmed_key_neither_counts_nor_blames_its_sender() {
    let env = create_environment(NodeId(0), 4);
    let mut peers = Peers::new(&env.committee);
    let mut inbox = VoteVectorInbox::default();
    let vote_vector = sign_vote_vector(&env, PEER, |_| {});
    inbox
        .handle_vote_vector(&env, PEER, vote_vector, &peers)
        .unwrap();
    let counted = inbox.check_vote_vectors(&env, &mut peers, &mut Outbox::default());
    assert_eq!(counted.count(), 0);
    assert_eq!(peers[PEER].invalid_message_count(), 0);
}

#[test]
fn start_on_an_empty_disk_passes_the_sequence_numbers_that_no_peer_shows() {
    let mut env = create_environment(NodeId(0), 4);
    let lanes = Lanes::new(&env, &Cut::genesis(4), None, None);
    let agreement = Agreement::new(&env, None, None);
    let mut outbox = Outbox::default();
    let mut first_signer = VoteVectorSigner::new(None, None);
    first_signer.resume_vote_vectors(&env, 0, &create_peers(&env), &mut outbox);
    for _ in 0..200 {
        first_signer.sign_vote_vector(&env, &lanes, &agreement, &mut outbox);
    }
    env.now.wall.0 += 1;
    let mut second_signer = VoteVectorSigner::new(None, None);
    second_signer.resume_vote_vectors(&env, 0, &create_peers(&env), &mut outbox);
    assert!(second_signer.sequence() > first_signer.sequence());
}
