//! Reads the old ids of a request on a quorum of nodes before the request is ordered.
//!
//! Blocks execute in order, so every bank would wait for those reads. The entry node holds such a request, and
//! sends its keys to all nodes. Each reads the records on this thread, and keeps them for the block.
//! No outcome depends on it.
//!
//! T4: the entry nodes take turns, the thread reads during at most half of the time, and it has few reads in
//! flight, so that the syncs of the log wait behind few. `journal/old-id-prefetch.md` has the measurements.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{Envelope, Recipient};
use dimora_service::Submission;
use dimora_storage::list_request_keys;
use dimora_types::{IdLogKind, NodeId, PeerMessage, TransferKey};
use tokio_util::sync::CancellationToken;

use super::pacing::{STOP_POLL_INTERVAL, sleep_until_stop};
use super::prefetch_inbox::{HeldRequest, PrefetchInbox, PrefetchJob};
use crate::context::Context;
use crate::peers::OutboundLinks;

/// The keys of each log that one turn looks up.
const TURN_KEY_COUNT: usize = 128;

/// How often the thread looks for the peers' answers.
const ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The wait for the peers after this node's own reads is this long, and as long again as those took.
const MIN_PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// The results stay in memory for between one and two such periods.
const RESULT_LIFETIME: Duration = Duration::from_secs(20);

pub(super) struct IdPrefetcher<'a> {
    pub context: &'a Context,
    pub outbound: &'a OutboundLinks,
    /// Passes a request on to its signature check and to the lane.
    pub release_request: &'a dyn Fn(Submission),
}

impl IdPrefetcher<'_> {
    pub fn run(&self, stop_signal: &CancellationToken) {
        let mut expired_at = Instant::now();
        while !stop_signal.is_cancelled() {
            self.announce_requests();
            let timeout = match self.inbox().held_requests.lock().is_empty() {
                true => STOP_POLL_INTERVAL,
                false => ANSWER_POLL_INTERVAL,
            };
            if let Some((entry_node, job)) = self.inbox().jobs.take_message(timeout, |_| true) {
                let start = Instant::now();
                self.run_turn(entry_node, job);
                sleep_until_stop(start.elapsed(), stop_signal);
            }
            self.release_requests();
            if expired_at.elapsed() >= RESULT_LIFETIME {
                expired_at = Instant::now();
                self.context.preparer.expire_prefetched_keys();
            }
        }
    }

    fn inbox(&self) -> &PrefetchInbox {
        &self.context.repair_inbox.prefetch
    }

    fn announce_requests(&self) {
        let mut requests = Vec::new();
        for held in self.inbox().held_requests.lock().values_mut() {
            if !std::mem::replace(&mut held.is_announced, true) {
                requests.push(held.submission.request.clone());
            }
        }
        for request in requests {
            let keys = Arc::new(list_request_keys(&request));
            self.outbound.send(&Envelope {
                recipient: Recipient::All,
                message: PeerMessage::Prefetch(keys.clone()),
            });
            self.inbox().add_job(self.context.node, keys);
        }
    }

    fn run_turn(&self, entry_node: NodeId, mut job: PrefetchJob) {
        let lists = [&job.keys.window_keys, &job.keys.permanent_keys];
        for (log, keys) in IdLogKind::ALL.into_iter().zip(lists) {
            let keys: &[TransferKey] = keys.get(job.done_count..).unwrap_or_default();
            let turn_keys = &keys[..keys.len().min(TURN_KEY_COUNT)];
            match entry_node == self.context.node {
                true => self.context.preparer.prefetch_keys(log, turn_keys),
                false => self.context.preparer.prefetch_peer_keys(log, turn_keys),
            }
        }
        job.done_count += TURN_KEY_COUNT;
        let digest = job.keys.request_digest;
        if lists.iter().any(|keys| keys.len() > job.done_count) {
            self.inbox().jobs.push_message(entry_node, job);
        } else if entry_node != self.context.node {
            self.outbound.send(&Envelope {
                recipient: Recipient::Node(entry_node),
                message: PeerMessage::Prefetched(digest),
            });
        } else if let Some(held) = self.inbox().held_requests.lock().get_mut(&digest) {
            held.prefetched_at = Some(Instant::now());
        }
    }

    fn release_requests(&self) {
        let required_peer_count = self.context.cluster.committee().quorum() - 1;
        let is_ready = |held: &HeldRequest| {
            held.prefetched_at.is_some_and(|prefetched_at| {
                let timeout = MIN_PEER_TIMEOUT + (prefetched_at - held.held_at);
                held.ready_peers.len() >= required_peer_count || prefetched_at.elapsed() >= timeout
            })
        };
        let mut held_requests = self.inbox().held_requests.lock();
        let ready: Vec<_> = held_requests.extract_if(|_, held| is_ready(held)).collect();
        drop(held_requests);
        for (_, held) in ready {
            self.context.metrics.prefetched_requests.inc();
            (self.release_request)(held.submission);
        }
    }
}
