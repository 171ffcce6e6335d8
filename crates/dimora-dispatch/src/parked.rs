//! The pending requests that have no holder, and the order in which they are sent.
//!
//! Retries go first, in the order of their first submission. If they went to the back, an overload could
//! keep the same request waiting for ever. The others follow oldest first, except that those about to
//! time out go last and newest first: under overload, every request would otherwise be sent too late.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use crate::pending::PendingRequest;
use crate::request_class::RequestClass;

/// Where a pass over the parked requests has got to.
#[derive(Clone, Copy)]
pub(crate) enum ParkedCursor {
    Start,
    /// With the sequence number of the request's first submission.
    Retry(u64),
    Timely(u64),
    Late(u64),
}

#[derive(Default)]
struct ParkedClass {
    /// Each sequence number, by that of the request's first submission.
    retries: BTreeMap<u64, u64>,
    first_attempts: BTreeSet<u64>,
}

#[derive(Default)]
pub(crate) struct ParkedRequests {
    /// Indexed by [`RequestClass`].
    classes: [ParkedClass; 2],
    /// The requests before this one would probably time out before their receipt, if they were sent now.
    pub first_timely_sequence: u64,
}

impl ParkedRequests {
    pub fn len(&self) -> usize {
        let classes = self.classes.iter();
        (classes.map(|it| it.retries.len() + it.first_attempts.len())).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn insert(&mut self, sequence: u64, pending: &PendingRequest) {
        let parked = &mut self.classes[pending.get_class() as usize];
        match pending.earlier_attempt {
            Some(attempt) => _ = parked.retries.insert(attempt.first_sequence, sequence),
            None => _ = parked.first_attempts.insert(sequence),
        }
    }

    pub fn remove(&mut self, sequence: u64, pending: &PendingRequest) {
        let parked = &mut self.classes[pending.get_class() as usize];
        match pending.earlier_attempt {
            Some(attempt) => _ = parked.retries.remove(&attempt.first_sequence),
            None => _ = parked.first_attempts.remove(&sequence),
        }
    }

    pub fn list_retries(&self, class: RequestClass) -> impl Iterator<Item = u64> {
        self.classes[class as usize].retries.values().copied()
    }

    /// Oldest first.
    pub fn list_first_attempts(&self, class: RequestClass) -> impl Iterator<Item = u64> {
        self.classes[class as usize].first_attempts.iter().copied()
    }

    /// Returns the request that follows `cursor`, and moves `cursor` to it.
    pub fn find_next(&self, class: RequestClass, cursor: &mut ParkedCursor) -> Option<u64> {
        let parked = &self.classes[class as usize];
        let find_retry = |start| {
            let (first_sequence, sequence) = parked.retries.range((start, Unbounded)).next()?;
            Some((ParkedCursor::Retry(*first_sequence), *sequence))
        };
        let find_timely = |start| {
            let sequence = *parked.first_attempts.range((start, Unbounded)).next()?;
            Some((ParkedCursor::Timely(sequence), sequence))
        };
        let find_late = |end| {
            let sequence = *parked.first_attempts.range(..end).next_back()?;
            Some((ParkedCursor::Late(sequence), sequence))
        };
        let find_first_late = || find_late(self.first_timely_sequence);
        let find_first_timely =
            || find_timely(Included(self.first_timely_sequence)).or_else(find_first_late);
        let (next_cursor, sequence) = match *cursor {
            ParkedCursor::Start => find_retry(Unbounded).or_else(find_first_timely),
            ParkedCursor::Retry(last) => find_retry(Excluded(last)).or_else(find_first_timely),
            ParkedCursor::Timely(last) => find_timely(Excluded(last)).or_else(find_first_late),
            ParkedCursor::Late(last) => find_late(last),
        }?;
        *cursor = next_cursor;
        Some(sequence)
    }
}
