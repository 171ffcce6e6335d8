//! The unanswered requests.
//!
//! Invariant: a request either has a holder, which is a node that it was sent to and that has not
//! failed it, or is in the queue.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Digest, NodeId, Refusal, SignedRequest};

use crate::api::{Link, ReceiptCallback};
use crate::node_set::NodeSet;

/// The order of the queue.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct QueueKey {
    /// Those about to time out go last: behind a long backlog, every request would otherwise be sent too
    /// late for its receipt.
    pub is_expiring: bool,
    /// The sequence number of the request's first attempt.
    pub priority: u64,
    pub sequence: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Holder {
    pub link: Link,
    pub sent_at: Duration,
}

pub(crate) struct PendingRequest {
    pub request: Arc<SignedRequest>,
    pub submitted_at: Duration,
    pub queue_key: QueueKey,
    /// More than one if the same request was submitted again while it was pending.
    pub callbacks: Vec<ReceiptCallback>,
    /// The nodes that call the request invalid, and their causes.
    pub refusals: Vec<(NodeId, Refusal)>,
    /// Set by the first lookup: the least latency that a node which calls it absent might offer.
    pub alternative_latency: Option<Duration>,
    /// The nodes that have called it absent.
    pub absent_at: NodeSet,
    /// The nodes that held it and gave no receipt. It is cleared at f+1, which include a correct one.
    pub failed_holders: NodeSet,
    /// The failures that took more than half of the resend delay.
    pub late_failure_count: u32,
    /// When a lookup first led to a resend.
    pub resent_at: Option<Duration>,
    /// In the order of sending.
    holders: Vec<Holder>,
    is_sent: bool,
    lookup_at: Option<Duration>,
}

impl PendingRequest {
    pub fn holders(&self) -> &[Holder] {
        &self.holders
    }

    pub fn is_held_by(&self, node: NodeId) -> bool {
        self.holders.iter().any(|holder| holder.link.node == node)
    }

    pub fn is_sent(&self) -> bool {
        self.is_sent
    }

    pub fn list_refusers(&self) -> NodeSet {
        self.refusals.iter().map(|(node, _)| *node).collect()
    }
}

#[derive(Default)]
pub(crate) struct RequestTable {
    /// By sequence number, so the oldest is first.
    requests: BTreeMap<u64, PendingRequest>,
    sequences: foldhash::HashMap<Digest, u64>,
    queued: BTreeSet<QueueKey>,
    queued_work: u64,
    total_work: u64,
    lookup_times: BTreeSet<(Duration, u64)>,
    next_sequence: u64,
    /// The requests before this one are expiring.
    first_timely_sequence: u64,
}

impl RequestTable {
    pub fn requests(&self) -> &BTreeMap<u64, PendingRequest> {
        &self.requests
    }

    pub fn queued(&self) -> &BTreeSet<QueueKey> {
        &self.queued
    }

    pub fn queued_work(&self) -> u64 {
        self.queued_work
    }

    pub fn total_work(&self) -> u64 {
        self.total_work
    }

    /// Returns the work of the requests that have a holder.
    pub fn get_held_work(&self) -> u64 {
        self.total_work - self.queued_work
    }

    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn find_sequence(&self, digest: &Digest) -> Option<u64> {
        self.sequences.get(digest).copied()
    }

    pub fn get_mut(&mut self, sequence: u64) -> Option<&mut PendingRequest> {
        self.requests.get_mut(&sequence)
    }

    /// The request starts in the queue. `priority` is that of an earlier attempt.
    pub fn insert(
        &mut self,
        request: Arc<SignedRequest>,
        callback: ReceiptCallback,
        priority: Option<u64>,
        now: Duration,
    ) {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.sequences.insert(request.digest(), sequence);
        let queue_key = QueueKey {
            is_expiring: false,
            priority: priority.unwrap_or(sequence),
            sequence,
        };
        self.queued.insert(queue_key);
        self.queued_work += request.compute_work();
        self.total_work += request.compute_work();
        let pending = PendingRequest {
            request,
            submitted_at: now,
            queue_key,
            alternative_latency: None,
            callbacks: vec![callback],
            refusals: Vec::new(),
            absent_at: NodeSet::default(),
            failed_holders: NodeSet::default(),
            late_failure_count: 0,
            resent_at: None,
            holders: Vec::new(),
            is_sent: false,
            lookup_at: None,
        };
        self.requests.insert(sequence, pending);
    }

    pub fn remove(&mut self, sequence: u64) -> Option<PendingRequest> {
        self.schedule_lookup(sequence, None);
        let pending = self.requests.remove(&sequence)?;
        self.sequences.remove(&pending.request.digest());
        self.total_work -= pending.request.compute_work();
        if self.queued.remove(&pending.queue_key) {
            self.queued_work -= pending.request.compute_work();
        }
        Some(pending)
    }

    /// Marks the requests that were submitted at or before `time`.
    pub fn mark_expiring(&mut self, time: Duration) {
        let unmarked = self.requests.range_mut(self.first_timely_sequence..);
        for (sequence, pending) in unmarked.take_while(|(_, it)| it.submitted_at <= time) {
            let is_queued = self.queued.remove(&pending.queue_key);
            // The caller of a retry will retry again, and then get the receipt.
            pending.queue_key.is_expiring = pending.queue_key.priority == *sequence;
            self.queued.extend(is_queued.then_some(pending.queue_key));
            self.first_timely_sequence = sequence + 1;
        }
    }

    pub fn add_holder(&mut self, sequence: u64, holder: Holder) {
        if let Some(pending) = self.requests.get_mut(&sequence) {
            pending.holders.push(holder);
            pending.is_sent = true;
            if self.queued.remove(&pending.queue_key) {
                self.queued_work -= pending.request.compute_work();
            }
        }
    }

    pub fn remove_holder(&mut self, sequence: u64, node: NodeId) -> Option<Holder> {
        let pending = self.requests.get_mut(&sequence)?;
        let index = pending.holders.iter().position(|it| it.link.node == node)?;
        let holder = pending.holders.remove(index);
        if pending.holders.is_empty() {
            self.queued.insert(pending.queue_key);
            self.queued_work += pending.request.compute_work();
            self.schedule_lookup(sequence, None);
        }
        Some(holder)
    }

    pub fn schedule_lookup(&mut self, sequence: u64, time: Option<Duration>) {
        if let Some(pending) = self.requests.get_mut(&sequence) {
            if let Some(previous) = std::mem::replace(&mut pending.lookup_at, time) {
                self.lookup_times.remove(&(previous, sequence));
            }
            self.lookup_times.extend(time.map(|time| (time, sequence)));
        }
    }

    /// Moves the next lookup of a request that has a holder forward to `time`.
    pub fn advance_lookup(&mut self, sequence: u64, time: Duration) {
        if self
            .requests
            .get(&sequence)
            .is_some_and(|it| it.lookup_at > Some(time))
        {
            self.schedule_lookup(sequence, Some(time));
        }
    }

    pub fn get_next_lookup_time(&self) -> Option<Duration> {
        self.lookup_times.first().map(|(time, _)| *time)
    }

    pub fn list_due_lookups(&self, time: Duration) -> Vec<u64> {
        let due = self.lookup_times.range(..=(time, u64::MAX));
        due.map(|(_, sequence)| *sequence).collect()
    }
}
