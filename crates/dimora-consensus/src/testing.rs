//! Builds the components of one of four nodes, so that each can be tested without a replica.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Ack, Batch, Committee, Digest, Height, InstanceProgress, LaneHeight, LaneTip, NodeId, Progress,
    Role, SecretKey, Signable, Signed, SignedBatch, SignedVoteVector, Timestamp, Tip, VoteVector,
    Votes,
};

use crate::agreement::Agreement;
use crate::api::Now;
use crate::config::Config;
use crate::context::Context;
use crate::instance::Instance;
use crate::lane::Lane;
use crate::lanes::Lanes;
use crate::peers::Peers;

fn get_key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.0; 32])
}

pub fn sign_as<T: Signable>(node: NodeId, content: T) -> Arc<Signed<T>> {
    Arc::new(Signed::sign(
        content,
        node,
        &get_key(node),
        &Digest::default(),
    ))
}

pub fn sign_batch(owner: NodeId, parent: LaneTip) -> Arc<SignedBatch> {
    sign_as(
        owner,
        Batch::new(owner, parent, Timestamp::default(), Vec::new()),
    )
}

/// Returns a vote vector without acks, which has `votes` in both instances.
pub fn sign_vote_vector(node: NodeId, sequence: u64, votes: Votes) -> Arc<SignedVoteVector> {
    sign_as(
        node,
        VoteVector {
            sequence,
            acks: vec![Ack::default(); 4],
            votes: vec![votes; 2],
        },
    )
}

/// Returns a voting node at genesis, whose peers have just announced that they vote.
pub fn create_components(node: NodeId) -> (Lanes, Agreement, Peers, Context) {
    let keys = [0, 1, 2, 3].map(|index| (get_key(NodeId(index)).public_key(), "region"));
    let committee = Arc::new(Committee::new(Digest::default(), &keys).unwrap());
    let config = Config::default();
    let lanes = committee
        .nodes()
        .map(|id| Lane::new(id, 4, Tip::GENESIS, Ack::default()));
    let lanes = Lanes::new(lanes.collect(), &config);
    let instances = committee
        .instances()
        .map(|id| Instance::new(id, committee.clone(), Votes::default(), &config));
    let agreement = Agreement::new(instances.collect(), None);
    let mut peers = Peers::new(&committee);
    let now = Now {
        uptime: Duration::ZERO,
        wall: Timestamp::default(),
    };
    let mut context = Context::new(config, committee, node, get_key(node), 1, now);
    context.role = Role::Voting;
    context.has_quorum = true;
    set_uptime(0, &mut peers, &mut context);
    (lanes, agreement, peers, context)
}

/// Moves the clock, and keeps the peers responsive.
pub fn set_uptime(uptime_ms: u64, peers: &mut Peers, context: &mut Context) {
    context.now.uptime = Duration::from_millis(uptime_ms);
    let progress = Arc::new(Progress {
        uptime_ms,
        clock: context.now.wall,
        role: Role::Voting,
        heartbeat_lanes: Vec::new(),
        certified_heights: vec![LaneHeight(0); 4],
        instances: vec![InstanceProgress::default(); 2],
        block_height: Height(0),
        first_block_height: Height(0),
        rule_version: 0,
        process_id: 0,
        duplicated_nodes: Vec::new(),
        replaced_key_count: 0,
        era: 0,
        echoes: Vec::new(),
        echo_ages_ms: Vec::new(),
        sync_time_ms: 0,
    });
    for node in context
        .committee
        .nodes()
        .filter(|node| *node != context.node)
    {
        peers[node].is_connected = true;
        peers[node].record_progress(progress.clone(), context.now.uptime);
    }
}
