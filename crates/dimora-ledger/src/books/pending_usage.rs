//! The limits on the number of pending transfers.
//!
//! Invariant: what payers hold beyond [`MAX_PENDING_COUNT`] never lowers what another may hold below it.

use dimora_types::BankId;

use super::PendingSet;
use crate::limits::{EXCESS_PENDING_COUNT, MAX_PENDING_COUNT, SHARED_PENDING_COUNT};
use crate::rules::Rules;

/// The pending transfers as one payer sees them.
#[derive(Clone, Copy, Default)]
pub(crate) struct PendingUsage {
    own_count: usize,
    total_count: usize,
    /// The part of `total_count` that is beyond its payers' [`MAX_PENDING_COUNT`].
    excess_count: usize,
}

impl PendingUsage {
    pub fn new(set: &PendingSet, payer: BankId) -> Self {
        Self {
            own_count: set.count_for_payer(payer),
            total_count: set.len() - set.unreleased_count(),
            excess_count: set.excess_count(),
        }
    }

    /// Returns the usage after `count` more reservations of the payer.
    pub fn add_own(self, count: usize) -> Self {
        let own_count = self.own_count + count;
        let new_excess_count = own_count.saturating_sub(MAX_PENDING_COUNT).min(count);
        Self {
            own_count,
            total_count: self.total_count + count,
            excess_count: self.excess_count + new_excess_count,
        }
    }

    /// Returns true if the payer may reserve once more.
    pub fn has_room(self, rules: &Rules, bank_count: usize) -> bool {
        if let Some(own_excess_count) = self.own_count.checked_sub(MAX_PENDING_COUNT) {
            let free_count = EXCESS_PENDING_COUNT.saturating_sub(self.excess_count);
            return rules.allows_excess_pending && own_excess_count < free_count;
        }
        match (self.total_count - self.excess_count) / SHARED_PENDING_COUNT {
            _ if !rules.limits_all_pending => true,
            0 => true,
            1 => self.own_count < SHARED_PENDING_COUNT / bank_count,
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::RuleVersion;

    use super::*;

    /// Returns what each of 2,400 banks gets if it takes all that it can, one after the other.
    fn fill_ledger(version: RuleVersion) -> Vec<usize> {
        let mut usage = PendingUsage::default();
        let take_all = |_| {
            usage.own_count = 0;
            while usage.has_room(Rules::select(version), 2400) {
                usage = usage.add_own(1);
            }
            usage.own_count
        };
        (0..2400).map(take_all).collect()
    }

    #[test]
    fn banks_that_take_all_they_can_leave_each_later_bank_its_share() {
        let earlier_counts = fill_ledger(RuleVersion::V3);
        assert!((earlier_counts.iter()).all(|count| (436..=MAX_PENDING_COUNT).contains(count)));
        assert!(earlier_counts.iter().sum::<usize>() <= 2 * SHARED_PENDING_COUNT);

        let counts = fill_ledger(RuleVersion::V4);
        assert_eq!(counts[..3], [540_672, 278_528, 147_456]);
        assert!(std::iter::zip(&counts, &earlier_counts).all(|(new, earlier)| new >= earlier));
        assert!(counts.iter().sum::<usize>() <= 2 * SHARED_PENDING_COUNT + EXCESS_PENDING_COUNT);
    }

    #[test]
    fn a_planned_chain_counts_like_its_reservations_one_by_one() {
        let start = PendingUsage::default().add_own(MAX_PENDING_COUNT - 3);
        let mut stepwise = start;
        for count in 0..8 {
            assert_eq!(start.add_own(count).excess_count, stepwise.excess_count);
            assert_eq!(stepwise.excess_count, count.saturating_sub(3));
            stepwise = stepwise.add_own(1);
        }
    }
}
