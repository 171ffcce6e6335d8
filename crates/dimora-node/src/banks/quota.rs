//! A resource that all clients share. It is charged when it is taken, and at its limit the largest
//! holder loses its oldest lease, so no set of holders can keep a smaller one out (T4).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dimora_types::PublicKey;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::monitor::limit::Limit;

/// A registered key, or `None` for all unregistered keys together, since they cost nothing to make.
pub type Holder = Option<PublicKey>;

#[derive(Clone)]
pub struct Quota<H = Holder>(Arc<Mutex<Table<H>>>);

struct Table<H> {
    /// Several quotas can share its gauge, so `total_amount` is kept apart.
    limit: Limit,
    total_amount: usize,
    next_id: u64,
    holdings: BTreeMap<H, Holding>,
    /// Each holder's amount and oldest lease, so that the last one is the next to be evicted.
    ranking: BTreeSet<(usize, std::cmp::Reverse<u64>, H)>,
}

#[derive(Default)]
struct Holding {
    amount: usize,
    /// The amount and the eviction signal of each lease, by id.
    leases: BTreeMap<u64, (usize, CancellationToken)>,
}

/// Dropping it returns the amount.
pub struct Lease<H: Copy + Ord = Holder> {
    quota: Quota<H>,
    holder: H,
    id: u64,
    pub amount: usize,
}

impl<H: Copy + Ord> Quota<H> {
    pub fn new(limit: Limit) -> Self {
        Self(Arc::new(Mutex::new(Table {
            limit,
            total_amount: 0,
            next_id: 0,
            holdings: BTreeMap::new(),
            ranking: BTreeSet::new(),
        })))
    }

    /// `eviction_signal` is cancelled when the lease is evicted, which can be in this call. Its
    /// owner must then release what it holds.
    pub fn acquire(
        &self,
        holder: H,
        amount: usize,
        eviction_signal: &CancellationToken,
    ) -> Lease<H> {
        let mut table = self.0.lock();
        let id = table.next_id;
        table.next_id += 1;
        table.update_holding(holder, |holding| {
            holding.amount += amount;
            holding.leases.insert(id, (amount, eviction_signal.clone()));
        });
        while table.total_amount > table.limit.capacity()
            && let Some(&(_, oldest_id, largest)) = table.ranking.last()
        {
            table.limit.record_hit();
            table
                .remove_lease(largest, oldest_id.0)
                .inspect(CancellationToken::cancel);
        }
        Lease {
            quota: self.clone(),
            holder,
            id,
            amount,
        }
    }
}

impl<H: Copy + Ord> Table<H> {
    fn remove_lease(&mut self, holder: H, id: u64) -> Option<CancellationToken> {
        self.update_holding(holder, |holding| {
            let (amount, eviction_signal) = holding.leases.remove(&id)?;
            holding.amount -= amount;
            Some(eviction_signal)
        })
    }

    fn update_holding<T>(&mut self, holder: H, update: impl FnOnce(&mut Holding) -> T) -> T {
        let get_rank = |holding: &Holding| {
            let (oldest_id, _) = holding.leases.first_key_value()?;
            Some((holding.amount, std::cmp::Reverse(*oldest_id), holder))
        };
        let mut holding = self.holdings.remove(&holder).unwrap_or_default();
        if let Some(rank) = get_rank(&holding) {
            self.ranking.remove(&rank);
        }
        let other_usage = self.total_amount - holding.amount;
        let result = update(&mut holding);
        self.total_amount = other_usage + holding.amount;
        self.limit.set_usage(self.total_amount);
        if let Some(rank) = get_rank(&holding) {
            self.ranking.insert(rank);
            self.holdings.insert(holder, holding);
        }
        result
    }
}

impl<H: Copy + Ord> Drop for Lease<H> {
    fn drop(&mut self) {
        self.quota.0.lock().remove_lease(self.holder, self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::limit::Limits;

    fn acquire(quota: &Quota, holder: u8, amount: usize) -> (Lease, CancellationToken) {
        let signal = CancellationToken::new();
        (
            quota.acquire(Some(PublicKey([holder; 32])), amount, &signal),
            signal,
        )
    }

    fn list_evicted(leases: &[(Lease, CancellationToken)]) -> Vec<usize> {
        (0..leases.len())
            .filter(|index| leases[*index].1.is_cancelled())
            .collect()
    }

    #[test]
    fn the_largest_holder_loses_its_oldest_lease() {
        let limit = Limits::default().create("test", 10);
        let quota = Quota::new(limit.clone());
        let requests = [(1, 4), (2, 3), (2, 3), (3, 1)];
        let mut leases =
            Vec::from(requests.map(|(holder, amount)| acquire(&quota, holder, amount)));
        assert_eq!((list_evicted(&leases), limit.usage()), (vec![1], 8));

        // A holder that grows into the largest evicts only itself.
        leases.push(acquire(&quota, 3, 9));
        assert_eq!((list_evicted(&leases), limit.usage()), (vec![1, 3, 4], 7));
        drop(leases);
        assert_eq!(limit.usage(), 0);
        assert!(quota.0.lock().holdings.is_empty());
    }

    #[test]
    fn among_equal_holders_the_oldest_lease_goes() {
        let quota = Quota::new(Limits::default().create("test", 2));
        let leases = [1, 3, 2].map(|holder| acquire(&quota, holder, 1));
        assert_eq!(list_evicted(&leases), [0]);
    }
}
