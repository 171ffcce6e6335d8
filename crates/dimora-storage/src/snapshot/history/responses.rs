//! The peers' responses to one request, of which f+1 must match.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Committee, NodeId};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Responses<T> {
    by_peer: BTreeMap<NodeId, T>,
    peer_count: usize,
    weak_quorum: usize,
    deadline: Duration,
}

impl<T> Responses<T> {
    pub fn new(committee: &Committee, now: Duration) -> Self {
        Self {
            by_peer: BTreeMap::new(),
            peer_count: committee.nodes().count() - 1,
            weak_quorum: committee.weak_quorum(),
            deadline: now + RESPONSE_TIMEOUT,
        }
    }

    pub fn insert(&mut self, peer: NodeId, response: T) {
        self.by_peer.insert(peer, response);
    }

    /// Returns true if no further response is awaited.
    pub fn is_over(&self, now: Duration) -> bool {
        self.is_complete() || now >= self.deadline
    }

    fn is_complete(&self) -> bool {
        self.by_peer.len() == self.peer_count
    }

    /// Returns true if the silent peers could raise the number of responses with `has_value` to f+1.
    pub fn depends_on_silent_peers(&self, has_value: impl Fn(&T) -> bool) -> bool {
        let denial_count = self.list_values().filter(|it| !has_value(it)).count();
        !self.is_complete() && self.peer_count - denial_count >= self.weak_quorum
    }

    pub fn list_values(&self) -> impl Iterator<Item = &T> {
        self.by_peer.values()
    }

    /// Returns a value that `select` finds in f+1 responses.
    pub fn find_matching<'a, V: PartialEq + ?Sized>(
        &'a self,
        select: impl Fn(&'a T) -> Option<&'a V>,
    ) -> Option<&'a V> {
        let values: Vec<_> = self.by_peer.values().filter_map(select).collect();
        let count_matches = |value: &V| values.iter().filter(|other| **other == value).count();
        (values.iter().copied()).find(|value| count_matches(value) >= self.weak_quorum)
    }

    /// Returns the least value that is at least what `select` finds in f+1 responses.
    pub fn find_upper_bound(&self, select: impl Fn(&T) -> Option<u64>) -> Option<u64> {
        let mut values: Vec<_> = self.by_peer.values().filter_map(select).collect();
        values.sort_unstable();
        values.get(self.weak_quorum - 1).copied()
    }
}
