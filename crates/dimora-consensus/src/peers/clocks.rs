//! The wall clocks of the responsive nodes at one instant, and the proposal times that they admit.
//!
//! Invariant: every admitted time is close to this node's own clock. A voter remembers nothing
//! between two readings, so a clock error ends when the clocks are right again.

use std::time::Duration;

use dimora_types::{Committee, Timestamp};

use crate::tally::find_nth_highest;

/// How far a proposal's time may be ahead of a voter's clock, and how far two clocks that agree differ.
pub const MAX_SKEW: Duration = Duration::from_secs(1);

/// How far a proposal's time may be behind.
const MAX_AGE: Duration = Duration::from_secs(5);

/// The part of `MAX_SKEW` that a primary leaves to the voters' clocks when it dates a proposal ahead.
const SKEW_MARGIN: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct Clocks {
    own: Timestamp,
    /// In descending order, with `own` among them.
    readings: Vec<Timestamp>,
    /// The attested time if the nodes that have recently become unresponsive returned.
    recently_attested: Option<Timestamp>,
    max_faulty: usize,
}

impl Clocks {
    pub fn new(
        own: Timestamp,
        peer_clocks: impl Iterator<Item = Timestamp>,
        committee: &Committee,
    ) -> Self {
        let mut readings: Vec<_> = peer_clocks.chain([own]).collect();
        readings.sort_unstable_by(|left, right| right.cmp(left));
        Self {
            own,
            readings,
            recently_attested: None,
            max_faulty: committee.max_faulty(),
        }
    }

    /// Adds the clocks of nodes that may return at any moment. They can date a proposal ahead by less
    /// than `MAX_SKEW`, and have no other effect.
    pub fn with_absent_clocks(mut self, clocks: impl Iterator<Item = Timestamp>) -> Self {
        let readings = self.readings.iter().copied().chain(clocks);
        self.recently_attested = find_nth_highest(readings, self.max_faulty + 1);
        self
    }

    /// Returns the latest time that f+1 clocks, and so one correct node's, have reached.
    pub fn get_attested_time(&self) -> Option<Timestamp> {
        self.readings.get(self.max_faulty).copied()
    }

    /// Returns the median of at least 2f+1 clocks. A correct node's clock lies on either side of it.
    pub fn get_median(&self) -> Option<Timestamp> {
        let count = self.readings.len();
        (count > 2 * self.max_faulty).then(|| self.readings[count / 2])
    }

    /// Returns true if this node may be among the first f+1 to prepare a proposal with `time`.
    /// The proposal is known to have existed for `delay`, and has the age that it had then.
    pub fn admits_time(&self, time: Timestamp, delay: Duration) -> bool {
        time.duration_since(self.own) <= MAX_SKEW && self.get_age(time) <= MAX_AGE + delay
    }

    /// Returns true if a node whose clock agrees with this one may soon no longer admit `time`.
    pub fn is_expiring(&self, time: Timestamp) -> bool {
        self.get_age(time) > MAX_AGE - 2 * MAX_SKEW
    }

    /// Returns true if a correct primary whose clock agrees with this one has not just chosen `time`.
    pub fn is_backdated(&self, time: Timestamp) -> bool {
        self.get_age(time) > MAX_SKEW * 3 / 2
    }

    fn get_age(&self, time: Timestamp) -> Duration {
        let latest = self.own.max(self.get_attested_time().unwrap_or(self.own));
        latest.duration_since(time)
    }

    /// Returns the time for this node's next proposal, or `None` without 2f+1 clocks or f+1 that agree.
    ///
    /// The own clock comes first, because f low claims beside some slow clocks move the median.
    pub fn choose_proposal_time(&self) -> Option<Timestamp> {
        let attested = self.get_attested_time()?;
        let agrees = |clock: &&Timestamp| {
            (clock.duration_since(self.own)).max(self.own.duration_since(**clock)) <= MAX_SKEW
        };
        let is_own_supported = self.readings.iter().filter(agrees).count() > self.max_faulty;
        let time = if is_own_supported {
            self.own
        } else {
            self.get_median()?
        };
        // No voter admits a time that is `MAX_AGE` behind the attested one. While a time exists that
        // both groups of clocks admit, no proposal depends on the presence of a single fast clock.
        let find_lead = |latest: Timestamp| {
            let shortfall = (latest.duration_since(time)).saturating_sub(MAX_AGE - MAX_SKEW);
            (shortfall <= MAX_SKEW + SKEW_MARGIN).then(|| shortfall.min(MAX_SKEW - SKEW_MARGIN))
        };
        let Some(lead) = find_lead(attested) else {
            return Some(attested);
        };
        let recent_lead = self.recently_attested.and_then(find_lead);
        Some(time.saturating_add(lead.max(recent_lead.unwrap_or_default())))
    }

    /// Returns true if the clocks have moved so far that voters no longer admit `time`, which this
    /// node has proposed. A time that is not ahead of the own clock is never too early: f nodes can
    /// switch the choice between that clock and the median, and late announcements lower the median.
    /// `allowance` is the further time that prepares may take after the voters have admitted `time`.
    /// `lead` is how far this node has dated its proposals ahead because of its slow disk.
    pub fn is_proposed_time_stale(
        &self,
        time: Timestamp,
        allowance: Duration,
        lead: Duration,
    ) -> bool {
        self.choose_proposal_time().is_some_and(|current| {
            // A choice above the own clock follows the attested time, by which voters judge.
            let age = if current > self.own {
                self.get_age(time)
            } else {
                Duration::ZERO
            };
            age.max(current.duration_since(time)) > MAX_AGE + allowance
                || time.duration_since(current.max(self.own)) > MAX_SKEW + lead
        })
    }

    /// Returns by how many milliseconds `clock` is ahead of the median, if the two do not agree.
    pub fn find_clock_error_ms(&self, clock: Timestamp) -> Option<i64> {
        let offset_ms = i128::from(clock.0) - i128::from(self.get_median()?.0);
        (offset_ms.unsigned_abs() > MAX_SKEW.as_millis())
            .then(|| offset_ms.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{Digest, SecretKey};

    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;

    fn get_time(offset_ms: i64) -> Timestamp {
        Timestamp(NOW_MS.strict_add_signed(offset_ms))
    }

    /// `peers` holds pairs of a number of clocks and their offset. The cluster has 13 nodes.
    fn read_clocks(own_offset_ms: i64, peers: &[(usize, i64)]) -> Clocks {
        let keys = (0..13).map(|seed| (SecretKey::from_seed([seed; 32]).public_key(), "region"));
        let committee = Committee::new(Digest::default(), &keys.collect::<Vec<_>>()).unwrap();
        let peer_clocks = (peers.iter())
            .flat_map(|&(count, offset_ms)| std::iter::repeat_n(get_time(offset_ms), count));
        Clocks::new(get_time(own_offset_ms), peer_clocks, &committee)
    }

    #[test]
    fn voter_admits_one_second_ahead_and_five_behind_whatever_f_nodes_claim() {
        for claim_ms in [-86_400_000, 0, 86_400_000] {
            let clocks = read_clocks(0, &[(8, 0), (4, claim_ms)]);
            let admitted = [-5001, -5000, 1000, 1001]
                .map(|ms| clocks.admits_time(get_time(ms), Duration::ZERO));
            assert_eq!(admitted, [false, true, true, false]);
        }
    }

    #[test]
    fn voter_with_a_slow_clock_admits_no_stale_time() {
        let clocks = read_clocks(-60_000, &[(6, 0), (6, -60_000)]);
        assert!(!clocks.admits_time(get_time(-60_000), Duration::ZERO));
    }

    #[test]
    fn primary_proposes_the_right_time_from_a_wrong_clock_and_beside_wrong_clocks() {
        for (own_offset_ms, peers) in [
            (60_000, [(12, 0), (0, 0)]),
            (-60_000, [(12, 0), (0, 0)]),
            (0, [(8, 0), (4, 60_000)]),
            (0, [(5, 0), (7, -60_000)]),
            (-60_000, [(6, 0), (6, -60_000)]),
        ] {
            let time = read_clocks(own_offset_ms, &peers).choose_proposal_time();
            assert_eq!(time, Some(get_time(0)), "{own_offset_ms} {peers:?}");
        }
        let times = [4, 3].map(|count| read_clocks(0, &[(count, 0), (3, -60_000)]));
        assert_eq!(
            times.map(|it| it.choose_proposal_time()),
            [Some(get_time(0)), None]
        );
    }
}
