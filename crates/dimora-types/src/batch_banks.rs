//! The banks that a batch concerns, so that the watchdog needs no pass over its requests.

use std::sync::Arc;

use crate::ids::BankId;

/// Cloning shares the list.
#[derive(Clone, Debug)]
pub struct BatchBanks {
    ids: Arc<[BankId]>,
    submitter_count: usize,
}

impl BatchBanks {
    /// A bank may repeat, in either list or in both.
    pub fn new(
        submitters: impl Iterator<Item = BankId>,
        payees: impl Iterator<Item = BankId>,
    ) -> Self {
        let submitters = collect_distinct(submitters);
        let mut payees = collect_distinct(payees);
        payees.retain(|bank| submitters.binary_search(bank).is_err());
        Self {
            submitter_count: submitters.len(),
            ids: submitters.into_iter().chain(payees).collect(),
        }
    }

    /// The submitters, who wait for the batch, and then those that are only payees. Each part ascends.
    pub fn ids(&self) -> &[BankId] {
        &self.ids
    }

    pub fn submitter_count(&self) -> usize {
        self.submitter_count
    }
}

fn collect_distinct(banks: impl Iterator<Item = BankId>) -> Vec<BankId> {
    // Most of a large batch's banks are repeats, which a direct-mapped cache keeps out of the sort.
    let mut recent_banks = [None; 256];
    let mut distinct = Vec::with_capacity(64);
    banks.for_each(|bank| {
        if recent_banks[usize::from(bank.0 as u8)].replace(bank) != Some(bank) {
            distinct.push(bank);
        }
    });
    distinct.sort_unstable();
    distinct.dedup();
    distinct
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bank_that_submits_and_is_paid_is_listed_once_as_a_submitter() {
        let banks = BatchBanks::new(
            [9, 4, 265, 9].map(BankId).into_iter(),
            [7, 4, 1, 7].map(BankId).into_iter(),
        );
        assert_eq!(banks.ids(), [4, 9, 265, 1, 7].map(BankId));
        assert_eq!(banks.submitter_count(), 3);
    }
}
