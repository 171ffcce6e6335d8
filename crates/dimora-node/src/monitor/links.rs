//! The round trip, loss and congestion control of the connections over which this node sends.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use dimora_transport::{Channel, TcpAddresses, TcpStatistics};
use dimora_types::{LinkStatus, NodeId};
use parking_lot::Mutex;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// While a connection is in its back-off, which may end it.
const BACK_OFF_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A link whose control connection has had no sample for this long is not listed.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(3);
/// The weight of a segment in the loss ratio falls to 1/e in this time.
const LOSS_TIME_CONSTANT: Duration = Duration::from_secs(10);

/// A loss-based congestion control carries about this many bytes per round trip, divided by the square
/// root of the loss ratio (Mathis et al., 1997, for segments of 1,448 bytes).
const LOSSY_WINDOW_BYTES: f64 = 1770.0;
/// Loss limits a link if it leaves each connection less than 50 Mbit/s.
const MIN_UNLIMITED_BYTES_PER_S: f64 = 6.25e6;
/// Fewer recent retransmissions say nothing about the loss ratio.
const MIN_RETRANSMITTED_WEIGHT: f64 = 2.5;

#[derive(Default)]
pub struct LinkMonitor(Mutex<BTreeMap<NodeId, PeerLink>>);

struct PeerLink {
    /// The weighted segment counts of both connections at `updated_at`.
    sent_weight: f64,
    retransmitted_weight: f64,
    updated_at: Instant,
    control_sample: Option<(TcpStatistics, Instant)>,
}

impl PeerLink {
    fn get_loss_ratio(&self) -> f64 {
        (self.retransmitted_weight / self.sent_weight.max(1.0)).min(1.0)
    }
}

impl LinkMonitor {
    /// Samples a connection to `peer` until the future is dropped, and passes each sample to `inspect_sample`.
    /// `addresses` is `None` unless it uses TCP.
    pub async fn sample_connection<Never>(
        &self,
        peer: NodeId,
        channel: Channel,
        addresses: Option<TcpAddresses>,
        inspect_sample: impl Fn(&TcpStatistics),
    ) -> Never {
        let mut previous = TcpStatistics::default();
        loop {
            if let Some(Ok(current)) = addresses.map(TcpAddresses::read_statistics) {
                self.record_sample(peer, channel, &previous, &current, Instant::now());
                inspect_sample(&current);
                previous = current;
            }
            let interval = match previous.timeout_count {
                0 => SAMPLE_INTERVAL,
                _ => BACK_OFF_SAMPLE_INTERVAL,
            };
            tokio::time::sleep(interval).await;
        }
    }

    fn record_sample(
        &self,
        peer: NodeId,
        channel: Channel,
        previous: &TcpStatistics,
        current: &TcpStatistics,
        now: Instant,
    ) {
        let mut links = self.0.lock();
        let link = links.entry(peer).or_insert(PeerLink {
            sent_weight: 0.0,
            retransmitted_weight: 0.0,
            updated_at: now,
            control_sample: None,
        });
        let sent_count = (current.sent_segment_count).wrapping_sub(previous.sent_segment_count);
        let retransmitted_count = (current.retransmitted_segment_count)
            .wrapping_sub(previous.retransmitted_segment_count);
        let decay = (-(now - link.updated_at).div_duration_f64(LOSS_TIME_CONSTANT)).exp();
        link.sent_weight = link.sent_weight * decay + f64::from(sent_count);
        link.retransmitted_weight =
            link.retransmitted_weight * decay + f64::from(retransmitted_count);
        link.updated_at = now;
        if channel == Channel::Control {
            link.control_sample = Some((current.clone(), now));
        }
    }

    /// Returns true if the link to `peer` lacks BBR, and loses enough packets for that to limit it.
    pub fn is_limited_by_loss(&self, peer: NodeId) -> bool {
        let links = self.0.lock();
        let Some(
            link @ PeerLink {
                control_sample: Some((control, _)),
                ..
            },
        ) = links.get(&peer)
        else {
            return false;
        };
        let window_bytes = LOSSY_WINDOW_BYTES / link.get_loss_ratio().sqrt();
        control.congestion_control != "bbr"
            && link.retransmitted_weight >= MIN_RETRANSMITTED_WEIGHT
            && window_bytes < MIN_UNLIMITED_BYTES_PER_S * control.round_trip.as_secs_f64()
    }

    /// Returns the links that are connected, by ascending peer.
    pub fn list_links(&self, now: Instant) -> Vec<LinkStatus> {
        let build_status = |(peer, link): (&NodeId, &PeerLink)| {
            let sample = link.control_sample.as_ref();
            let (control, _) = sample.filter(|(_, time)| now - *time < SAMPLE_LIFETIME)?;
            Some(LinkStatus {
                peer: *peer,
                round_trip_us: control.round_trip.as_micros() as u64,
                loss_ppm: (link.get_loss_ratio() * 1e6).round() as u32,
                congestion_control: control.congestion_control.parse().ok()?,
            })
        };
        self.0.lock().iter().filter_map(build_status).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(round_trip_ms: u64, sent: u32, retransmitted: u32) -> TcpStatistics {
        TcpStatistics {
            round_trip: Duration::from_millis(round_trip_ms),
            sent_segment_count: sent,
            retransmitted_segment_count: retransmitted,
            timeout_count: 0,
            congestion_control: "bbr".to_owned(),
        }
    }

    #[test]
    fn loss_limits_only_a_long_link_without_bbr() {
        for (name, round_trip_ms, sent_count, retransmitted_count, expected) in [
            ("cubic", 50, 1000, 10, true),
            ("bbr", 50, 1000, 10, false),
            ("cubic", 1, 1000, 10, false),
            ("cubic", 50, 1000, 0, false),
            ("cubic", 50, 10, 1, false),
            ("cubic", 50, 1_000_000, 10, false),
        ] {
            let (monitor, peer) = (LinkMonitor::default(), NodeId(2));
            let sample = TcpStatistics {
                congestion_control: name.to_owned(),
                ..create_sample(round_trip_ms, sent_count, retransmitted_count)
            };
            let previous = TcpStatistics::default();
            monitor.record_sample(peer, Channel::Control, &previous, &sample, Instant::now());
            assert_eq!(monitor.is_limited_by_loss(peer), expected, "{sample:?}");
        }
    }

    #[test]
    fn loss_covers_both_connections_and_fades_and_a_closed_link_disappears() {
        let (monitor, peer, start) = (LinkMonitor::default(), NodeId(2), Instant::now());
        let control = create_sample(40, 100, 0);
        monitor.record_sample(
            peer,
            Channel::Control,
            &TcpStatistics::default(),
            &control,
            start,
        );
        // Both counts wrap around.
        let [previous, bulk] = [
            create_sample(90, u32::MAX, u32::MAX),
            create_sample(90, 899, 29),
        ];
        monitor.record_sample(peer, Channel::Bulk, &previous, &bulk, start);
        let expected = LinkStatus {
            peer,
            round_trip_us: 40_000,
            loss_ppm: 30_000,
            congestion_control: "bbr".parse().unwrap(),
        };
        assert_eq!(monitor.list_links(start), [expected]);
        assert_eq!(monitor.list_links(start + SAMPLE_LIFETIME), []);

        let later = start + 5 * LOSS_TIME_CONSTANT;
        monitor.record_sample(
            peer,
            Channel::Control,
            &control,
            &create_sample(40, 1100, 0),
            later,
        );
        assert_eq!(monitor.list_links(later)[0].loss_ppm, 201);
    }
}
