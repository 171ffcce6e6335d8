//! The requests that this node has admitted and not yet answered, and the admission policy.
//!
//! A member is admitted within its [`MemberShare`], and always if it has nothing pending. The share
//! follows the queues that load causes. A stalled master is not one of them, because lanes must keep
//! flowing during a replacement (R4). The table then fills, and a member may hold as much of it as is
//! still free, so the busiest are refused first and everyone is admitted again as soon as it drains.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use dimora_types::{Digest, NodeMessage, Refusal, SignedRequest, Submitter};

use super::outbox::Outbox;
use super::share::{LoadSample, MemberShare};
use crate::monitor::limit::Limit;
use crate::monitor::metrics::{Metrics, RefusalCounters};

pub struct PendingTable {
    requests: HashMap<Digest, PendingRequest>,
    /// Holds only the members that have a pending request.
    member_bytes: HashMap<Submitter, usize>,
    total_bytes: Limit,
    share: MemberShare,
    /// Its usage is the part of the largest share that has been taken away.
    share_reduction: Limit,
    queue_delays: [Limit; 3],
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
    pub fn new(capacity_bytes: usize, metrics: &Metrics) -> Self {
        Self {
            requests: HashMap::new(),
            member_bytes: HashMap::new(),
            total_bytes: metrics.limits.create("pending_bytes", capacity_bytes),
            share: MemberShare::new(capacity_bytes),
            share_reduction: metrics
                .limits
                .create("bank_share_bytes", capacity_bytes / 2),
            queue_delays: [
                metrics.admission_delay_ms.clone(),
                metrics.certification_delay_ms.clone(),
                metrics.execution_delay_ms.clone(),
            ],
            refusals: metrics.refusals.clone(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn has_member(&self, submitter: Submitter) -> bool {
        self.member_bytes.contains_key(&submitter)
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
        let member_bytes = self.member_bytes.get(&submitter).copied().unwrap_or(0);
        if member_bytes > 0 && member_bytes + byte_count > self.share.bytes() {
            return Some(&self.share_reduction);
        }
        let free_bytes = self.total_bytes.capacity() - self.total_bytes.usage();
        (member_bytes + byte_count > free_bytes).then_some(&self.total_bytes)
    }

    /// Samples the load. The caller does this every 100 ms.
    pub fn adjust_share(&mut self, relative_lane_load: f64) {
        let get_ratio = |limit: &Limit| limit.usage() as f64 / limit.capacity() as f64;

        self.share.record_sample(LoadSample {
            pressure: self.queue_delays.iter().map(get_ratio).fold(0.0, f64::max),
            relative_lane_load,
            pending_bytes: self.total_bytes.usage(),
            max_member_bytes: self.member_bytes.values().copied().max().unwrap_or(0),
        });
        self.share_reduction
            .set_usage(self.share_reduction.capacity() - self.share.bytes());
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

    /// Returns the age of the oldest request. It visits every request.
    pub fn find_max_wait(&self, now: Instant) -> Duration {
        let waits = self.requests.values().map(|it| now - it.admitted_at);
        waits.max().unwrap_or_default()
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
mod overload_tests;
#[cfg(test)]
mod tests;
