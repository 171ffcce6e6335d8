//! The requests that this node has taken and not yet answered.
//!
//! The table fills while the master stalls, because lanes must keep flowing then (R4). A member may
//! hold as much of it as is still free, so the busiest are refused first.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Digest, Refusal, SignedRequest, Submitter};
use foldhash::HashMap;

use crate::api::ConnectionId;
use crate::gauge::Gauge;

/// A member gets credit only while it may add this much, so that few requests arrive in vain.
const CREDIT_HEADROOM_DIVISOR: usize = 16;

pub struct PendingTable {
    requests: HashMap<Digest, PendingRequest>,
    /// Holds only the members that have a pending request.
    member_bytes: HashMap<Submitter, usize>,
    pub total_bytes: Gauge,
}

pub struct PendingRequest {
    pub request: Arc<SignedRequest>,
    /// The connections that have submitted the request. They all belong to its submitter.
    pub waiters: Vec<ConnectionId>,
    pub received_at: Duration,
    pub state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It waits for the window, and counts against its member's credit.
    Queued,
    /// It is on its way to a certificate, and also counts against the window.
    Admitted { admitted_at: Duration },
    /// A certified batch of this node holds it.
    Certified,
    /// A certified batch of another node holds it.
    Watched,
}

impl PendingTable {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            requests: HashMap::default(),
            member_bytes: HashMap::default(),
            total_bytes: Gauge::new("pending_bytes", capacity_bytes),
        }
    }

    pub fn get_mut(&mut self, digest: &Digest) -> Option<&mut PendingRequest> {
        self.requests.get_mut(digest)
    }

    pub fn has_room(&self, submitter: Submitter) -> bool {
        self.can_add(
            submitter,
            self.total_bytes.capacity / CREDIT_HEADROOM_DIVISOR,
        )
    }

    fn can_add(&self, submitter: Submitter, byte_count: usize) -> bool {
        let member_bytes = self.member_bytes.get(&submitter).copied().unwrap_or(0);
        member_bytes + byte_count <= self.total_bytes.compute_member_share()
    }

    /// The caller has authenticated the waiter as the owner of the request's key, so an unverified
    /// request can displace only a request of the same member.
    pub fn insert(&mut self, pending: PendingRequest) -> Result<(), Refusal> {
        let (submitter, byte_count) = (pending.request.submitter(), pending.request.encoded_len());
        if !self.can_add(submitter, byte_count) {
            self.total_bytes.hit_count += 1;
            return Err(Refusal::Overloaded);
        }
        *self.member_bytes.entry(submitter).or_default() += byte_count;
        self.total_bytes.usage += byte_count;
        self.requests.insert(pending.request.digest(), pending);
        Ok(())
    }

    pub fn remove(&mut self, digest: &Digest) -> Option<PendingRequest> {
        let pending = self.requests.remove(digest)?;
        let byte_count = pending.request.encoded_len();
        self.total_bytes.usage -= byte_count;
        if let Entry::Occupied(mut entry) = self.member_bytes.entry(pending.request.submitter()) {
            *entry.get_mut() -= byte_count;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        Some(pending)
    }

    /// Returns the age of the oldest request that a connection waits for. It visits every request.
    pub fn find_max_wait(&self, now: Duration) -> Duration {
        let awaited = self.requests.values().filter(|it| !it.waiters.is_empty());
        awaited
            .map(|it| now - it.received_at)
            .max()
            .unwrap_or_default()
    }

    /// Lists the selected requests, oldest first.
    pub fn list_requests(&self, is_selected: impl Fn(&PendingRequest) -> bool) -> Vec<Digest> {
        let selected = self.requests.iter().filter(|(_, it)| is_selected(it));
        let mut times: Vec<_> = selected
            .map(|(digest, it)| (it.received_at, *digest))
            .collect();
        times.sort_unstable();
        times.into_iter().map(|(_, digest)| digest).collect()
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{BankId, Operation, Query, SecretKey};

    use super::*;

    /// One flooding bank is the control.
    #[test]
    fn flooding_banks_leave_another_bank_a_request() {
        let key = SecretKey::from_seed([1; 32]);
        for bank_count in [1, 20] {
            let (mut table, mut request_count) = (PendingTable::new(2 << 20), 0u128);
            let mut insert_request = |bank| {
                request_count += 1;
                let (nonce, query) = (request_count.to_le_bytes(), Query::Accounts);
                let (submitter, read) = (
                    Submitter::Bank(BankId(bank)),
                    Operation::Query { nonce, query },
                );
                let request = SignedRequest::sign(&Digest::default(), submitter, &key, &read);
                table.insert(PendingRequest {
                    request: request.unwrap().into(),
                    waiters: Vec::new(),
                    received_at: Duration::ZERO,
                    state: State::Queued,
                })
            };
            for bank in 1..=bank_count {
                while insert_request(bank).is_ok() {}
            }
            assert_eq!(
                insert_request(bank_count + 1),
                Ok(()),
                "bank_count is {bank_count}"
            );
            assert!(table.total_bytes.usage <= (2 << 20) + 21 * 256);
        }
    }
}
