//! One direction of a network path. All connections between its endpoints share it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

use super::event_loop::sleep_until;

/// How far a stream may run ahead of a bandwidth limit before its socket is no longer read.
const MAX_STREAM_QUEUE_DELAY: Duration = Duration::from_millis(2);
/// The buffer in front of a bandwidth limit. A packet that would wait longer is dropped.
const MAX_PACKET_QUEUE_DELAY: Duration = Duration::from_millis(50);
const MIN_CHUNK_BYTES: usize = 1024;
const MAX_CHUNK_BYTES: usize = 64 * 1024;

/// A bandwidth limit: transmissions are serialised on it in the order of their reservation.
pub struct Capacity {
    bytes_per_s: f64,
    idle_at: Mutex<Instant>,
}

impl Capacity {
    pub fn new(mbit_s: f64) -> Arc<Self> {
        let bytes_per_s = (mbit_s * 1e6 / 8.0).max(1.0);
        Arc::new(Self {
            bytes_per_s,
            idle_at: Mutex::new(Instant::now()),
        })
    }

    /// Returns the time at which the last of `byte_count` bytes has been transmitted.
    fn reserve_bytes(&self, byte_count: usize, now: Instant) -> Instant {
        let mut idle_at = self.idle_at.lock();
        *idle_at =
            now.max(*idle_at) + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s);
        *idle_at
    }
}

#[derive(Clone, Default)]
pub struct LinkConditions {
    pub delay: Duration,
    /// The upper bound of a uniformly random addition to `delay`.
    pub jitter: Duration,
    pub capacities: Vec<Arc<Capacity>>,
    /// A blocked link drops packets. Of a stream it delivers nothing, not even the end; as with
    /// TCP, a connection that outlives the block loses no data.
    pub is_blocked: bool,
    /// The probability that a packet is dropped. It does not apply to a stream.
    pub loss_ratio: f64,
}

pub(super) struct Transmission {
    /// When the sender's next chunk may be read.
    pub resume_at: Instant,
    pub arrival: Instant,
}

pub struct Link {
    conditions: watch::Sender<LinkConditions>,
}

impl Link {
    pub fn new(conditions: LinkConditions) -> Arc<Self> {
        Arc::new(Self {
            conditions: watch::Sender::new(conditions),
        })
    }

    pub fn update_conditions(&self, update: impl FnOnce(&mut LinkConditions)) {
        self.conditions.send_modify(update);
    }

    /// Returns what the narrowest capacity carries in about a millisecond, so that a bulk
    /// connection cannot delay the other connections on that capacity for long.
    pub(super) fn get_chunk_bytes(&self) -> usize {
        let conditions = self.conditions.borrow();
        let limits = conditions
            .capacities
            .iter()
            .map(|it| (it.bytes_per_s / 1000.0) as usize);
        limits
            .fold(MAX_CHUNK_BYTES, usize::min)
            .max(MIN_CHUNK_BYTES)
    }

    pub(super) fn transmit_bytes(&self, byte_count: usize) -> Transmission {
        let now = Instant::now();
        let conditions = self.conditions.borrow();
        let ends = conditions
            .capacities
            .iter()
            .map(|it| it.reserve_bytes(byte_count, now));
        let sent_at = ends.fold(now, Instant::max);
        Transmission {
            resume_at: now + (sent_at - now).saturating_sub(MAX_STREAM_QUEUE_DELAY),
            arrival: sent_at + conditions.delay + conditions.jitter.mul_f64(rand::random()),
        }
    }

    /// Returns when a packet that is sent now arrives, or `None` if it is dropped.
    pub(super) fn transmit_packet(&self, byte_count: usize) -> Option<Instant> {
        let conditions = self.conditions.borrow();
        let latest_start = Instant::now() + MAX_PACKET_QUEUE_DELAY;
        let is_full = |capacity: &Arc<Capacity>| *capacity.idle_at.lock() > latest_start;
        if conditions.is_blocked || conditions.capacities.iter().any(is_full) {
            return None;
        }
        let is_lost = rand::random_bool(conditions.loss_ratio);
        drop(conditions);
        // A lost packet has used the bandwidth too.
        let arrival = self.transmit_bytes(byte_count).arrival;
        (!is_lost).then_some(arrival)
    }

    /// Waits as long as a packet of the TCP handshake needs to cross the link.
    pub async fn cross(&self) {
        self.wait_until_open().await;
        sleep_until(self.transmit_bytes(0).arrival).await;
    }

    /// Waits for the link to be open. Data that it held back then still has to cross it.
    pub(super) async fn wait_until_open(&self) -> Option<Instant> {
        if !self.conditions.borrow().is_blocked {
            return None;
        }
        let mut receiver = self.conditions.subscribe();
        let conditions = receiver
            .wait_for(|conditions| !conditions.is_blocked)
            .await
            .ok()?;
        Some(Instant::now() + conditions.delay)
    }
}
