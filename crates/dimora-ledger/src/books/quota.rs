//! What a payer has used of the resources that cost it no money. Most payers have used none.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BankId, Timestamp, convert_to_ms};

use crate::limits::{EXPIRY_PERIOD, MAX_PERIOD_EXPIRY_COUNT};

/// An inclusive range that covers the creation time of each of a payer's submissions that was
/// ordered and not recorded. No transfer that was created in it executes, so no replay can pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnrecordedTimes {
    pub first: Timestamp,
    pub last: Timestamp,
}

impl UnrecordedTimes {
    pub fn contains(&self, time: Timestamp) -> bool {
        (self.first..=self.last).contains(&time)
    }

    /// Widens `range` to `time`. One that ends before `oldest_executable` is replaced instead.
    pub fn add_time(range: &mut Option<Self>, time: Timestamp, oldest_executable: Timestamp) {
        let (mut first, mut last) = (time, time);
        if let Some(times) = range.filter(|times| times.last >= oldest_executable) {
            (first, last) = (first.min(times.first), last.max(times.last));
        }
        *range = Some(Self { first, last });
    }
}

/// From rule version 5 on, what protects the ids that a payer has sent from the future beyond its record limit.
/// Their times are kept out of [`Quota::unrecorded_times`], which would then close the present too.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FutureTimes {
    /// The latest creation time within [`crate::MAX_RECORDED_LEAD`]. Each later outcome of the payer is retained
    /// until then, and so counts for a replay of that submission.
    pub min_retain_until: Timestamp,
    /// Covers the other creation times.
    pub unrecorded_times: Option<UnrecordedTimes>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Quota {
    /// See [`crate::MAX_RESTRICTED_RECORD_COUNT`].
    pub restricted_record_count: u32,
    pub unrecorded_times: Option<UnrecordedTimes>,
    expiry_period: u64,
    /// The reservations for each payee that have expired in `expiry_period`.
    expiry_counts: BTreeMap<BankId, u32>,
}

impl Quota {
    pub fn count_expiry(&mut self, payee: BankId, time: Timestamp) {
        if self.expiry_period != compute_period(time) {
            self.expiry_period = compute_period(time);
            self.expiry_counts.clear();
        }
        let count = self.expiry_counts.entry(payee).or_default();
        *count = count.saturating_add(1);
    }

    pub fn has_too_many_expiries(&self, payee: BankId, time: Timestamp) -> bool {
        self.expiry_period == compute_period(time)
            && self.expiry_counts.get(&payee) >= Some(&MAX_PERIOD_EXPIRY_COUNT)
    }
}

fn compute_period(time: Timestamp) -> u64 {
    time.0 / convert_to_ms(EXPIRY_PERIOD)
}
