//! The state and the measurements of the outgoing links, for the status and the metrics.

use std::sync::Arc;
use std::time::Duration;

use dimora_transport::PathStatistics;
use dimora_types::{LinkState, LinkStatus, NodeId, convert_to_ms};
use parking_lot::Mutex;

use super::scrape::{Snapshot, convert_to_seconds};

/// The loss is an average in which a packet's weight falls to 1/e after this many later ones. That
/// is about 4 s at the peak load.
const LOSS_WINDOW_PACKET_COUNT: f64 = 2000.0;

/// The packets' weight also falls by this factor with each sample, so an idle link forgets too.
const SAMPLE_DECAY: f64 = 0.95;

/// Fewer packets than this give no figure for the loss.
const MIN_PACKET_COUNT: f64 = 50.0;

/// Clones share one state.
#[derive(Clone, Default)]
pub struct LinkMonitor(Arc<Mutex<Vec<LinkStatus>>>);

impl LinkMonitor {
    pub fn list_links(&self) -> Vec<LinkStatus> {
        self.0.lock().clone()
    }

    pub fn record_failure(&self, peer: NodeId, state: LinkState) {
        self.record_status(LinkStatus {
            peer,
            state,
            round_trip_us: None,
            loss_ppm: None,
            backlog_bytes: 0,
            backlog_ms: 0,
        });
    }

    pub fn record_status(&self, status: LinkStatus) {
        let mut links = self.0.lock();
        match links.binary_search_by_key(&status.peer, |link| link.peer) {
            Ok(index) => links[index] = status,
            Err(index) => links.insert(index, status),
        }
    }
}

/// Turns the counters of one link into a [`LinkStatus`].
#[derive(Default)]
pub struct LinkSampler {
    state: Option<LinkState>,
    previous: PathStatistics,
    sent_packet_count: f64,
    lost_packet_count: f64,
}

impl LinkSampler {
    pub fn build_status(
        &mut self,
        peer: NodeId,
        state: LinkState,
        statistics: Option<PathStatistics>,
        (backlog_bytes, backlog_age): (usize, Duration),
    ) -> LinkStatus {
        // Another transport has other counters.
        if self.state != Some(state) {
            *self = Self {
                state: Some(state),
                ..Self::default()
            };
        }
        LinkStatus {
            peer,
            state,
            round_trip_us: statistics.map(|it| it.round_trip.as_micros() as u64),
            loss_ppm: statistics.and_then(|it| self.estimate_loss_ppm(it)),
            backlog_bytes: backlog_bytes as u64,
            backlog_ms: convert_to_ms(backlog_age),
        }
    }

    fn estimate_loss_ppm(&mut self, current: PathStatistics) -> Option<u32> {
        let previous = std::mem::replace(&mut self.previous, current);
        let sent_count = (current.sent_packet_count).saturating_sub(previous.sent_packet_count);
        let lost_count = (current.lost_packet_count).saturating_sub(previous.lost_packet_count);
        let decay = SAMPLE_DECAY * (-(sent_count as f64) / LOSS_WINDOW_PACKET_COUNT).exp();
        self.sent_packet_count = self.sent_packet_count * decay + sent_count as f64;
        self.lost_packet_count = self.lost_packet_count * decay + lost_count as f64;
        let ratio = (self.lost_packet_count / self.sent_packet_count).min(1.0);
        (self.sent_packet_count >= MIN_PACKET_COUNT).then_some((ratio * 1e6) as u32)
    }
}

impl Snapshot {
    pub(super) fn add_links(&mut self, links: &[LinkStatus]) {
        let mut add_gauges = |name, help, get_value: fn(&LinkStatus) -> Option<f64>| {
            let series = links
                .iter()
                .map(|it| (it.peer, get_value(it).unwrap_or(f64::NAN)));
            self.add_labelled_gauges(name, help, "peer", series);
        };
        add_gauges("link_up", "1 if this node can send to the peer", |link| {
            Some(link.state.is_up().into())
        });
        add_gauges(
            "link_round_trip_seconds",
            "Smoothed round trip to the peer",
            |link| Some(link.round_trip_us? as f64 / 1e6),
        );
        add_gauges(
            "link_loss_ratio",
            "Share of recent packets to the peer that were lost",
            |link| Some(f64::from(link.loss_ppm?) / 1e6),
        );
        add_gauges(
            "link_backlog_bytes",
            "Bytes that wait for the link to the peer",
            |link| Some(link.backlog_bytes as f64),
        );
        add_gauges(
            "link_backlog_seconds",
            "Age of the oldest vote or new batch that waits for it",
            |link| Some(convert_to_seconds(link.backlog_ms)),
        );
        let states = links.iter().map(|link| {
            let state = link.state.as_str().to_owned();
            ([("peer", link.peer.to_string()), ("state", state)], 1.0)
        });
        let help = "The transport of the link to the peer, or the cause of its failure";
        self.add_gauge_family("link_state_info", help, states);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_follows_the_recent_packets() {
        let (mut sampler, mut statistics) = (LinkSampler::default(), PathStatistics::default());
        let mut add_samples = |sample_count, sent_count, lost_count| {
            let add_sample = |_| {
                statistics.sent_packet_count += sent_count;
                statistics.lost_packet_count += lost_count;
                sampler.estimate_loss_ppm(statistics)
            };
            (0..sample_count)
                .map(add_sample)
                .fold(None, |_, loss_ppm| loss_ppm)
        };
        assert_eq!(add_samples(1, 10, 1), None);
        assert!(add_samples(40, 500, 15).unwrap().abs_diff(30_000) < 100);
        assert!(add_samples(20, 500, 0).unwrap() < 300);
    }
}
