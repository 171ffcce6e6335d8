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
/// A stream waits one to two of these after it has met a full buffer.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(50);
/// How much longer a reordered packet takes.
const REORDER_DELAY: Duration = Duration::from_millis(10);
const MIN_CHUNK_BYTES: usize = 1024;
const MAX_CHUNK_BYTES: usize = 64 * 1024;

struct CapacityState {
    bytes_per_s: f64,
    idle_at: Instant,
    reserved_bytes: u64,
}

/// A bandwidth limit: transmissions are serialised on it in the order of their reservation.
pub struct Capacity(Mutex<CapacityState>);

impl Capacity {
    /// An infinite `mbit_s` limits nothing.
    pub fn new(mbit_s: f64) -> Arc<Self> {
        let capacity = Self(Mutex::new(CapacityState {
            bytes_per_s: 0.0,
            idle_at: Instant::now(),
            reserved_bytes: 0,
        }));
        capacity.set_rate(mbit_s);
        Arc::new(capacity)
    }

    pub fn set_rate(&self, mbit_s: f64) {
        self.0.lock().bytes_per_s = (mbit_s * 1e6 / 8.0).max(1.0);
    }

    /// Returns the time at which the last of `byte_count` bytes has been transmitted.
    pub fn reserve_bytes(&self, byte_count: usize, now: Instant) -> Instant {
        let mut state = self.0.lock();
        let duration = Duration::from_secs_f64(byte_count as f64 / state.bytes_per_s);
        state.idle_at = now.max(state.idle_at) + duration;
        state.reserved_bytes += byte_count as u64;
        state.idle_at
    }

    /// As [`Self::reserve_bytes`], but returns `None` if the buffer is full.
    pub fn reserve_packet(&self, byte_count: usize, now: Instant) -> Option<Instant> {
        (!self.is_full(now)).then(|| self.reserve_bytes(byte_count, now))
    }

    fn is_full(&self, now: Instant) -> bool {
        self.get_backlog(now) > MAX_PACKET_QUEUE_DELAY
    }

    pub fn get_backlog(&self, now: Instant) -> Duration {
        self.0.lock().idle_at.saturating_duration_since(now)
    }

    /// Accounts for traffic that another process has put on the same physical link.
    pub fn extend_backlog(&self, idle_at: Instant) {
        let mut state = self.0.lock();
        state.idle_at = idle_at.max(state.idle_at);
    }

    /// Returns the bytes that were reserved since the last call.
    pub fn take_reserved_bytes(&self) -> u64 {
        std::mem::take(&mut self.0.lock().reserved_bytes)
    }
}

#[derive(Clone, Default)]
pub struct LinkConditions {
    pub delay: Duration,
    /// The upper bound of a uniformly random addition to `delay`.
    pub jitter: Duration,
    /// The limits on the sender's side.
    pub capacities: Vec<Arc<Capacity>>,
    /// The limit on all that the receiver gets.
    pub ingress: Option<Arc<Capacity>>,
    /// A blocked link drops packets. Of a stream it delivers nothing, not even the end; as with
    /// TCP, a connection that outlives the block loses no data.
    pub is_blocked: bool,
    /// Probabilities, which apply to packets only.
    pub loss_ratio: f64,
    pub reorder_ratio: f64,
}

impl LinkConditions {
    fn list_capacities(&self) -> impl Iterator<Item = &Arc<Capacity>> {
        self.capacities.iter().chain(&self.ingress)
    }

    fn draw_delay(&self) -> Duration {
        self.delay + self.jitter.mul_f64(rand::random())
    }
}

pub(super) struct Transmission {
    /// When the sender's next chunk may be read.
    pub resume_at: Instant,
    pub arrival: Instant,
}

pub struct Link {
    conditions: watch::Sender<LinkConditions>,
    /// Jitter does not reorder packets.
    last_arrival: Mutex<Instant>,
}

impl Link {
    pub fn new(conditions: LinkConditions) -> Arc<Self> {
        Arc::new(Self {
            conditions: watch::Sender::new(conditions),
            last_arrival: Mutex::new(Instant::now()),
        })
    }

    pub fn update_conditions(&self, update: impl FnOnce(&mut LinkConditions)) {
        self.conditions.send_modify(update);
    }

    /// Returns when a packet reaches the receiver's side, or `None` if it is dropped.
    pub(super) fn transmit_packet(&self, byte_count: usize, now: Instant) -> Option<Instant> {
        let conditions = self.conditions.borrow();
        if conditions.is_blocked {
            return None;
        }
        let mut sent_at = now;
        for capacity in &conditions.capacities {
            sent_at = sent_at.max(capacity.reserve_packet(byte_count, now)?);
        }
        if rand::random_bool(conditions.loss_ratio) {
            return None;
        }
        let mut last_arrival = self.last_arrival.lock();
        *last_arrival = (sent_at + conditions.draw_delay()).max(*last_arrival);
        let is_reordered = rand::random_bool(conditions.reorder_ratio);
        Some(*last_arrival + REORDER_DELAY * u32::from(is_reordered))
    }

    /// Returns when a packet that reaches the receiver's side `now` is delivered, or `None` if it
    /// is dropped.
    pub(super) fn receive_packet(&self, byte_count: usize, now: Instant) -> Option<Instant> {
        match &self.conditions.borrow().ingress {
            Some(ingress) => ingress.reserve_packet(byte_count, now),
            None => Some(now),
        }
    }

    /// Returns what the narrowest capacity carries in about a millisecond, so that a bulk
    /// connection cannot delay the other connections on that capacity for long.
    pub(super) fn get_chunk_bytes(&self) -> usize {
        let conditions = self.conditions.borrow();
        let limits = conditions
            .list_capacities()
            .map(|it| (it.0.lock().bytes_per_s / 1000.0) as usize);
        limits
            .fold(MAX_CHUNK_BYTES, usize::min)
            .max(MIN_CHUNK_BYTES)
    }

    /// A stream meets the same full buffers as a packet, and then waits as TCP does for a retransmission.
    /// Otherwise many streams could queue without limit, and leave the packets nothing.
    pub(super) async fn wait_for_buffer(&self) {
        let is_full = |capacity: &Arc<Capacity>| capacity.is_full(Instant::now());
        while self.conditions.borrow().list_capacities().any(is_full) {
            let timeout = RETRANSMISSION_TIMEOUT.mul_f64(1.0 + rand::random::<f64>());
            sleep_until(Instant::now() + timeout).await;
        }
    }

    pub(super) fn transmit_bytes(&self, byte_count: usize) -> Transmission {
        let now = Instant::now();
        let conditions = self.conditions.borrow();
        let ends = conditions
            .list_capacities()
            .map(|it| it.reserve_bytes(byte_count, now));
        let sent_at = ends.fold(now, Instant::max);
        Transmission {
            resume_at: now + (sent_at - now).saturating_sub(MAX_STREAM_QUEUE_DELAY),
            arrival: sent_at + conditions.draw_delay(),
        }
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
