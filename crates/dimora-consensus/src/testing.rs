//! Builders for the components' unit tests.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, Digest, NodeId, Role, SecretKey, Timestamp};

use crate::api::Now;
use crate::config::Config;
use crate::environment::Environment;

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
        role: Role::Voting,
        has_quorum: true,
        are_heartbeats_requested: false,
    }
}
