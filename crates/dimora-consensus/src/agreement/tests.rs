use dimora_types::{Cut, NodeId, Proof, Proposal, RuleVersion, Timestamp};

use super::*;
use crate::notice::{Notice, Notices};
use crate::testing::{create_environment, create_peers, sign_as, sign_vote_vector};

struct Fixture {
    env: Environment,
    peers: Peers,
    lanes: Lanes,
    agreement: Agreement,
    outbox: Outbox,
}

impl Fixture {
    /// Returns node 6 of 7.
    fn new() -> Self {
        let env = create_environment(NodeId(6), 7);
        Self {
            peers: create_peers(&env),
            lanes: Lanes::new(&env, &Cut::genesis(7), None, None),
            agreement: Agreement::new(&env, None, None),
            outbox: Outbox::default(),
            env,
        }
    }

    fn record_view_vote(&mut self, voter: u8, view: View) {
        let vote_vector = sign_vote_vector(&self.env, NodeId(voter), |it| {
            it.votes[0].voted_view = view.into()
        });
        self.agreement.record_votes(&vote_vector);
        self.peers.record_vote_vector(vote_vector);
        let Self {
            env, lanes, peers, ..
        } = self;
        let _ = self
            .agreement
            .advance_views(env, lanes, peers, &mut self.outbox);
    }

    fn offer_first_proposal(&mut self, time: Timestamp) -> Notices {
        let proposal = Proposal {
            rule_version: RuleVersion::CURRENT,
            instance: InstanceId::MASTER,
            view: InstanceView::default(),
            parent: Tip::GENESIS,
            cut: Cut::genesis(7),
            time: Some(time),
        };
        let proposal = sign_as(&self.env, self.agreement.master().primary(), proposal);
        self.agreement.handle_proposal(&self.env, proposal).unwrap()
    }

    /// Returns true if the watchdog is told of a proposal.
    fn advance_master(&mut self) -> bool {
        let Self {
            env,
            lanes,
            peers,
            outbox,
            ..
        } = self;
        let id = InstanceId::MASTER;
        let mut notices =
            self.agreement
                .advance_instance(env, id, Duration::ZERO, lanes, peers, outbox);
        self.agreement.cast_votes(env, id, outbox);
        matches!(notices.pop(), Some(Notice::ProposalCounted(_)))
    }
}

/// R1 and R2
#[test]
fn node_joins_f_plus_1_votes_for_a_view_and_enters_it_on_a_quorum() {
    let mut fixture = Fixture::new();
    for voter in 0..5 {
        fixture.record_view_vote(voter, View(1));
        let vote_count = voter + 1;
        let votes = fixture.agreement.master().votes();
        assert_eq!(votes.voted_view.master == View(1), vote_count >= 3);
        for instance in fixture.agreement.instances() {
            assert_eq!(instance.view().master == View(1), vote_count >= 5);
        }
    }
}

#[test]
fn f_nodes_cannot_choose_the_view_that_others_join() {
    let mut fixture = Fixture::new();
    for (voter, view) in [(0, 900), (1, 900), (2, 1)] {
        fixture.record_view_vote(voter, View(view));
    }
    assert_eq!(
        fixture.agreement.master().votes().voted_view.master,
        View(1)
    );
}

/// W1
#[test]
fn proposal_counts_only_once_this_node_can_vote_for_it() {
    let mut fixture = Fixture::new();
    let future_time = fixture.env.now.wall.saturating_add(Duration::from_secs(2));
    let _ = fixture.offer_first_proposal(future_time);
    assert!(!fixture.advance_master());
    assert!(!fixture.outbox.has_master_votes());

    fixture.env.now.wall = future_time;
    assert!(fixture.advance_master());
    assert!(fixture.outbox.has_master_votes());
    assert!(!fixture.advance_master());
}

#[test]
fn two_proposals_for_one_slot_are_a_proof_and_a_repeat_is_not() {
    let mut fixture = Fixture::new();
    let time = fixture.env.now.wall;
    assert!(fixture.offer_first_proposal(time).pop().is_none());
    assert!(fixture.offer_first_proposal(time).pop().is_none());
    let notice = fixture.offer_first_proposal(Timestamp(time.0 + 1)).pop();
    assert!(matches!(
        notice,
        Some(Notice::MisbehaviorFound(Proof::Misbehavior { .. }))
    ));
}
