//! The pending transfers by payer and expiry.
//!
//! A transfer is *marked* if it has expired for good and awaits its release. That is so exactly if its uncorrected
//! expiry is at most the watermark of its group, so marking rewrites and hashes no transfer. No new transfer is
//! marked, because ledger time never falls within a segment, and the current segment has no correction.
//!
//! Invariant: no unmarked transfer of a payer expires before that payer's element of `bounds`. A removal leaves
//! the bound too early, and it is raised only when ledger time reaches it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use dimora_types::{BankId, Timestamp, TransferKey};

use super::stored_pending::PendingTransfer;
use crate::timeline::SegmentId;

/// Pending transfers whose expiries get the same correction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ExpiryGroup {
    #[cfg(test)]
    counter: tests::ComparisonCounter,
    segment: SegmentId,
    has_signed_expiry: bool,
}

/// By segment and `has_signed_expiry`. They are part of the state from rule version 5 on, and empty before.
pub(crate) type Watermarks = BTreeMap<(SegmentId, bool), Timestamp>;

/// An expiry, and the high and the low half of an id. They sort like the id's bytes, and compare faster.
type Expiry = (Timestamp, u64, u64);

#[derive(Clone, Debug, Default)]
struct PayerExpiries {
    /// The uncorrected expiries. A group that has become empty stays until the bound is raised.
    /// A forged snapshot can have a group per transfer, so no insertion or removal may scan them (T4).
    groups: BTreeMap<ExpiryGroup, BTreeSet<Expiry>>,
    /// The unmarked transfers in `groups`.
    count: usize,
    /// The payer's element of [`Expiries::bounds`].
    bound: Option<Timestamp>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Expiries {
    /// By bank id, up to the last bank that has reserved.
    payers: Vec<PayerExpiries>,
    /// A copy of the timeline's corrections, in milliseconds.
    corrections: BTreeMap<SegmentId, i64>,
    bounds: BTreeSet<(Timestamp, BankId)>,
    pub watermarks: Watermarks,
    /// The number of marked transfers of each payer that has one, and their sum.
    marked_counts: BTreeMap<BankId, usize>,
    marked_count: usize,
}

fn describe_expiry(pending: &PendingTransfer) -> (ExpiryGroup, Expiry) {
    let group = ExpiryGroup {
        #[cfg(test)]
        counter: tests::ComparisonCounter,
        segment: pending.segment,
        has_signed_expiry: pending.transfer.expires_at.is_some(),
    };
    let id = u128::from_be_bytes(pending.transfer.id.0);
    (group, (pending.expires_at, (id >> 64) as u64, id as u64))
}

fn build_key(payer: BankId, &(_, high, low): &Expiry) -> TransferKey {
    let id = (u128::from(high) << 64 | u128::from(low)).into();
    TransferKey { payer, id }
}

impl Expiries {
    pub fn count_for_payer(&self, payer: BankId) -> usize {
        (self.payers.get(payer.0 as usize)).map_or(0, |it| it.count)
    }

    pub fn marked_count(&self) -> usize {
        self.marked_count
    }

    #[inline]
    pub fn is_marked(&self, pending: &PendingTransfer) -> bool {
        self.get_watermark(describe_expiry(pending).0) >= Some(pending.expires_at)
    }

    #[inline]
    fn get_watermark(&self, group: ExpiryGroup) -> Option<Timestamp> {
        (self
            .watermarks
            .get(&(group.segment, group.has_signed_expiry)))
        .copied()
    }

    /// `expiries` are those of one payer in `group`.
    fn list_unmarked<'a>(
        &self,
        group: ExpiryGroup,
        expiries: &'a BTreeSet<Expiry>,
    ) -> impl Iterator<Item = &'a Expiry> + use<'a> {
        let last_marked = self
            .get_watermark(group)
            .map(|time| (time, u64::MAX, u64::MAX));
        expiries.range((
            last_marked.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        ))
    }

    fn add_marked(&mut self, payer: BankId, count: usize) {
        *self.marked_counts.entry(payer).or_default() += count;
        self.marked_count += count;
    }

    /// `payer` must be registered.
    pub fn insert(&mut self, payer: BankId, pending: &PendingTransfer) {
        if self.payers.len() <= payer.0 as usize {
            (self.payers).resize_with(payer.0 as usize + 1, PayerExpiries::default);
        }
        let (group, expiry) = describe_expiry(pending);
        let groups = &mut self.payers[payer.0 as usize].groups;
        groups.entry(group).or_default().insert(expiry);
        if self.is_marked(pending) {
            return self.add_marked(payer, 1);
        }
        let time = self.compute_expiry(pending);
        let PayerExpiries { count, bound, .. } = &mut self.payers[payer.0 as usize];
        *count += 1;
        if bound.is_none_or(|bound| time < bound) {
            self.set_bound(payer, Some(time));
        }
    }

    pub fn remove(&mut self, payer: BankId, pending: &PendingTransfer) {
        const INSERTED: &str = "the transfer was inserted";
        let (group, expiry) = describe_expiry(pending);
        let groups = &mut self.payers[payer.0 as usize].groups;
        groups.get_mut(&group).expect(INSERTED).remove(&expiry);
        if !self.is_marked(pending) {
            self.payers[payer.0 as usize].count -= 1;
            return;
        }
        self.marked_count -= 1;
        match self.marked_counts.get_mut(&payer).expect(INSERTED) {
            1 => _ = self.marked_counts.remove(&payer),
            count => *count -= 1,
        }
    }

    /// Returns the oldest unmarked transfer of each payer that has expired at `time`, oldest first.
    pub fn list_next_expired(&mut self, time: Timestamp) -> Vec<TransferKey> {
        let reached = self.bounds.iter().take_while(|(bound, _)| *bound <= time);
        let payers: Vec<_> = reached.map(|(_, payer)| *payer).collect();
        let firsts = payers.into_iter().filter_map(|it| self.update_bound(it));
        let mut expired: Vec<_> = firsts.filter(|(expiry, _)| *expiry <= time).collect();
        expired.sort_unstable();
        expired.into_iter().map(|(_, key)| key).collect()
    }

    /// Marks all transfers that have expired at `time`. Returns the newly marked ones, those of one payer adjacent,
    /// in an order that is no part of the state.
    pub fn mark_expired(&mut self, time: Timestamp) -> Vec<TransferKey> {
        let (mut keys, mut watermarks) = (Vec::new(), self.watermarks.clone());
        for &(_, payer) in self.bounds.iter().take_while(|(bound, _)| *bound <= time) {
            for (&group, expiries) in &self.payers[payer.0 as usize].groups {
                let unmarked = self.list_unmarked(group, expiries);
                let expired = unmarked.take_while(|it| self.correct_expiry(group, it.0) <= time);
                if let Some(last) = expired.inspect(|it| keys.push(build_key(payer, it))).last() {
                    let watermark = watermarks
                        .entry((group.segment, group.has_signed_expiry))
                        .or_default();
                    *watermark = last.0.max(*watermark);
                }
            }
        }
        self.watermarks = watermarks;
        for payer_keys in keys.chunk_by(|left, right| left.payer == right.payer) {
            let payer = payer_keys[0].payer;
            self.payers[payer.0 as usize].count -= payer_keys.len();
            self.add_marked(payer, payer_keys.len());
        }
        keys
    }

    /// Returns the first marked transfer of the first payer after `previous_payer` in cyclic order.
    pub fn find_marked(&self, previous_payer: BankId) -> Option<TransferKey> {
        let later_payer = self
            .marked_counts
            .range(BankId(previous_payer.0 + 1)..)
            .next();
        let (&payer, _) = later_payer.or(self.marked_counts.first_key_value())?;
        (self.payers[payer.0 as usize].groups.iter()).find_map(|(group, expiries)| {
            let first = expiries
                .first()
                .filter(|it| self.get_watermark(*group) >= Some(it.0));
            first.map(|expiry| build_key(payer, expiry))
        })
    }

    /// Returns the current ledger time at which `pending` expires.
    pub fn compute_expiry(&self, pending: &PendingTransfer) -> Timestamp {
        self.correct_expiry(describe_expiry(pending).0, pending.expires_at)
    }

    /// Takes time in proportion to the number of groups, since it changes no transfer.
    pub fn set_corrections(&mut self, corrections: BTreeMap<SegmentId, i64>) {
        if corrections != self.corrections {
            self.corrections = corrections;
            for payer in (0..self.payers.len() as u32).map(BankId) {
                self.update_bound(payer);
            }
        }
    }

    pub fn get_correction_ms(&self, segment: SegmentId) -> i64 {
        self.corrections.get(&segment).copied().unwrap_or(0)
    }

    /// No correction postpones the expiry that the payer has signed.
    fn correct_expiry(&self, group: ExpiryGroup, expires_at: Timestamp) -> Timestamp {
        let limit_ms = if group.has_signed_expiry { 0 } else { i64::MAX };
        let correction_ms = self.get_correction_ms(group.segment).min(limit_ms);
        Timestamp(expires_at.0.saturating_add_signed(correction_ms))
    }

    /// Makes the bound of `payer` exact. Returns the expiry and the key of its first unmarked transfer.
    fn update_bound(&mut self, payer: BankId) -> Option<(Timestamp, TransferKey)> {
        (self.payers[payer.0 as usize].groups).retain(|_, expiries| !expiries.is_empty());
        let groups = self.payers[payer.0 as usize].groups.iter();
        let firsts = groups.filter_map(|(group, expiries)| {
            let expiry = self.list_unmarked(*group, expiries).next()?;
            Some((
                self.correct_expiry(*group, expiry.0),
                build_key(payer, expiry),
            ))
        });
        let first = firsts.min();
        self.set_bound(payer, first.map(|(time, _)| time));
        first
    }

    fn set_bound(&mut self, payer: BankId, bound: Option<Timestamp>) {
        let previous = std::mem::replace(&mut self.payers[payer.0 as usize].bound, bound);
        if previous != bound {
            if let Some(time) = previous {
                self.bounds.remove(&(time, payer));
            }
            self.bounds.extend(bound.map(|time| (time, payer)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::cmp::Ordering;

    use dimora_types::{Amount, Currency, RuleVersion, Transfer, View};

    use super::*;
    use crate::Ledger;
    use crate::testing::TestCluster;

    /// The most that a joining node takes from one peer.
    const MAX_SNAPSHOT_BYTES: usize = 64 << 20;

    thread_local! {
        static COMPARISON_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    /// Counts the comparisons of the groups that hold it.
    #[derive(Clone, Copy, Debug, Eq)]
    pub struct ComparisonCounter;

    impl Ord for ComparisonCounter {
        fn cmp(&self, _: &Self) -> Ordering {
            COMPARISON_COUNT.set(COMPARISON_COUNT.get() + 1);
            Ordering::Equal
        }
    }

    impl PartialOrd for ComparisonCounter {
        fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
            Some(self.cmp(other))
        }
    }

    impl PartialEq for ComparisonCounter {
        fn eq(&self, other: &Self) -> bool {
            self.cmp(other).is_eq()
        }
    }

    /// Returns a snapshot in which each of `count` reservations has a segment of its own.
    fn forge_snapshot(cluster: &TestCluster, count: usize) -> Vec<u8> {
        let mut ledger = Ledger::new(&cluster.file);
        ledger.height = 1;
        ledger.upgrade_rules(RuleVersion::V3, View(0));
        for segment in 0..count as SegmentId {
            let (id, time) = (u128::from(segment).into(), Timestamp(0));
            let pending = PendingTransfer {
                transfer: Transfer::new(id, BankId(2), Amount::ZERO, Currency::EUR, time),
                reserved_at: time,
                expires_at: time,
                position: None,
                segment,
                record: None,
            };
            ledger.books.pending.insert(BankId(1), &pending);
        }
        ledger.encode_snapshot()
    }

    #[test]
    fn decoding_a_forged_snapshot_takes_a_bounded_number_of_comparisons_per_reservation() {
        let cluster = TestCluster::new(4, 2);
        let entry_bytes = forge_snapshot(&cluster, 1).len() - forge_snapshot(&cluster, 0).len();
        // A quadratic decoder fails at the first size, and would not finish the second.
        for count in [4096, MAX_SNAPSHOT_BYTES / entry_bytes] {
            let bytes = forge_snapshot(&cluster, count);
            COMPARISON_COUNT.set(0);
            let ledger = Ledger::decode_snapshot(&cluster.file, &bytes).unwrap();
            assert_eq!(ledger.count_pending_transfers(), count);
            let mean_count = COMPARISON_COUNT.get() / count;
            assert!(
                (1..=100).contains(&mean_count),
                "{mean_count} comparisons for each of {count} reservations"
            );
        }
    }
}
