//! Limits the bytes that the client has sent to one node and that the node has not admitted yet.
//!
//! A **barrier** follows the requests, and the node returns it once they have left its admission queue.
//! The window is the rate that the barriers show, times the round trip and a short queue. So the backlog
//! of an overload stays in the client, whether the bottleneck is the bank's link, the node's sockets or its
//! lane. No primary has a part in a barrier, so a slow master cannot throttle the load that exposes it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::byte_window::MIN_LINK_BYTES_PER_S;

/// The window without a recent measurement. It is more than an idle lane admits at once.
const INITIAL_WINDOW_BYTES: usize = 256 << 10;

/// The same while the bank's other nodes are full.
const OVERLOAD_WINDOW_BYTES: usize = 4 << 10;

/// The same after an outage, when all banks send their backlogs at once. A refusal costs more than a round trip.
const RECOVERY_WINDOW_BYTES: usize = 32 << 10;

/// A request of any size passes while the window is not full, so this allows one.
const MIN_WINDOW_BYTES: usize = 128;

/// The queue that the window leaves ahead of the node's admission. A node refuses one of twice this length.
const QUEUE_DELAY: Duration = Duration::from_millis(80);

/// For how long a late barrier shows a queue.
const QUEUE_LIFETIME: Duration = Duration::from_millis(400);

/// For how long a measured window holds.
const WINDOW_LIFETIME: Duration = Duration::from_secs(2);

const MAX_GROWTH_FACTOR: usize = 2;
const BARRIERS_PER_WINDOW: usize = 4;

/// A window with room gets a barrier after both of these, so a small bank's receipts come first and it sends none.
const BARRIER_SPACING_BYTES: usize = 4 << 10;
const BARRIER_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Debug)]
struct Barrier {
    offset: usize,
    /// The unconfirmed bytes when it was sent.
    in_flight_bytes: usize,
    /// [`SendWindow::deducted_bytes`] at that time. Any further refusal is of those bytes or of later ones.
    deducted_bytes: usize,
    sent_at: Duration,
}

/// An **offset** counts the bytes of the requests that were sent to the node.
#[derive(Debug, Default)]
pub(crate) struct SendWindow {
    /// Set while the connection has a wire version without barriers.
    pub is_disabled: bool,
    limit_bytes: usize,
    limit_expires_at: Duration,
    queueing_until: Duration,
    sent_offset: usize,
    confirmed_offset: usize,
    refused_bytes: usize,
    /// The unanswered barriers, oldest first.
    barriers: VecDeque<Barrier>,
    barrier_sent_at: Duration,
    /// The time and the admitted bytes of the barriers that were answered within the target delay.
    confirmations: VecDeque<(Duration, usize)>,
    /// The offset of the last answered barrier.
    answered_offset: usize,
    /// The part of `refused_bytes` that the answered barriers account for.
    deducted_bytes: usize,
    min_round_trip: Duration,
}

impl SendWindow {
    fn get_limit_bytes(&self, now: Duration) -> usize {
        match now < self.limit_expires_at {
            true => self.limit_bytes,
            false => INITIAL_WINDOW_BYTES,
        }
    }

    /// Zero before the first connection.
    pub fn get_round_trip(&self) -> Duration {
        self.min_round_trip
    }

    pub fn record_round_trip(&mut self, delay: Duration) {
        self.min_round_trip = self.min_round_trip.min(delay);
    }

    fn get_target_delay(&self) -> Duration {
        self.min_round_trip + QUEUE_DELAY
    }

    /// This stops a rising load before its first barrier has returned, and any load during a stall.
    fn has_overdue_barrier(&self, now: Duration) -> bool {
        let max_delay = self.get_target_delay() + QUEUE_DELAY;
        (self.barriers.front()).is_some_and(|oldest| now > oldest.sent_at + max_delay)
    }

    pub fn has_room(&self, now: Duration) -> bool {
        let in_flight_bytes = self.sent_offset - self.confirmed_offset;
        self.is_disabled
            || (in_flight_bytes < self.get_limit_bytes(now) && !self.has_overdue_barrier(now))
    }

    /// Returns true if the node has confirmed or refused every request.
    pub fn is_drained(&self) -> bool {
        !self.is_disabled && self.sent_offset == self.confirmed_offset
    }

    /// Returns how long the requests before the oldest barrier, or else all, can take to reach the node.
    pub fn estimate_upload_time(&self) -> Duration {
        let end_offset = (self.barriers.front()).map_or(self.sent_offset, |it| it.offset);
        let recent_bytes: usize = self.confirmations.iter().map(|(_, bytes)| bytes).sum();
        let bytes_per_s = recent_bytes as f64 / self.get_target_delay().as_secs_f64();
        let byte_count = end_offset.saturating_sub(self.confirmed_offset);
        Duration::from_secs_f64(byte_count as f64 / bytes_per_s.max(MIN_LINK_BYTES_PER_S))
    }

    /// Returns true if the node admits less than the bank sends. Otherwise a full window is still opening.
    pub fn is_queueing(&self, now: Duration) -> bool {
        let is_reduced = self.get_limit_bytes(now) < INITIAL_WINDOW_BYTES;
        is_reduced || now < self.queueing_until || self.has_overdue_barrier(now)
    }

    pub fn record_queue(&mut self, now: Duration) {
        self.queueing_until = now + QUEUE_LIFETIME;
    }

    /// Keeps the window from returning to its initial size, and makes one without a measurement start
    /// small. Otherwise each further node would get the bank's whole backlog.
    pub fn record_overload(&mut self, now: Duration) {
        if now >= self.limit_expires_at {
            self.limit_bytes = OVERLOAD_WINDOW_BYTES;
        }
        self.limit_expires_at = now + WINDOW_LIFETIME;
    }

    /// The node can order requests again.
    pub fn record_recovery(&mut self, now: Duration) {
        self.limit_bytes = RECOVERY_WINDOW_BYTES;
        self.limit_expires_at = now + WINDOW_LIFETIME;
    }

    /// `round_trip` is an estimate from the handshake.
    pub fn record_connection(&mut self, round_trip: Duration) {
        self.min_round_trip = round_trip;
    }

    /// Returns the offset of the end of the request.
    pub fn record_request(&mut self, byte_count: usize) -> usize {
        self.sent_offset += byte_count;
        self.sent_offset
    }

    /// Returns the offset of a barrier that the caller must send now, if one is due. `is_limited` says
    /// that another limit stops further requests until a barrier returns.
    pub fn poll_barrier(&mut self, is_limited: bool, now: Duration) -> Option<u64> {
        let last_offset = self.barriers.back().map_or(0, |last| last.offset);
        let uncovered_bytes = self.sent_offset - last_offset.max(self.confirmed_offset);
        let in_flight_bytes = self.sent_offset - self.confirmed_offset;
        let limit_bytes = self.get_limit_bytes(now);
        let is_full = is_limited || in_flight_bytes >= limit_bytes;
        let is_due = uncovered_bytes >= limit_bytes / BARRIERS_PER_WINDOW
            || (uncovered_bytes > 0 && is_full && self.barriers.is_empty())
            || (uncovered_bytes >= BARRIER_SPACING_BYTES
                && now >= self.barrier_sent_at + BARRIER_INTERVAL);
        (is_due && !self.is_disabled).then(|| self.add_barrier(now))
    }

    fn add_barrier(&mut self, now: Duration) -> u64 {
        self.barrier_sent_at = now;
        self.barriers.push_back(Barrier {
            offset: self.sent_offset,
            in_flight_bytes: self.sent_offset - self.confirmed_offset,
            deducted_bytes: self.deducted_bytes,
            sent_at: now,
        });
        self.sent_offset as u64
    }

    /// The request that ends at `offset` has a receipt, and a node admits a bank's requests in order.
    pub fn record_receipt(&mut self, offset: usize) {
        self.confirmed_offset = self.confirmed_offset.max(offset);
    }

    /// A refused request has left the node's queue, but shows nothing of its rate.
    pub fn record_refusal(&mut self, byte_count: usize, now: Duration) {
        self.refused_bytes += byte_count;
        let in_flight_bytes = self.sent_offset - self.confirmed_offset;
        let limit_bytes = self.get_limit_bytes(now).min(in_flight_bytes);
        self.limit_bytes = limit_bytes.saturating_sub(byte_count).max(MIN_WINDOW_BYTES);
        self.limit_expires_at = now + WINDOW_LIFETIME;
    }

    /// The node has returned the barrier at `offset`, which also confirms the earlier ones. Returns true if
    /// the node has refused none of the requests that were unconfirmed when it was sent.
    pub fn record_barrier(&mut self, offset: u64, now: Duration) -> bool {
        let mut is_unrefused = false;
        while let Some(barrier) = (self.barriers).pop_front_if(|it| it.offset as u64 <= offset) {
            self.confirmed_offset = self.confirmed_offset.max(barrier.offset);
            self.adjust_limit(barrier, now);
            is_unrefused = barrier.deducted_bytes == self.refused_bytes;
        }
        is_unrefused
    }

    fn adjust_limit(&mut self, barrier: Barrier, now: Duration) {
        let delay = (now - barrier.sent_at).max(Duration::from_micros(100));
        let limit_bytes = self.get_limit_bytes(now);
        // A delay that the least window does not shorten is the route's.
        self.min_round_trip = match limit_bytes == MIN_WINDOW_BYTES {
            true => delay.min(self.min_round_trip + QUEUE_DELAY / 4),
            false => delay.min(self.min_round_trip),
        };
        let target = self.get_target_delay();
        let recent_bytes = self.record_confirmation(barrier, now);
        let refused_bytes = self.refused_bytes - barrier.deducted_bytes;
        let admitted_bytes = barrier.in_flight_bytes.saturating_sub(refused_bytes);
        let estimate = (admitted_bytes as f64 * target.div_duration_f64(delay)) as usize;
        if delay > target {
            self.record_queue(now);
            // After a stall the node admits everything at once, which the delay alone does not show.
            self.limit_bytes = estimate.max(recent_bytes).max(MIN_WINDOW_BYTES);
        } else if MAX_GROWTH_FACTOR * admitted_bytes >= limit_bytes {
            self.limit_bytes = (estimate.min(MAX_GROWTH_FACTOR * admitted_bytes)).max(limit_bytes);
        } else {
            return;
        }
        self.limit_expires_at = now + WINDOW_LIFETIME;
    }

    /// Returns the bytes that the node has admitted within the last target delay.
    fn record_confirmation(&mut self, barrier: Barrier, now: Duration) -> usize {
        let new_bytes = barrier.offset - self.answered_offset;
        self.answered_offset = barrier.offset;
        // The refusals of later requests may have arrived too, and count for later barriers.
        let refused_bytes = new_bytes.min(self.refused_bytes - self.deducted_bytes);
        self.deducted_bytes += refused_bytes;
        let admitted_bytes = (new_bytes - refused_bytes).min(barrier.in_flight_bytes);
        let target = self.get_target_delay();
        (self.confirmations).retain(|(confirmed_at, _)| now < *confirmed_at + target);
        self.confirmations.push_back((now, admitted_bytes));
        self.confirmations.iter().map(|(_, bytes)| bytes).sum()
    }

    /// The node will admit none of the unconfirmed requests.
    pub fn forget_requests(&mut self) {
        self.confirmed_offset = self.sent_offset;
        self.barriers.clear();
        self.limit_expires_at = Duration::ZERO;
    }

    pub fn get_sent_offset(&self) -> u64 {
        self.sent_offset as u64
    }
}
