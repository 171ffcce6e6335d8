use dimora_types::{BatchFilter, Cut, Fetch, Height, PeerMessage};

use super::*;
use crate::agreement::Agreement;
use crate::api::Effect;
use crate::execution::Execution;
use crate::group_commit::GroupCommitter;
use crate::lanes::Lanes;
use crate::local_state::borrow_local_state;
use crate::peers::Peers;
use crate::testing::{create_environment, create_peers, record_announcement, take_effects};

struct Fixture {
    env: Environment,
    peers: Peers,
    lanes: Lanes,
    agreement: Agreement,
    execution: Execution,
}

impl Fixture {
    /// Returns node 0 of 7, at genesis.
    fn new() -> Self {
        let env = create_environment(NodeId(0), 7);
        Self {
            peers: create_peers(&env),
            lanes: Lanes::new(&env, &Cut::genesis(7), None, None),
            agreement: Agreement::new(&env, None, None),
            execution: Execution::new(&env, None),
            env,
        }
    }

    fn record_claim(&mut self, peer: u8, block_height: Height, committed_height: Height) {
        record_announcement(&self.env, NodeId(peer), &mut self.peers, |progress| {
            progress.block_height = block_height;
            progress.instances[0].committed_height = committed_height;
        });
    }
}

/// W8
#[test]
fn node_stops_voting_only_behind_f_plus_1_claims_that_the_master_has_voted_for() {
    let mut fixture = Fixture::new();
    let mut synchronizer = Synchronizer::new(&fixture.env);
    let claims = [
        (1, 5000, false),
        (2, 5000, false),
        (3, 0, false),
        (4, 5000, true),
    ];
    for (peer, committed_height, is_far_behind) in claims {
        fixture.record_claim(peer, 5000, committed_height);
        synchronizer.fetch_blocks(borrow_local_state!(fixture), &mut Outbox::default());
        assert_eq!(synchronizer.block_sync().is_far_behind(), is_far_behind);
    }
}

/// T4
#[test]
fn peer_that_has_spent_its_budget_gets_only_the_end_of_its_answer() {
    let fixture = Fixture::new();
    let mut server = FetchServer::new(&fixture.env);
    let committer = GroupCommitter::new(10);
    let mut outbox = Outbox::default();
    let probes = std::iter::repeat_n(PeerMessage::Probe { nonce: 0 }, 200_000);
    server.serve_messages(&fixture.env, NodeId(1), probes, &committer, &mut outbox);
    assert!(outbox.take_held_messages().len() < 200_000);

    for peer in [NodeId(1), NodeId(2)] {
        let fetch = Fetch::Blocks {
            id: FetchId(4),
            first_height: 9,
            count: 32,
            filter: BatchFilter::default(),
        };
        server
            .handle_fetch(
                borrow_local_state!(fixture),
                peer,
                fetch,
                &committer,
                &mut outbox,
            )
            .unwrap();
    }
    let messages: Vec<_> = outbox
        .take_held_messages()
        .into_iter()
        .map(|it| it.message)
        .collect();
    assert!(matches!(
        messages[..],
        [PeerMessage::EndOfAnswer(FetchId(4))]
    ));
    let effects = take_effects(&mut outbox);
    assert!(matches!(
        effects[..],
        [Effect::ServeBlocks {
            peer: NodeId(2),
            count: 2,
            ..
        }]
    ));
}
