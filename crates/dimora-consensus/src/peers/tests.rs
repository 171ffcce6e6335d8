use dimora_types::KEY_LEASE_DURATION;

use super::*;
use crate::testing::{
    create_environment, create_peers, from_ms, record_announcement, sign_vote_vector,
};

/// T2
#[test]
fn key_stays_confirmed_against_f_claims_of_a_replacement_and_not_against_more() {
    let env = create_environment(NodeId(0), 7);
    let mut peers = create_peers(&env);
    let vote_vectors = [5, 6].map(|signer| sign_vote_vector(&env, NodeId(signer), |_| {}));
    for (claimant, is_confirmed) in [(1, true), (2, true), (3, false)] {
        record_announcement(&env, NodeId(claimant), &mut peers, |progress| {
            progress.key_changes.replaced_counts[6] = 1;
        });
        peers.update_key_lease(&env);
        let admits_vote_vector = |it| peers.key_lease().admits_vote_vector(it, &env.committee);
        assert!(admits_vote_vector(&vote_vectors[0]));
        assert_eq!(admits_vote_vector(&vote_vectors[1]), is_confirmed);
    }
}

/// T2
#[test]
fn lease_runs_from_the_echo_and_not_from_the_arrival() {
    let mut env = create_environment(NodeId(0), 4);
    let mut peers = create_peers(&env);
    env.now.uptime = KEY_LEASE_DURATION;
    for (echoed_ms, is_complete) in [(0, false), (1, true)] {
        for peer in (1..4).map(NodeId) {
            record_announcement(&env, peer, &mut peers, |it| {
                it.echoed_uptimes_ms[0] = echoed_ms
            });
        }
        peers.update_key_lease(&env);
        assert_eq!(peers.key_lease().is_complete(), is_complete);
    }
}

#[test]
fn f_nodes_cannot_raise_the_quorum_latency() {
    let env = create_environment(NodeId(0), 7);
    let mut peers = create_peers(&env);
    for (claimant, latency_ms) in [(1, 0), (2, 0), (3, 8000)] {
        record_announcement(&env, NodeId(claimant), &mut peers, |it| it.sync_ms = 4000);
        assert_eq!(
            peers.measure_quorum_latency(&env, Duration::ZERO),
            from_ms(latency_ms)
        );
    }
}
