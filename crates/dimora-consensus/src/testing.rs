//! Builders for the components' unit tests.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Ack, Committee, Digest, InstanceProgress, NodeId, Progress, Role, SecretKey, Signable, Signed,
    SignedVoteVector, Timestamp, VoteVector, Votes, convert_to_ms,
};

use crate::api::{Effect, Now};
use crate::config::Config;
use crate::environment::Environment;
use crate::outbox::Outbox;
use crate::peers::Peers;

fn derive_key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.0; 32])
}

/// Returns the environment of a voting node at uptime 0, in a cluster with a quorum.
pub fn create_environment(node: NodeId, node_count: u8) -> Environment {
    let keys = (0..node_count).map(|index| (derive_key(NodeId(index)).public_key(), "region"));
    let committee = Committee::new(Digest::default(), &keys.collect::<Vec<_>>()).unwrap();
    Environment {
        config: Config::default(),
        committee: Arc::new(committee),
        node,
        key: derive_key(node),
        now: Now {
            uptime: Duration::ZERO,
            wall: Timestamp(1_800_000_000_000),
        },
        paused_duration: Duration::ZERO,
        role: Role::Voting,
        has_quorum: true,
        are_heartbeats_requested: false,
    }
}

pub const fn from_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn sign_as<T: Signable>(env: &Environment, signer: NodeId, content: T) -> Arc<Signed<T>> {
    let era_id = env.committee.era_id();
    Arc::new(Signed::sign(content, signer, &derive_key(signer), era_id))
}

/// Returns a vote vector that has no ack or vote apart from what `edit` sets.
pub fn sign_vote_vector(
    env: &Environment,
    signer: NodeId,
    edit: impl FnOnce(&mut VoteVector),
) -> Arc<SignedVoteVector> {
    let mut vote_vector = VoteVector {
        sequence: 1,
        acks: vec![Ack::default(); env.committee.node_count()],
        votes: vec![Votes::default(); env.committee.instance_count()],
    };
    edit(&mut vote_vector);
    sign_as(env, signer, vote_vector)
}

/// Connects `peer`, and records its announcement: that of a voting node at genesis, after `edit`.
pub fn record_announcement(
    env: &Environment,
    peer: NodeId,
    peers: &mut Peers,
    edit: impl FnOnce(&mut Progress),
) {
    let node_count = env.committee.node_count();
    let mut progress = Progress {
        uptime_ms: convert_to_ms(env.uptime()),
        clock: env.now.wall,
        role: Role::Voting,
        heartbeat_lanes: Vec::new(),
        certified_heights: vec![0; node_count],
        instances: vec![InstanceProgress::default(); env.committee.instance_count()],
        block_height: 0,
        first_block_height: 0,
        rule_version: 0,
        process_id: 0,
        duplicated_nodes: Vec::new(),
        key_changes: env.committee.count_key_changes(),
        echoed_uptimes_ms: vec![convert_to_ms(env.uptime()); node_count],
        sync_ms: 0,
    };
    edit(&mut progress);
    peers.set_connected(peer, true);
    peers.record_progress(env, peer, Arc::new(progress));
}

/// Returns peers that are all responsive, and that confirm every key.
pub fn create_peers(env: &Environment) -> Peers {
    let mut peers = Peers::new(&env.committee);
    for peer in env.committee.nodes().filter(|node| *node != env.node) {
        record_announcement(env, peer, &mut peers, |_| {});
    }
    peers.update_key_lease(env);
    peers
}

pub fn take_effects(outbox: &mut Outbox) -> Vec<Effect> {
    std::iter::from_fn(|| outbox.pop_effect()).collect()
}
