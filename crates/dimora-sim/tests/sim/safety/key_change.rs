//! One core whose peers are scripted, so that a stolen key can sign any sequence number.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{
    Config, Core, Effect, Envelope, Input, JournalRecord, Now, Replica, ReplicaOptions,
};
use dimora_types::{
    Committee, Digest, NodeId, PeerMessage, ProbeResponse, RecoveredState, SecretKey, Signed,
    SignedVoteVector, Timestamp, View, VoteVector, encode,
};

use crate::support::build_echo;

const PEER: NodeId = NodeId(1);

fn derive_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn build_committee(peer_key_seed: u8) -> Arc<Committee> {
    let nodes = [0, peer_key_seed, 2, 3].map(|seed| (derive_key(seed).public_key(), "region"));
    Arc::new(Committee::new(Digest::default(), &nodes).unwrap())
}

fn sign_vote_vector(key_seed: u8, sequence: u64) -> Arc<SignedVoteVector> {
    let vote_vector = VoteVector {
        sequence,
        acks: vec![Default::default(); 4],
        votes: vec![Default::default(); 2],
    };
    let key = derive_key(key_seed);
    Arc::new(Signed::sign(vote_vector, PEER, &key, &Digest::default()))
}

struct Driver {
    replica: Replica,
    now: Now,
}

impl Driver {
    fn new(recovered: RecoveredState) -> Self {
        let now = Now {
            uptime: Duration::ZERO,
            wall: Timestamp(1),
        };
        let options = ReplicaOptions {
            config: Config::default(),
            committee: build_committee(1),
            node: NodeId(0),
            key: derive_key(0),
            nonce: 0,
            cut_policy: None,
        };
        let mut replica = Replica::new(options, recovered, now).unwrap();
        replica.handle_input(Input::FoundingAuthorized, now);
        Self { replica, now }
    }

    /// Delivers `message` from `PEER`, and returns the probe response that follows, if any.
    fn deliver_message(&mut self, message: PeerMessage) -> Option<Arc<ProbeResponse>> {
        let from = PEER;
        self.replica
            .handle_input(Input::Message { from, message }, self.now);
        self.now.uptime += Duration::from_millis(100);
        let mut response = None;
        while let Some(effect) = self.replica.poll_effect(self.now) {
            // The peers confirm the node's keys.
            if let Effect::Send(Envelope {
                message: PeerMessage::Progress(own),
                ..
            }) = &effect
            {
                for from in [NodeId(2), NodeId(3)] {
                    let message = build_echo(own, NodeId(0));
                    self.replica
                        .handle_input(Input::Message { from, message }, self.now);
                }
            }
            let Effect::Persist { then_send, .. } = effect else {
                continue;
            };
            self.replica.handle_input(Input::Durable, self.now);
            for envelope in then_send {
                if let PeerMessage::ProbeResponse(sent) = envelope.message {
                    response = Some(sent);
                }
            }
        }
        response
    }

    /// Delivers `vote_vector`, and returns whether the core then holds it as the peer's newest.
    fn offer_vote_vector(&mut self, vote_vector: Arc<SignedVoteVector>) -> bool {
        self.deliver_message(PeerMessage::VoteVector(vote_vector.clone()));
        let response = self.deliver_message(PeerMessage::Probe { nonce: 1 });
        response.unwrap().newest_vote_vector == Some(vote_vector)
    }
}

#[test]
fn vote_vector_under_a_new_key_supersedes_any_sequence_number_of_a_stolen_key() {
    let mut driver = Driver::new(RecoveredState::default());
    driver.deliver_message(PeerMessage::Probe { nonce: 1 });
    assert!(driver.offer_vote_vector(sign_vote_vector(1, u64::MAX)));
    let input = Input::KeysChanged(build_committee(9));
    driver.replica.handle_input(input, driver.now);
    assert!(driver.offer_vote_vector(sign_vote_vector(9, 5)));
    assert!(!driver.offer_vote_vector(sign_vote_vector(9, 4)));
}

/// The orphan vote vector may have been sent, so the older one could give a recovering peer too low
/// a floor. The orphan without a new vote is the control.
#[test]
fn probe_response_shows_no_vote_vector_whose_votes_are_outdated() {
    for voted_view in [View(0), View(1)] {
        let encode_own = |vote_vector| {
            let own = Signed::sign(vote_vector, NodeId(0), &derive_key(0), &Digest::default());
            vec![encode(&JournalRecord::VoteVector(Arc::new(own)))]
        };
        let [whole, mut orphan] = [1, 2].map(|it| sign_vote_vector(0, it).content().clone());
        orphan.votes[0].voted_view = voted_view.into();
        let mut driver = Driver::new(RecoveredState {
            journal_records: encode_own(whole),
            orphan_records: encode_own(orphan),
            ..RecoveredState::default()
        });
        // The first response waits for the start's checkpoint.
        let probe = PeerMessage::Probe { nonce: 1 };
        let response = (0..2).find_map(|_| driver.deliver_message(probe.clone()));
        assert_eq!(
            response.unwrap().own_vote_vector.is_some(),
            voted_view == View(0)
        );
    }
}
