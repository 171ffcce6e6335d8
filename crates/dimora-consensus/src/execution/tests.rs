use std::sync::Arc;

use dimora_types::{
    BlockHeader, Cut, Digest, InstanceId, NodeId, PeerMessage, Proposal, RuleVersion, Tip,
};

use super::committed::CommitProof;
use super::*;
use crate::agreement::Agreement;
use crate::api::{Effect, Envelope, HaltReason};
use crate::testing::{create_environment, create_peers, sign_as, take_effects};

struct Fixture {
    env: Environment,
    peers: Peers,
    lanes: Lanes,
    execution: Execution,
    outbox: Outbox,
}

impl Fixture {
    fn new() -> Self {
        let env = create_environment(NodeId(3), 4);
        Self {
            peers: create_peers(&env),
            lanes: Lanes::new(&env, &Cut::genesis(4), None, None),
            execution: Execution::new(&env, None),
            outbox: Outbox::default(),
            env,
        }
    }

    /// Records an empty proposal as committed, and delivers what it can.
    fn commit_proposal(
        &mut self,
        parent: Tip,
        time_ms: u64,
        proof: CommitProof,
    ) -> Arc<SignedProposal> {
        let Self {
            env,
            peers,
            lanes,
            execution,
            outbox,
        } = self;
        let agreement = Agreement::new(env, None, None);
        let proposal = Proposal {
            rule_version: RuleVersion::CURRENT,
            instance: InstanceId::MASTER,
            view: Default::default(),
            parent,
            cut: Cut::genesis(4),
            time: Some(Timestamp(time_ms)),
        };
        let proposal = sign_as(env, agreement.master().primary(), proposal);
        let _ = execution.record_committed(&proposal, proof, &agreement, lanes, outbox);
        let _ = execution.deliver_blocks(env, lanes, peers, outbox);
        proposal
    }

    fn execute_block(&mut self, height: Height) {
        let header = BlockHeader {
            height,
            time: Timestamp::default(),
            chain_hash: Digest::default(),
            state_hash: Digest::default(),
            outcome_root: Digest::default(),
        };
        self.execution
            .handle_executed(&self.env, header, false, &self.peers, &mut self.outbox);
    }

    fn take_replied_heights(&mut self) -> Vec<Height> {
        let effects = take_effects(&mut self.outbox).into_iter();
        let heights = effects.filter_map(|effect| match effect {
            Effect::Send(Envelope {
                message: PeerMessage::Reply(reply),
                ..
            }) => Some(reply.height),
            _ => None,
        });
        heights.collect()
    }
}

/// T1
#[test]
fn block_on_replies_alone_is_signed_only_once_a_commit_certificate_covers_it() {
    let mut fixture = Fixture::new();
    let first = fixture.commit_proposal(Tip::GENESIS, 1, CommitProof::Replies);
    fixture.execute_block(1);
    assert_eq!(fixture.take_replied_heights(), []);
    fixture.commit_proposal(first.tip(), 2, CommitProof::Votes);
    assert_eq!(fixture.take_replied_heights(), [1]);
}

/// T2
#[test]
fn reply_waits_until_every_key_is_confirmed() {
    let mut fixture = Fixture::new();
    fixture.peers.reset_key_lease(&fixture.env.committee);
    fixture.commit_proposal(Tip::GENESIS, 1, CommitProof::Votes);
    fixture.execute_block(1);
    assert_eq!(fixture.take_replied_heights(), []);
    fixture.peers.update_key_lease(&fixture.env);
    fixture
        .execution
        .send_replies(&fixture.env, &fixture.peers, &mut fixture.outbox);
    assert_eq!(fixture.take_replied_heights(), [1]);
}

#[test]
fn commit_certificate_that_contradicts_a_block_halts_the_node() {
    let mut fixture = Fixture::new();
    fixture.commit_proposal(Tip::GENESIS, 1, CommitProof::Replies);
    fixture.commit_proposal(Tip::GENESIS, 2, CommitProof::Votes);
    let effects = take_effects(&mut fixture.outbox);
    assert!(matches!(
        effects[..],
        [Effect::Halt(HaltReason::Forked { height: 1 })]
    ));
}
