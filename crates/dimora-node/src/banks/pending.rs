//! The requests that this node has admitted and not yet answered, and the admission policy.
//!
//! While the node is congested, a member is admitted only if it has nothing pending or holds less
//! than half of the mean of the members that do. So overload is refused at once, and falls on the
//! banks that cause it. A stalled master does not count as congestion until half of the table is
//! full, because lanes must keep flowing during a replacement (R4).

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Instant;

use dimora_types::{Digest, NodeMessage, Refusal, SignedRequest, Submitter};

use super::outbox::Outbox;
use crate::monitor::limit::Limit;
use crate::monitor::metrics::{Metrics, RefusalCounters};

/// The largest request that a member with nothing pending gets admitted during congestion.
const SMALL_REQUEST_BYTES: usize = 32 << 10;

pub struct PendingTable {
    requests: HashMap<Digest, PendingRequest>,
    /// Holds only the members that have a pending request.
    member_bytes: HashMap<Submitter, usize>,
    total_bytes: Limit,
    queue_delays: [Limit; 2],
    refusals: RefusalCounters,
}

pub struct PendingRequest {
    /// The connections that have submitted the request. They all belong to `submitter`.
    pub waiters: Vec<Outbox>,
    pub admitted_at: Instant,
    submitter: Submitter,
    byte_count: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Registration {
    /// The caller must pass the request on.
    New,
    /// The request is already pending, and its answer will reach the caller too.
    Joined,
}

impl PendingTable {
    pub fn new(total_bytes: Limit, metrics: &Metrics) -> Self {
        Self {
            requests: HashMap::new(),
            member_bytes: HashMap::new(),
            total_bytes,
            queue_delays: [
                metrics.admission_delay_ms.clone(),
                metrics.execution_delay_ms.clone(),
            ],
            refusals: metrics.refusals.clone(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// The caller has authenticated `waiter` as the owner of the request's key, so an unverified
    /// request can displace only a request of the same member.
    pub fn register(
        &mut self,
        request: &SignedRequest,
        waiter: &Outbox,
        now: Instant,
    ) -> Result<Registration, Refusal> {
        if let Some(PendingRequest { waiters, .. }) = self.requests.get_mut(&request.digest()) {
            waiters.retain(|other| other.id() != waiter.id() && !other.is_closed());
            waiters.push(waiter.clone());
            return Ok(Registration::Joined);
        }
        let (submitter, byte_count) = (request.submitter(), request.encoded_len());
        if let Some(limit) = self.find_blocking_limit(submitter, byte_count) {
            limit.record_hit();
            return Err(Refusal::Overloaded);
        }
        *self.member_bytes.entry(submitter).or_default() += byte_count;
        self.total_bytes
            .set_usage(self.total_bytes.usage() + byte_count);
        let waiters = vec![waiter.clone()];
        let pending = PendingRequest {
            waiters,
            admitted_at: now,
            submitter,
            byte_count,
        };
        self.requests.insert(request.digest(), pending);
        Ok(Registration::New)
    }

    fn find_blocking_limit(&self, submitter: Submitter, byte_count: usize) -> Option<&Limit> {
        let (used_bytes, capacity) = (self.total_bytes.usage(), self.total_bytes.capacity());
        if used_bytes + byte_count > capacity {
            return Some(&self.total_bytes);
        }
        let member_bytes = self.member_bytes.get(&submitter).copied().unwrap_or(0);
        // A large request counts in full, so that idle members cannot fill the table with them.
        let is_within_share = byte_count <= SMALL_REQUEST_BYTES && member_bytes == 0
            || member_bytes + byte_count <= used_bytes / (2 * self.member_bytes.len().max(1));
        if is_within_share || used_bytes == 0 {
            return None;
        }
        let is_half_full = used_bytes > capacity / 2;
        let delay = self
            .queue_delays
            .iter()
            .find(|delay| delay.usage() > delay.capacity());
        delay.or(is_half_full.then_some(&self.total_bytes))
    }

    pub fn remove(&mut self, digest: &Digest) -> Option<PendingRequest> {
        let pending = self.requests.remove(digest)?;
        self.total_bytes
            .set_usage(self.total_bytes.usage() - pending.byte_count);
        if let Entry::Occupied(mut entry) = self.member_bytes.entry(pending.submitter) {
            *entry.get_mut() -= pending.byte_count;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        Some(pending)
    }

    /// Removes the request, if it is pending, and tells its waiters why.
    pub fn refuse(&mut self, digest: &Digest, refusal: &Refusal) {
        for waiter in self
            .remove(digest)
            .into_iter()
            .flat_map(|pending| pending.waiters)
        {
            self.refusals.record(refusal);
            waiter.push(NodeMessage::Refusal {
                request_digest: *digest,
                refusal: refusal.clone(),
            });
        }
    }

    /// Refuses every request that was admitted at or before `cutoff`.
    pub fn refuse_older_than(&mut self, cutoff: Instant, refusal: &Refusal) {
        let expired = self
            .requests
            .iter()
            .filter(|(_, pending)| pending.admitted_at <= cutoff);
        for digest in expired.map(|(digest, _)| *digest).collect::<Vec<_>>() {
            self.refuse(&digest, refusal);
        }
    }
}

#[cfg(test)]
mod tests;
