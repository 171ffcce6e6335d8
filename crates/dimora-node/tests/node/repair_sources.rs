//! A segment's repair gets past a peer whose responses the core accepts and storage cannot use.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dimora_consensus::{Admission, Core, Effect, Input, Now, Replica};
use dimora_storage::VerifyOptions;
use dimora_types::{NodeId, PeerMessage, ReplicaStatus, Signature, Signed, SignedRequest};

use crate::maintenance::{
    FIRST_SEGMENT_NAME, shrink_storage, start_with_history, wait_for_whole_ledger,
};

/// Returns true if it has changed the items.
type AlterItems = fn(&mut Vec<PeerMessage>) -> bool;

/// Alters every response of the first peer that supplies the repair.
struct FaultySupplier {
    core: Replica,
    supplier: Option<NodeId>,
    alter_items: AlterItems,
    was_altered: Arc<AtomicBool>,
}

impl Core for FaultySupplier {
    fn handle_input(&mut self, input: Input, now: Now) {
        self.core.handle_input(input, now);
    }

    fn submit_request(&mut self, request: Arc<SignedRequest>, now: Now) -> Admission {
        self.core.submit_request(request, now)
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        let mut effect = self.core.poll_effect(now)?;
        if let Effect::SegmentItems {
            response: Some(response),
            ..
        } = &mut effect
            && self.supplier.is_none_or(|peer| peer == response.peer)
            && (self.alter_items)(&mut response.items)
        {
            self.supplier = Some(response.peer);
            self.was_altered.store(true, Ordering::Relaxed);
        }
        Some(effect)
    }

    fn get_deadline(&self) -> Duration {
        self.core.get_deadline()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.core.get_status(now)
    }
}

async fn check_repair(alter_items: AlterItems) {
    let mut cluster = start_with_history().await;
    cluster.stop_node(1);
    let path = cluster.build_config(1).data_directory;
    std::fs::write(path.join(FIRST_SEGMENT_NAME), [0; 100]).unwrap();
    let was_altered = Arc::new(AtomicBool::new(false));
    cluster.start_node_with(1, |config, hooks| {
        shrink_storage(config, hooks);
        let was_altered = was_altered.clone();
        hooks.wrap_core = Box::new(move |core| {
            Box::new(FaultySupplier {
                core,
                supplier: None,
                alter_items,
                was_altered,
            })
        });
    });
    wait_for_whole_ledger(&cluster, &path, VerifyOptions::default()).await;
    assert!(was_altered.load(Ordering::Relaxed));
}

#[tokio::test]
async fn repair_excludes_a_peer_whose_proposals_are_invalid() {
    check_repair(|items| {
        for item in items.iter_mut() {
            let PeerMessage::Block { proposal, .. } = item else {
                return false;
            };
            let content = proposal.content().clone();
            *proposal = Arc::new(Signed::from_parts(
                proposal.signer(),
                content,
                Signature([0; 64]),
            ));
        }
        true
    })
    .await;
}

#[tokio::test]
async fn repair_excludes_a_peer_that_sends_only_the_last_batch() {
    check_repair(|items| {
        let has_batches = matches!(items[..], [PeerMessage::Batch(_), _, ..]);
        if has_batches {
            items.drain(..items.len() - 1);
        }
        has_batches
    })
    .await;
}
