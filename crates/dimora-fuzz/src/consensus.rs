//! A starting replica, on arbitrary peer messages and on arbitrary journals.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Config, Core, Effect, Input, JournalRecord, Now, Replica, ReplicaOptions};
use dimora_ledger::testing::derive_test_key;
use dimora_types::*;

use crate::Target;
use crate::consensus_seeds::{build_journal, build_peer_messages};
use crate::samples::*;

pub const PEER_MESSAGE: Target = Target {
    name: "peer_message",
    check_input: check_peer_message,
    build_seeds: || build_peer_messages().iter().map(encode).collect(),
};

pub const JOURNAL: Target = Target {
    name: "journal",
    check_input: check_journal,
    build_seeds: || vec![encode(&build_journal())],
};

const MAX_EFFECT_COUNT: usize = 1000;

pub fn read_clocks(uptime_ms: u64) -> Now {
    Now {
        uptime: Duration::from_millis(uptime_ms),
        wall: Timestamp(TIME.0 + uptime_ms),
    }
}

pub fn start_replica(journal_records: Vec<Vec<u8>>) -> Option<Replica> {
    let node = NodeId(3);
    let options = ReplicaOptions {
        config: Config::default(),
        committee: Arc::new(CLUSTER.file.committee().clone()),
        node,
        key: derive_test_key(Submitter::Node(node)),
        nonce: 1,
        cut_policy: None,
    };
    let recovered = RecoveredState {
        journal_records,
        ..RecoveredState::default()
    };
    let mut replica = Replica::new(options, recovered, read_clocks(0)).ok()?;
    replica.handle_input(Input::FoundingAuthorized, read_clocks(0));
    for peer in (0..3).map(NodeId) {
        replica.handle_input(
            Input::Link {
                peer,
                is_connected: true,
            },
            read_clocks(0),
        );
    }
    Some(replica)
}

/// Lets the replica handle two ticks.
fn drain_effects(replica: &mut Replica) {
    for now in [100, 2000].map(read_clocks) {
        let mut effect_count = 0;
        while let Some(effect) = replica.poll_effect(now) {
            if let Effect::Persist { .. } = effect {
                replica.handle_input(Input::Durable, now);
            }
            effect_count += 1;
            assert!(
                effect_count < MAX_EFFECT_COUNT,
                "the replica emits effects without end"
            );
        }
        replica.get_status(now);
    }
}

/// The simulator's `Mutate` behaviour covers messages that are signed again, in a running cluster.
fn check_peer_message(input: &[u8]) -> bool {
    let Some(message) = decode_canonical::<PeerMessage>(input) else {
        return false;
    };
    let mut replica = start_replica(Vec::new()).expect("an empty journal is valid");
    replica.handle_input(
        Input::Message {
            from: NodeId(0),
            message,
        },
        read_clocks(1),
    );
    drain_effects(&mut replica);
    true
}

fn check_journal(input: &[u8]) -> bool {
    let Some(records) = decode_canonical::<Vec<JournalRecord>>(input) else {
        return false;
    };
    start_replica(records.iter().map(encode).collect())
        .as_mut()
        .map(drain_effects)
        .is_some()
}
