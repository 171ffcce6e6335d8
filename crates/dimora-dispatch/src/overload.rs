//! Decides when requests that find no credit are refused instead of queued.
//!
//! A burst, or the backlog of an outage, is no overload: the cluster will carry that load. It is one if
//! 2f+1 nodes are full or unreachable, and the queue still grows in a period after its first. The queue
//! is then kept short, so that each attempt is answered or refused quickly.

use std::time::Duration;

/// In an overload, a request waits for credit for this fraction of the period.
const QUEUE_DELAY_DIVISOR: u32 = 4;

/// Starts with the queue, since a bank needs several handshakes to find 2f+1 nodes full.
#[derive(Clone, Copy)]
struct Episode {
    period_started_at: Duration,
    is_first_period: bool,
    offered_work: u64,
    sent_work: u64,
    /// The most work that may be queued. It is set while the last period showed an overload.
    queue_limit: Option<u64>,
}

pub(crate) struct OverloadDetector {
    period: Option<Duration>,
    episode: Option<Episode>,
    /// The requests before this one are the backlog of an outage, and stay.
    first_sequence: u64,
    is_full: bool,
}

impl OverloadDetector {
    /// Without a `period`, it never reports an overload.
    pub fn new(period: Option<Duration>) -> Self {
        Self {
            period,
            episode: None,
            first_sequence: 0,
            is_full: false,
        }
    }

    pub fn record_offer(&mut self, work: u64) {
        self.episode
            .iter_mut()
            .for_each(|it| it.offered_work += work);
    }

    pub fn record_send(&mut self, work: u64) {
        self.episode.iter_mut().for_each(|it| it.sent_work += work);
    }

    /// Ends the episode. No request before `first_sequence` is ever refused.
    pub fn exempt_backlog(&mut self, first_sequence: u64) {
        *self = Self {
            first_sequence,
            ..Self::new(self.period)
        };
    }

    /// `is_blocked` says that a request has found no node, and `is_full` that 2f+1 nodes are also full or
    /// unreachable.
    pub fn update(&mut self, is_blocked: bool, is_full: bool, now: Duration) {
        self.is_full = is_full;
        let Some(period) = self.period else { return };
        if let Some(episode) = &mut self.episode
            && now >= episode.period_started_at + period
        {
            let is_first_period = std::mem::take(&mut episode.is_first_period);
            let is_overloaded = !is_first_period && episode.offered_work > episode.sent_work;
            episode.queue_limit =
                is_overloaded.then_some(episode.sent_work / u64::from(QUEUE_DELAY_DIVISOR));
            (
                episode.period_started_at,
                episode.offered_work,
                episode.sent_work,
            ) = (now, 0, 0);
        }
        if is_blocked {
            self.episode.get_or_insert(Episode {
                period_started_at: now,
                is_first_period: true,
                offered_work: 0,
                sent_work: 0,
                queue_limit: None,
            });
        } else {
            self.episode.take_if(|it| it.queue_limit.is_none());
        }
    }

    /// Returns true if a new request would wait too long behind `queued_work`.
    pub fn is_queue_full(&self, queued_work: u64) -> bool {
        self.is_full
            && self
                .episode
                .and_then(|it| it.queue_limit)
                .is_some_and(|limit| queued_work > limit)
    }

    /// In an overload, returns the first sequence number to which the queue's delay limit applies, and
    /// that limit.
    pub fn get_delay_limit(&self) -> Option<(u64, Duration)> {
        self.episode
            .filter(|it| self.is_full && it.queue_limit.is_some())?;
        Some((self.first_sequence, self.period? / QUEUE_DELAY_DIVISOR))
    }
}
