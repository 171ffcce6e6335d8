//! The requests that one shard has admitted and not yet answered.
//!
//! The table grows with the lane's budget while the master lags (L4), and fills in a stall. A member may hold a
//! multiple of what is still free, so the busiest are refused first and everyone is admitted again as soon as it drains.
//!
//! The shards' tables have one capacity together. Shards that admit at the same instant can exceed
//! it by one request each.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use dimora_types::{Digest, PublicKey, Refusal, SignedRequest, Submitter};
use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};

use crate::effect::ConnectionId;
use crate::limit::Limit;
use crate::limits::ServiceLimits;

/// A request that got no outcome for this long is refused, and its memory is released.
pub const PENDING_TIMEOUT: Duration = Duration::from_secs(30);

/// One member can use four fifths of the table. By default the rest still takes the largest request.
const FREE_BYTES_MULTIPLE: usize = 4;

/// A request must leave this fraction of the table free for each doubling of its member's bytes beyond
/// [`UNRESTRICTED_BYTES`]. So banks that fill the table in turn leave room for smaller ones, unless there are dozens.
const DOUBLING_RESERVE_DIVISOR: usize = 512;
const UNRESTRICTED_BYTES: usize = 1024;

/// The bytes of all shards' tables.
pub struct PendingSpace {
    pending_bytes: Limit,
    lag_allowance_bytes: Limit,
}

impl PendingSpace {
    pub fn new(limits: &ServiceLimits) -> Self {
        Self {
            pending_bytes: limits.pending_bytes.clone(),
            lag_allowance_bytes: limits.lag_allowance_bytes.clone(),
        }
    }

    pub fn get_capacity(&self) -> usize {
        self.pending_bytes.capacity() + self.lag_allowance_bytes.usage()
    }

    /// Returns true if less is free than one member would leave.
    pub fn is_nearly_full(&self) -> bool {
        self.get_free_bytes() < self.get_capacity() / (FREE_BYTES_MULTIPLE + 1)
    }

    fn get_free_bytes(&self) -> usize {
        (self.get_capacity()).saturating_sub(self.pending_bytes.usage())
    }

    fn has_room(&self, member_bytes: usize, byte_count: usize) -> bool {
        let doubling_count =
            ((member_bytes + byte_count) / UNRESTRICTED_BYTES + 1).ilog2() as usize;
        let reserved_bytes = (member_bytes / FREE_BYTES_MULTIPLE)
            .max(doubling_count * self.pending_bytes.capacity() / DOUBLING_RESERVE_DIVISOR);
        reserved_bytes + byte_count <= self.get_free_bytes()
    }
}

pub struct PendingTable {
    requests: HashMap<Digest, PendingRequest>,
    /// Holds only the members that have a pending request.
    member_bytes: HashMap<Submitter, usize>,
    space: PendingSpace,
}

/// What the member with `key` was charged for the old ids of a request's resolutions.
pub struct OldIdDeposit {
    pub key: PublicKey,
    pub charge_us: f64,
}

pub struct PendingRequest {
    /// The connections that have submitted the request. They all belong to `submitter`.
    pub waiters: SmallVec<[ConnectionId; 2]>,
    pub admitted_at: Instant,
    pub deposit: Option<Box<OldIdDeposit>>,
    submitter: Submitter,
    byte_count: usize,
}

impl PendingTable {
    pub fn new(limits: &ServiceLimits) -> Self {
        Self {
            requests: HashMap::default(),
            member_bytes: HashMap::default(),
            space: PendingSpace::new(limits),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn has_member(&self, submitter: Submitter) -> bool {
        self.member_bytes.contains_key(&submitter)
    }

    pub fn has_request(&self, digest: &Digest) -> bool {
        self.requests.contains_key(digest)
    }

    pub fn get_request_mut(&mut self, digest: &Digest) -> Option<&mut PendingRequest> {
        self.requests.get_mut(digest)
    }

    /// `request` must not be pending. The caller has authenticated `waiter` as the owner of its key,
    /// so an unverified request can displace only a request of the same member.
    pub fn insert_request(
        &mut self,
        request: &SignedRequest,
        waiter: ConnectionId,
        deposit: Option<Box<OldIdDeposit>>,
        now: Instant,
    ) -> Result<(), Refusal> {
        let submitter = request.submitter();
        let byte_count = request.encoded_len();
        let member_bytes = self.member_bytes.get(&submitter).copied().unwrap_or(0);
        if !self.space.has_room(member_bytes, byte_count) {
            self.space.pending_bytes.record_hit();
            return Err(Refusal::Overloaded);
        }
        *self.member_bytes.entry(submitter).or_default() += byte_count;
        self.space.pending_bytes.add_usage(byte_count);
        let pending = PendingRequest {
            waiters: smallvec![waiter],
            admitted_at: now,
            deposit,
            submitter,
            byte_count,
        };
        self.requests.insert(request.digest(), pending);
        Ok(())
    }

    pub fn remove_request(&mut self, digest: &Digest) -> Option<PendingRequest> {
        let pending = self.requests.remove(digest)?;
        self.space.pending_bytes.subtract_usage(pending.byte_count);
        if let Entry::Occupied(mut entry) = self.member_bytes.entry(pending.submitter) {
            *entry.get_mut() -= pending.byte_count;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        Some(pending)
    }

    /// Returns the age of the oldest request. It visits every request.
    pub fn find_max_age(&self, now: Instant) -> Duration {
        let ages = self.requests.values().map(|it| now - it.admitted_at);
        ages.max().unwrap_or_default()
    }

    /// Lists the requests that have waited for at least `min_age`, oldest first.
    pub fn list_old_requests(&self, min_age: Duration, now: Instant) -> Vec<Digest> {
        let mut requests: Vec<_> = (self.requests.iter())
            .filter(|(_, pending)| now - pending.admitted_at >= min_age)
            .map(|(digest, pending)| (pending.admitted_at, *digest))
            .collect();
        requests.sort_unstable();
        requests.into_iter().map(|(_, digest)| digest).collect()
    }
}
