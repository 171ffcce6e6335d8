//! The connections to one node, each with its credit.
//!
//! One TCP connection that loses 1% of its packets carries only a few thousand requests per second, so a
//! busy client opens more. They are opened after the first, and all are closed with it.

use std::ops::Range;
use std::time::Duration;

use dimora_types::INITIAL_CREDIT;

/// One more link opens for each this many requests within `RATE_PERIOD`, which is 400 per second. The
/// period need not have ended, so links open before a backlog has formed on the first.
const REQUESTS_PER_LINK: usize = 100;
const RATE_PERIOD: Duration = Duration::from_millis(250);
const MAX_LINK_COUNT: usize = 16;
/// Half of the links close once they have not been needed for this long.
const SHRINK_DELAY: Duration = Duration::from_secs(1);

/// Both amounts count from the start of the connection.
#[derive(Clone, Copy, Debug)]
struct LinkState {
    is_open: bool,
    sent_work: u64,
    credit_limit: u64,
    /// The unanswered requests.
    request_count: usize,
}

const NEW_LINK: LinkState = LinkState {
    is_open: false,
    sent_work: 0,
    credit_limit: INITIAL_CREDIT,
    request_count: 0,
};

#[derive(Debug, Default)]
pub(crate) struct Links {
    states: Vec<LinkState>,
    /// The links that take new requests. Those beyond are closed once they are idle.
    active_count: usize,
    period_request_count: usize,
    period_started_at: Duration,
    /// When over half of the active links were last needed.
    needed_at: Duration,
}

impl Links {
    pub fn count(&self) -> u8 {
        self.states.len() as u8
    }

    /// Returns the index of a new link.
    pub fn add_link(&mut self) -> u8 {
        self.states.push(NEW_LINK);
        self.count() - 1
    }

    pub fn record_connection(&mut self, index: u8) {
        self.states[usize::from(index)].is_open = true;
    }

    pub fn record_credit(&mut self, index: u8, limit: u64) {
        self.states[usize::from(index)].credit_limit = limit;
    }

    /// Returns the link with credit that holds the fewest requests, which spares one that is
    /// retransmitting. One request needs no credit.
    pub fn select_link(&self) -> Option<u8> {
        let active = (0..).zip(&self.states).take(self.active_count.max(1));
        let usable = active.filter(|(_, it)| it.is_open && it.sent_work < it.credit_limit);
        let best = usable.min_by_key(|(_, it)| it.request_count);
        let is_idle = || self.states.iter().all(|it| it.request_count == 0);
        (best.map(|(index, _)| index)).or_else(|| is_idle().then_some(0))
    }

    pub fn record_request(&mut self, index: u8, work: u64, now: Duration) {
        let state = &mut self.states[usize::from(index)];
        state.sent_work += work;
        state.request_count += 1;
        if now >= self.period_started_at + RATE_PERIOD {
            (self.period_request_count, self.period_started_at) = (0, now);
        }
        self.period_request_count += 1;
        let needed_count = MAX_LINK_COUNT.min(1 + self.period_request_count / REQUESTS_PER_LINK);
        self.active_count = self.active_count.max(needed_count);
        if 2 * needed_count > self.active_count {
            self.needed_at = now;
        }
    }

    pub fn release_request(&mut self, index: u8) {
        self.states[usize::from(index)].request_count -= 1;
    }

    pub fn needs_more_links(&self) -> bool {
        self.states.len() < self.active_count
    }

    /// Returns the indexes of the links to open.
    pub fn grow(&mut self) -> Range<u8> {
        let first_index = self.count();
        (self.states).resize(self.states.len().max(self.active_count), NEW_LINK);
        first_index..self.count()
    }

    /// Returns the index of a link to close.
    pub fn shrink(&mut self, now: Duration) -> Option<u8> {
        if now >= self.needed_at + SHRINK_DELAY {
            (self.active_count, self.needed_at) = (self.active_count / 2, now);
        }
        let has_excess = self.states.len() > self.active_count.max(1);
        self.states
            .pop_if(|last| has_excess && last.request_count == 0)?;
        Some(self.count())
    }
}
