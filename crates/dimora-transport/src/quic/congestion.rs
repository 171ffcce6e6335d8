//! CUBIC with a floor under its window.
//!
//! CUBIC takes every loss for congestion, so at 1% of random loss it carries about 3 Mbit/s. The floor
//! keeps the rate that a link needs, and retreats where the losses come with a queue.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, Cubic};

use super::floor::Floor;
use super::parity::MAX_MEMBER_BYTES;

/// A peer that acknowledges what it has not received cannot make the sender buffer more.
const MAX_WINDOW_BYTES: u64 = 4 << 20;

const PROBE_BYTES: u64 = 3000;

/// What one end and its controller, which the connection owns, tell each other.
#[derive(Default)]
pub(super) struct PathSignals(Mutex<Signals>);

#[derive(Default)]
struct Signals {
    is_probing: bool,
    has_random_loss: bool,
    queue_delay: Duration,
    restored_packet_count: u64,
    last_sent_packet: u64,
    last_acknowledged_packet: u64,
}

impl PathSignals {
    /// Lets the next packet pass a full window.
    pub fn allow_probe(&self) {
        self.0.lock().is_probing = true;
    }

    pub fn has_random_loss(&self) -> bool {
        self.0.lock().has_random_loss
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.0.lock().queue_delay
    }

    /// Counts the packets that the peer has restored from parity. Those that one acknowledgement
    /// reports count as one.
    pub fn count_restored_packets(&self) -> u64 {
        self.0.lock().restored_packet_count
    }

    /// Counts the packets after the last acknowledged one. QUIC soon declares earlier ones lost.
    pub fn count_unacknowledged_packets(&self) -> u64 {
        let signals = self.0.lock();
        (signals.last_sent_packet).saturating_sub(signals.last_acknowledged_packet)
    }
}

impl ControllerFactory for PathSignals {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        Box::new(FlooredCubic {
            cubic: Cubic::new(Arc::default(), now, current_mtu),
            floor: Floor::new(now),
            in_flight_bytes: 0,
            signals: self,
        })
    }
}

#[derive(Clone)]
struct FlooredCubic {
    cubic: Cubic,
    floor: Floor,
    in_flight_bytes: u64,
    signals: Arc<PathSignals>,
}

impl Controller for FlooredCubic {
    fn on_sent(&mut self, _now: Instant, byte_count: u64, last_packet_number: u64) {
        self.in_flight_bytes += byte_count;
        let mut signals = self.signals.0.lock();
        signals.is_probing = false;
        signals.last_sent_packet = signals.last_sent_packet.max(last_packet_number);
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        app_limited: bool,
        rtt: &RttEstimator,
    ) {
        let is_limited = app_limited || self.cubic.window() >= MAX_WINDOW_BYTES;
        self.cubic.on_ack(now, sent, bytes, is_limited, rtt);
        self.floor.record_ack(now, bytes, now - sent, rtt.get());
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, last_packet: Option<u64>) {
        self.in_flight_bytes = in_flight;
        let mut signals = self.signals.0.lock();
        signals.queue_delay = self.floor.get_queue_delay();
        signals.has_random_loss = self.floor.has_random_loss(now);
        signals.last_acknowledged_packet = last_packet.unwrap_or(0);
    }

    /// `lost_bytes` is 0 for the ECN mark of a restored packet.
    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        self.cubic
            .on_congestion_event(now, sent, is_persistent, lost_bytes);
        let restored_count = u64::from(lost_bytes == 0);
        (self.floor).record_loss(now, lost_bytes + restored_count * MAX_MEMBER_BYTES as u64);
        let mut signals = self.signals.0.lock();
        signals.restored_packet_count += restored_count;
        signals.has_random_loss = self.floor.has_random_loss(now);
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.cubic.on_mtu_update(new_mtu);
    }

    fn window(&self) -> u64 {
        let window = (self.cubic.window().max(self.floor.get_window_bytes())).min(MAX_WINDOW_BYTES);
        match self.signals.0.lock().is_probing {
            true => window.max(self.in_flight_bytes + PROBE_BYTES),
            false => window,
        }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_passes_a_full_window_once() {
        let (signals, now) = (Arc::new(PathSignals::default()), Instant::now());
        let mut controller = signals.clone().build(now, 1200);
        let window = controller.window();
        controller.on_sent(now, window, 0);
        signals.allow_probe();
        assert_eq!(controller.window(), window + PROBE_BYTES);
        controller.on_sent(now, 1200, 1);
        assert_eq!(controller.window(), window);
    }
}
