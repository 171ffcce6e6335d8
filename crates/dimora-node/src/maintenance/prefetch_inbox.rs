//! The work of the thread of `id_prefetch.rs`: requests with many old ids from this node's banks, and the keys
//! of such requests from its peers.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Instant;

use dimora_service::Submission;
use dimora_types::{Digest, MAX_QUEUED_STATE_MESSAGE_COUNT, NodeId, PeerMessage, RequestKeys};
use parking_lot::Mutex;

use super::peer_queues::PeerQueues;

/// Each has an entry in every node's queue for this one.
const MAX_HELD_REQUEST_COUNT: usize = MAX_QUEUED_STATE_MESSAGE_COUNT / 2;

/// The lookups for one request.
pub(super) struct PrefetchJob {
    pub keys: Arc<RequestKeys>,
    /// How many keys of each log have been looked up.
    pub done_count: usize,
}

pub(super) struct HeldRequest {
    pub submission: Submission,
    pub held_at: Instant,
    pub is_announced: bool,
    /// When this node ended its own lookups.
    pub prefetched_at: Option<Instant>,
    /// The peers that have ended theirs.
    pub ready_peers: BTreeSet<NodeId>,
}

#[derive(Default)]
pub struct PrefetchInbox {
    /// By entry node.
    pub(super) jobs: PeerQueues<PrefetchJob>,
    pub(super) held_requests: Mutex<HashMap<Digest, HeldRequest>>,
}

impl PrefetchInbox {
    /// Keeps `submission` from being ordered until a quorum has read its ids. Returns false if its bank
    /// already has as many of the slots as are free.
    pub fn hold_request(&self, submission: Submission) -> bool {
        let (mut held_requests, digest) = (self.held_requests.lock(), submission.request.digest());
        let submitter = submission.request.submitter();
        let is_own = |held: &&HeldRequest| held.submission.request.submitter() == submitter;
        let own_count = held_requests.values().filter(is_own).count();
        if own_count < MAX_HELD_REQUEST_COUNT - held_requests.len() {
            held_requests.entry(digest).or_insert(HeldRequest {
                submission,
                held_at: Instant::now(),
                is_announced: false,
                prefetched_at: None,
                ready_peers: BTreeSet::new(),
            });
        }
        held_requests.contains_key(&digest)
    }

    pub(super) fn add_job(&self, entry_node: NodeId, keys: Arc<RequestKeys>) {
        let done_count = 0;
        (self.jobs).push_message(entry_node, PrefetchJob { keys, done_count });
    }

    pub(super) fn offer_message(&self, peer: NodeId, message: &PeerMessage) {
        match message {
            PeerMessage::Prefetch(keys) => self.add_job(peer, keys.clone()),
            PeerMessage::Prefetched(digest) => {
                if let Some(held) = self.held_requests.lock().get_mut(digest) {
                    held.ready_peers.insert(peer);
                }
            }
            _ => {}
        }
    }
}
