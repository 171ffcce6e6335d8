use dimora_types::{Cut, ProbeResponse, View};

use super::*;
use crate::testing::{create_environment, create_peers, from_ms, sign_vote_vector};

const NONCE: u128 = 9;
const STORED_SEQUENCE: u64 = 10;

struct Fixture {
    env: Environment,
    lanes: Lanes,
    agreement: Agreement,
    recovery: Recovery,
}

impl Fixture {
    /// Returns node 0 of 7.
    fn new(is_damaged: bool, has_voted: bool) -> Self {
        let mut env = create_environment(NodeId(0), 7);
        env.role = Role::Starting;
        Self {
            lanes: Lanes::new(&env, &Cut::genesis(7), None, None),
            agreement: Agreement::new(&env, None, None),
            recovery: Recovery::new(NONCE, is_damaged, has_voted),
            env,
        }
    }

    /// The answer comes from a peer that has never voted, apart from what `edit` sets.
    fn record_answer(&mut self, peer: u8, edit: impl FnOnce(&Environment, &mut ProbeResponse)) {
        let Self { env, recovery, .. } = self;
        let mut response = ProbeResponse {
            nonce: NONCE,
            newest_vote_vector: None,
            own_vote_vector: None,
            locks: Vec::new(),
        };
        edit(env, &mut response);
        if recovery
            .check_response(env, NodeId(peer), &response)
            .unwrap()
        {
            let master = self.agreement.master();
            let _ = recovery.record_response(env, NodeId(peer), &response, STORED_SEQUENCE, master);
        }
    }

    fn record_voter_answer(&mut self, peer: u8, view: View) {
        self.record_answer(peer, |env, response| {
            let vote_vector =
                sign_vote_vector(env, NodeId(peer), |it| it.votes[0].view = view.into());
            response.own_vote_vector = Some(vote_vector);
        });
    }

    /// Returns the role after a tick `elapsed_ms` later.
    fn advance_by(&mut self, elapsed_ms: u64) -> Option<Role> {
        self.env.now.uptime += from_ms(elapsed_ms);
        let Self {
            env,
            lanes,
            agreement,
            recovery,
        } = self;
        let peers = create_peers(env);
        let _ = recovery.advance(
            env,
            STORED_SEQUENCE,
            lanes,
            agreement,
            &peers,
            &mut Outbox::default(),
        );
        recovery.get_role()
    }
}

#[test]
fn intact_node_votes_after_2f_answers_and_a_wait_for_the_rest() {
    let mut fixture = Fixture::new(false, true);
    (1..4).for_each(|peer| fixture.record_voter_answer(peer, View(0)));
    fixture.record_answer(4, |_, response| response.nonce = NONCE + 1);
    fixture.advance_by(0);
    assert_eq!(fixture.advance_by(60_000), Some(Role::Starting));

    fixture.record_voter_answer(4, View(0));
    fixture.advance_by(0);
    assert_eq!(fixture.advance_by(749), Some(Role::Starting));
    assert_eq!(fixture.advance_by(1), None);
}

#[test]
fn one_newer_vote_vector_shows_a_loss() {
    for (sequence, role) in [
        (STORED_SEQUENCE, None),
        (STORED_SEQUENCE + 1, Some(Role::Recovering)),
    ] {
        let mut fixture = Fixture::new(false, true);
        (1..6).for_each(|peer| fixture.record_voter_answer(peer, View(0)));
        fixture.record_answer(6, |env, response| {
            response.newest_vote_vector =
                Some(sign_vote_vector(env, env.node, |it| it.sequence = sequence));
        });
        assert_eq!(fixture.advance_by(0), role);
    }
}

#[test]
fn node_that_never_voted_needs_f_plus_1_voters_or_the_authorization() {
    let start_beside_f_voters = || {
        let mut fixture = Fixture::new(false, false);
        (1..3).for_each(|peer| fixture.record_voter_answer(peer, View(0)));
        (3..7).for_each(|peer| fixture.record_answer(peer, |_, _| {}));
        assert_eq!(fixture.advance_by(60_000), Some(Role::Starting));
        fixture
    };
    let mut joining = start_beside_f_voters();
    joining.record_voter_answer(3, View(0));
    assert_eq!(joining.advance_by(0), None);

    let mut founding = start_beside_f_voters();
    founding.recovery.authorize_founding();
    assert_eq!(founding.advance_by(0), None);
}

#[test]
fn floor_needs_2f_plus_1_other_nodes_and_a_further_answer_discards_a_false_view() {
    let mut fixture = Fixture::new(true, false);
    let answers = [
        (900, None),
        (3, None),
        (2, None),
        (2, None),
        (2, Some(900)),
        (2, Some(3)),
    ];
    for (peer, (view, expected_view)) in (1..).zip(answers) {
        fixture.record_voter_answer(peer, View(view));
        fixture.advance_by(1000);
        let floor = fixture.agreement.master().vote_floor();
        assert_eq!(floor.map(|(view, _)| view.master), expected_view.map(View));
    }
    assert_eq!(fixture.advance_by(60_000), Some(Role::Recovering));
}
