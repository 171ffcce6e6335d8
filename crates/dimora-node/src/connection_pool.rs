//! A bounded set of connections in which a new one evicts the oldest of the source with the most.
//!
//! Refusing the new connection instead would let idle or half-open ones lock out their owner, and
//! evicting the oldest of all would let one source's flood close everybody else's.

use std::net::{IpAddr, Ipv6Addr};

use tokio_util::sync::CancellationToken;

use crate::banks::quota::{Lease, Quota};
use crate::monitor::limit::Limit;

/// One host can use any address of its /64 network.
const IPV6_SOURCE_MASK: Ipv6Addr = Ipv6Addr::from_bits(u128::MAX << 64);

#[derive(Clone)]
pub struct ConnectionPool(Quota<Option<IpAddr>>);

/// One connection's membership, which ends when it is dropped.
pub struct Slot {
    _lease: Lease<Option<IpAddr>>,
    eviction_signal: CancellationToken,
}

impl ConnectionPool {
    pub fn new(limit: Limit) -> Self {
        Self(Quota::new(limit))
    }

    /// Adds a connection to a pool in which all have one source.
    pub fn insert(&self) -> Slot {
        self.insert_from(None)
    }

    pub fn insert_from(&self, address: Option<IpAddr>) -> Slot {
        let source = address.map(|address| match address.to_canonical() {
            IpAddr::V6(address) => IpAddr::V6(address & IPV6_SOURCE_MASK),
            address => address,
        });
        let eviction_signal = CancellationToken::new();
        Slot {
            _lease: self.0.acquire(source, 1, &eviction_signal),
            eviction_signal,
        }
    }
}

impl Slot {
    /// Returns the result of `task`, or `None` if the connection is evicted first.
    pub async fn run_until_evicted<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        let result = self.eviction_signal.run_until_cancelled(task).await;
        result.filter(|_| !self.eviction_signal.is_cancelled())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::limit::Limits;

    #[tokio::test]
    async fn new_connection_evicts_the_oldest_open_one() {
        let pool = ConnectionPool::new(Limits::default().create("test", 2));
        let (first, second) = (pool.insert(), pool.insert());
        drop(second);
        let third = pool.insert();
        assert_eq!(first.run_until_evicted(async { 1 }).await, Some(1));
        let _fourth = pool.insert();
        assert_eq!(first.run_until_evicted(async { 1 }).await, None);
        assert_eq!(third.run_until_evicted(async { 3 }).await, Some(3));
    }

    /// Returns true if a connection outlasts one from each of `addresses` in a pool of four.
    fn outlasts_flood(addresses: impl Iterator<Item = IpAddr>) -> bool {
        let pool = ConnectionPool::new(Limits::default().create("test", 4));
        let slot = pool.insert_from(Some([192, 0, 2, 0].into()));
        let _flood: Vec<_> = addresses.map(|it| pool.insert_from(Some(it))).collect();
        !slot.eviction_signal.is_cancelled()
    }

    #[test]
    fn flood_from_one_ipv6_network_evicts_no_other_source() {
        let addresses = (1..100).map(|host| [0x2001, 0xdb8, 0, 0, 0, 0, 0, host].into());
        assert!(outlasts_flood(addresses));
    }

    #[test]
    #[should_panic(expected = "the flood has evicted the connection")]
    fn flood_from_more_addresses_than_slots_evicts_no_other_source() {
        let addresses = (1..100).map(|host| [192, 0, 2, host].into());
        assert!(
            outlasts_flood(addresses),
            "the flood has evicted the connection"
        );
    }
}
