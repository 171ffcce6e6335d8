//! Tells each connection how much work it may send, so that a bank's excess waits in its own client.
//!
//! Credit is a level and nothing is reserved: any member may have that much uncertified work here, over
//! all its connections. It is advice. The fair queue protects the others from a bank that ignores it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dimora_types::{INITIAL_CREDIT, Submitter};

use crate::api::ConnectionId;

/// The connections that have submitted within this time share their member's credit.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection gets at most what the node has read from it in about this time. Requests that wait in a
/// socket are in no holding, so the level alone would let seconds of them queue there.
const UNREAD_SPAN: Duration = Duration::from_millis(300);
/// On top of that, a member's connections share this fraction of the greatest level, to start a burst.
const BURST_DIVISOR: u64 = 32;

pub struct Credit {
    level: u64,
    max_level: u64,
    /// The queued and uncertified work of each member that has any.
    holdings: BTreeMap<Submitter, u64>,
    accounts: BTreeMap<(Submitter, ConnectionId), Account>,
    /// The accounts that may need an announcement.
    watched: BTreeSet<(Submitter, ConnectionId)>,
}

/// `received_work` and `limit` count from the start of the connection.
struct Account {
    received_work: u64,
    limit: u64,
    /// The received work, which decays with the time constant `UNREAD_SPAN`, as of `submitted_at`.
    recent_work: f64,
    submitted_at: Duration,
    needs_announcement: bool,
}

impl Credit {
    pub fn new(max_level: u64) -> Self {
        Self {
            level: max_level,
            max_level,
            holdings: BTreeMap::new(),
            accounts: BTreeMap::new(),
            watched: BTreeSet::new(),
        }
    }

    pub fn max_level(&self) -> u64 {
        self.max_level
    }

    pub fn level(&self) -> u64 {
        self.level
    }

    pub fn get_holding(&self, submitter: Submitter) -> u64 {
        self.holdings.get(&submitter).copied().unwrap_or(0)
    }

    pub fn charge_work(&mut self, submitter: Submitter, work: u64) {
        *self.holdings.entry(submitter).or_default() += work;
    }

    pub fn release_work(&mut self, submitter: Submitter, work: u64) {
        let holding = self.holdings.entry(submitter).or_default();
        *holding -= work;
        if *holding == 0 {
            self.holdings.remove(&submitter);
        }
    }

    /// Counts a submission as the client does, whether or not it is admitted.
    pub fn record_submission(
        &mut self,
        submitter: Submitter,
        connection: ConnectionId,
        work: u64,
        now: Duration,
    ) {
        let account = (self.accounts.entry((submitter, connection))).or_insert(Account {
            received_work: 0,
            limit: INITIAL_CREDIT,
            recent_work: 0.0,
            submitted_at: now,
            needs_announcement: false,
        });
        account.received_work += work;
        let decay = (-(now - account.submitted_at).div_duration_f64(UNREAD_SPAN)).exp();
        account.recent_work = account.recent_work * decay + work as f64;
        account.submitted_at = now;
        self.watched.insert((submitter, connection));
    }

    /// The next announcement tells the connection that an outage has ended, before its back-off does.
    pub fn request_announcement(&mut self, submitter: Submitter, connection: ConnectionId) {
        if let Some(account) = self.accounts.get_mut(&(submitter, connection)) {
            account.needs_announcement = true;
        }
    }

    pub fn remove_connection(&mut self, submitter: Submitter, connection: ConnectionId) {
        self.accounts.remove(&(submitter, connection));
        self.watched.remove(&(submitter, connection));
    }

    /// Sets the highest level at which all members together hold at most `budget`, if those near the
    /// level use all of it and the others keep what they hold.
    pub fn adjust_level(&mut self, budget: u64) {
        let small = self.holdings.values().filter(|it| **it < self.level / 2);
        let large_count = self.holdings.len() - small.clone().count();
        let level = budget.saturating_sub(small.sum()) / large_count.max(1) as u64;
        self.level = level.clamp((self.level / 2).max(1), self.max_level);
    }

    /// Returns the new limits. `has_room` tells whether the node could store more of a member's requests.
    pub fn list_announcements(
        &mut self,
        has_room: impl Fn(Submitter) -> bool,
        now: Duration,
    ) -> Vec<(ConnectionId, u64)> {
        let mut announcements = Vec::new();
        for key @ (submitter, connection) in std::mem::take(&mut self.watched) {
            let accounts = (self.accounts)
                .range((submitter, ConnectionId(0))..=(submitter, ConnectionId(u64::MAX)));
            let active = accounts.filter(|(_, it)| now < it.submitted_at + ACTIVITY_TIMEOUT);
            let share_count = active.count().max(1) as u64;
            let level = if has_room(submitter) { self.level } else { 0 };
            let available = level.saturating_sub(self.get_holding(submitter));
            let Some(account) = self.accounts.get_mut(&key) else {
                continue;
            };
            let max_unread =
                self.max_level.div_ceil(BURST_DIVISOR * share_count) + account.recent_work as u64;
            let get_share = |work: u64| work.div_ceil(share_count).min(max_unread);
            let limit = account.update_limit(get_share(level), get_share(available));
            announcements.extend(limit.map(|limit| (connection, limit)));
            if account.limit <= account.received_work {
                self.watched.insert(key);
            }
        }
        announcements
    }
}

impl Account {
    /// Returns the limit if the announced one is far off. Between two submissions it does so at most
    /// three times: to end an outage, to take the credit away, and to return it.
    fn update_limit(&mut self, level: u64, available: u64) -> Option<u64> {
        let remaining = self.limit.saturating_sub(self.received_work);
        let is_excessive = remaining > 2 * level;
        let is_short = available > 2 * remaining && 4 * available >= level;
        let is_requested = std::mem::take(&mut self.needs_announcement);
        (is_requested || is_excessive || is_short).then(|| {
            self.limit = self.received_work + available;
            self.limit
        })
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::BankId;

    use super::*;

    const MAX_LEVEL: u64 = 16_384;
    const BANK: Submitter = Submitter::Bank(BankId(1));

    #[test]
    fn level_limits_only_the_largest_holders() {
        let mut credit = Credit::new(MAX_LEVEL);
        for (bank, work) in [(1, 5000), (2, 3000), (3, 50), (4, 50)] {
            credit.charge_work(Submitter::Bank(BankId(bank)), work);
        }
        (0..10).for_each(|_| credit.adjust_level(2100));
        assert_eq!(credit.level(), 1000);
    }

    #[test]
    fn credit_of_a_slowly_read_connection_follows_its_read_rate() {
        let (mut credit, mut limit) = (Credit::new(MAX_LEVEL), INITIAL_CREDIT);
        // 4,000 work per second, which is certified at once.
        for index in 1..=2000 {
            let now = Duration::from_millis(index);
            credit.record_submission(BANK, ConnectionId(1), 4, now);
            let announcements = credit.list_announcements(|_| true, now);
            limit = announcements.first().map_or(limit, |it| it.1);
            assert!(
                (256..=1720).contains(&(limit - 4 * index)),
                "{index}: {limit}"
            );
        }
    }

    #[test]
    fn connections_share_the_credit_of_their_member_and_get_it_back() {
        let (mut credit, now) = (Credit::new(MAX_LEVEL), Duration::ZERO);
        let connections = [ConnectionId(1), ConnectionId(2)];
        for connection in connections {
            credit.record_submission(BANK, connection, MAX_LEVEL / 2, now);
            credit.charge_work(BANK, MAX_LEVEL / 2);
        }
        assert_eq!(credit.list_announcements(|_| true, now), []);
        credit.release_work(BANK, MAX_LEVEL);
        assert_eq!(credit.list_announcements(|_| false, now), []);
        let expected = connections.map(|connection| (connection, MAX_LEVEL));
        assert_eq!(credit.list_announcements(|_| true, now), expected);
        assert_eq!(credit.list_announcements(|_| true, now), []);
    }
}
