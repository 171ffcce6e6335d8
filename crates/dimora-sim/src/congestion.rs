//! One direction of a connection that loses packets: its congestion window, its parity, and the delay
//! that retransmissions add to a message.
//!
//! The window follows CUBIC's Reno-friendly region, which holds at these loss rates. Its mean is
//! about 1.22 segments / sqrt(loss).

use std::time::Duration;

use crate::config::Transport;
use crate::random::Random;

const SEGMENT_BYTES: f64 = 1448.0;
const MIN_WINDOW_BYTES: f64 = 2.0 * SEGMENT_BYTES;
const DECREASE_FACTOR: f64 = 0.7;
/// The segments by which the window grows per round trip (RFC 9438, section 4.3).
const ADDITIVE_INCREASE: f64 = 3.0 * (1.0 - DECREASE_FACTOR) / (1.0 + DECREASE_FACTOR);

/// QUIC's window holds at least this rate for a round trip and `FLOOR_MARGIN`.
const FLOOR_BYTES_PER_S: f64 = 30e6 / 8.0;
const FLOOR_MARGIN: Duration = Duration::from_millis(20);
/// The packets per parity datagram. A real group is one burst of 1 to 8, and this is the measured mean.
const PARITY_GROUP_SIZE: u64 = 4;
/// The least retransmission timeout that the sockets select. TCP waits for it after a retransmission is
/// lost, or if no later packet follows.
const MIN_TCP_TIMEOUT: Duration = Duration::from_millis(50);
/// The time until later packets show the gap.
const DETECTION_DELAY: Duration = Duration::from_millis(10);

/// A message's times are fixed when it is sent, so they outlast a fault that ends meanwhile. The model
/// therefore follows a round trip only up to this value.
pub const MAX_RTT: Duration = Duration::from_secs(1);
/// A node replaces a connection that has been silent for 4 s, and dials within 0.5 s.
const MAX_RETRANSMISSION_DELAY: Duration = Duration::from_millis(4500);

#[derive(Clone, Copy)]
pub struct Path {
    pub transport: Transport,
    pub rtt: Duration,
    /// Of each packet. It is above 0 and below 1.
    pub loss_probability: f64,
}

impl Path {
    pub fn count_parity_bytes(&self, message_bytes: u64) -> u64 {
        match self.transport {
            Transport::Tcp => 0,
            Transport::Quic => message_bytes / PARITY_GROUP_SIZE,
        }
    }

    /// Returns the delay of a lost packet, on a connection that sends once per `send_interval`.
    fn draw_recovery_delay(&self, send_interval: Duration, random: &mut Random) -> Duration {
        let mut draw_loss = || random.draw_bool(self.loss_probability);
        let (first_wait, later_wait) = match self.transport {
            // The other members of the group and the parity have arrived.
            Transport::Quic if !(0..PARITY_GROUP_SIZE).any(|_| draw_loss()) => {
                return Duration::ZERO;
            }
            Transport::Quic => (DETECTION_DELAY, DETECTION_DELAY),
            Transport::Tcp => (
                send_interval.clamp(DETECTION_DELAY, MIN_TCP_TIMEOUT),
                MIN_TCP_TIMEOUT,
            ),
        };
        let mut delay = self.rtt + first_wait;
        while draw_loss() {
            delay += self.rtt + later_wait;
        }
        delay
    }
}

pub struct CongestionWindow {
    byte_count: f64,
    last_sent_at: Duration,
    /// Losses before this time do not decrease the window again.
    recovery_end: Duration,
}

impl CongestionWindow {
    /// Starts at the mean.
    pub fn new(path: &Path) -> Self {
        Self {
            byte_count: 1.22 * SEGMENT_BYTES / path.loss_probability.sqrt(),
            last_sent_at: Duration::ZERO,
            recovery_end: Duration::ZERO,
        }
    }

    pub fn get_bytes_per_s(&self, path: &Path) -> f64 {
        let floor = match path.transport {
            Transport::Tcp => MIN_WINDOW_BYTES,
            Transport::Quic => FLOOR_BYTES_PER_S * (path.rtt + FLOOR_MARGIN).as_secs_f64(),
        };
        self.byte_count.max(floor) / path.rtt.as_secs_f64()
    }

    /// Sends a message of `byte_count` bytes, and returns the delay of its slowest packet.
    pub fn send_message(
        &mut self,
        path: &Path,
        byte_count: u64,
        now: Duration,
        random: &mut Random,
    ) -> Duration {
        let packet_count = (byte_count as f64 / SEGMENT_BYTES).ceil();
        let mut max_delay = Duration::ZERO;
        let send_interval = now.saturating_sub(std::mem::replace(&mut self.last_sent_at, now));
        for _ in 0..packet_count as u64 {
            if !random.draw_bool(path.loss_probability) {
                let acknowledged_share = byte_count as f64 / packet_count / self.byte_count;
                self.byte_count += ADDITIVE_INCREASE * SEGMENT_BYTES * acknowledged_share;
                continue;
            }
            if now >= self.recovery_end {
                self.byte_count = (self.byte_count * DECREASE_FACTOR).max(MIN_WINDOW_BYTES);
                self.recovery_end = now + path.rtt;
            }
            max_delay = max_delay.max(path.draw_recovery_delay(send_interval, random));
        }
        max_delay.min(MAX_RETRANSMISSION_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_mbit_per_s(transport: Transport, loss_probability: f64) -> f64 {
        let path = Path {
            transport,
            rtt: Duration::from_millis(60),
            loss_probability,
        };
        let (mut window, mut random) = (CongestionWindow::new(&path), Random::new(1));
        let (mut now, packet_count) = (Duration::ZERO, 200_000);
        for _ in 0..packet_count {
            window.send_message(&path, SEGMENT_BYTES as u64, now, &mut random);
            now += Duration::from_secs_f64(SEGMENT_BYTES / window.get_bytes_per_s(&path));
        }
        f64::from(packet_count) * SEGMENT_BYTES * 8e-6 / now.as_secs_f64()
    }

    /// 1.22 x 1,448 bytes / (60 ms x sqrt(loss)) is 7.4 Mbit/s at 0.1%, and 2.4 Mbit/s at 1%.
    #[test]
    fn tcp_rate_follows_the_square_root_law_and_quic_keeps_its_floor() {
        assert!((6.5..9.0).contains(&measure_mbit_per_s(Transport::Tcp, 0.001)));
        assert!((2.0..3.0).contains(&measure_mbit_per_s(Transport::Tcp, 0.01)));
        assert!((39.0..41.0).contains(&measure_mbit_per_s(Transport::Quic, 0.03)));
    }

    /// At 3%, another of the group's four datagrams is lost with a probability of 1 - 0.97^4 = 11.5%.
    #[test]
    fn parity_restores_a_packet_unless_its_group_loses_another() {
        let count_delayed_packets = |transport| {
            let path = Path {
                transport,
                rtt: Duration::from_millis(60),
                loss_probability: 0.03,
            };
            let mut random = Random::new(1);
            let delays = (0..10_000).map(|_| path.draw_recovery_delay(Duration::ZERO, &mut random));
            delays.filter(|delay| *delay > path.rtt).count()
        };
        assert_eq!(count_delayed_packets(Transport::Tcp), 10_000);
        assert!((1050..1250).contains(&count_delayed_packets(Transport::Quic)));
    }
}
