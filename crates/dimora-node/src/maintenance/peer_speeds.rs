//! Measures how fast each peer supplies old blocks, so that a slow one does not keep a long repair.
//!
//! A peer that answers within every timeout could otherwise take seconds for each block. It now keeps the
//! repair for one measurement, unless no other peer is twice as fast.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use dimora_types::NodeId;

/// A measurement covers this much waiting for one peer.
pub(super) const MEASUREMENT_DURATION: Duration = Duration::from_secs(2);

/// A peer is tried again once its measurement is this old.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(600);

/// A measured peer takes over only if it is faster by this factor.
const MIN_SPEEDUP: f64 = 2.0;

#[derive(Clone, Default)]
pub(super) struct PeerSpeeds {
    /// Each peer's last rate in bytes per second, and the time of that measurement.
    rates: HashMap<NodeId, (f64, Instant)>,
    current: Option<Measurement>,
}

#[derive(Clone, Copy)]
struct Measurement {
    peer: NodeId,
    wait: Duration,
    size_bytes: usize,
}

impl PeerSpeeds {
    /// `size_bytes` counts only what the repair has used, so that a peer gains nothing by padding.
    pub fn record_wait(&mut self, peer: NodeId, wait: Duration, size_bytes: usize) {
        self.current.take_if(|current| current.peer != peer);
        let current = self.current.get_or_insert(Measurement {
            peer,
            wait: Duration::ZERO,
            size_bytes: 0,
        });
        current.wait += wait;
        current.size_bytes += size_bytes;
    }

    /// `peer` has not answered, or has supplied a forged block.
    pub fn record_failure(&mut self, peer: NodeId, now: Instant) {
        self.current.take_if(|current| current.peer == peer);
        self.rates.insert(peer, (0.0, now));
    }

    pub fn expire_rates(&mut self, now: Instant) {
        (self.rates).retain(|_, (_, measured_at)| now - *measured_at < MEASUREMENT_LIFETIME);
    }

    /// If a measurement has just ended, returns the first of `peers` that has none, or else a faster one.
    pub fn select_successor(&mut self, peers: &[NodeId], now: Instant) -> Option<NodeId> {
        let ended = (self.current).take_if(|current| current.wait >= MEASUREMENT_DURATION)?;
        let ended_rate = ended.size_bytes as f64 / ended.wait.as_secs_f64();
        self.rates.insert(ended.peer, (ended_rate, now));
        if let Some(unmeasured) = peers.iter().find(|peer| !self.rates.contains_key(peer)) {
            return Some(*unmeasured);
        }
        let rates = peers.iter().map(|peer| (*peer, self.rates[peer].0));
        let (fastest, rate) = rates.max_by(|first, second| first.1.total_cmp(&second.1))?;
        (rate > MIN_SPEEDUP * ended_rate).then_some(fastest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

    /// Returns the peer of each measurement. `get_rate` takes its index and the peer.
    fn list_suppliers(count: u32, get_rate: impl Fn(u32, NodeId) -> usize) -> Vec<u8> {
        let (mut speeds, mut peer, start) = (PeerSpeeds::default(), PEERS[0], Instant::now());
        let measure = |index| {
            let supplier = peer;
            speeds.record_wait(peer, MEASUREMENT_DURATION, get_rate(index, peer));
            let now = start + index * MEASUREMENT_DURATION;
            speeds.expire_rates(now);
            peer = speeds.select_successor(&PEERS, now).unwrap_or(peer);
            supplier.0
        };
        (0..count).map(measure).collect()
    }

    #[test]
    fn peer_that_slows_down_loses_the_repair_after_one_measurement() {
        let get_rate = |index, peer: NodeId| match peer.0 {
            2 if index < 4 => 1000,
            2 => 1,
            other => 100 + usize::from(other),
        };
        assert_eq!(list_suppliers(8, get_rate), [0, 1, 2, 2, 2, 1, 1, 1]);
    }

    #[test]
    fn peer_that_was_slow_once_is_tried_again() {
        let get_rate = |index, peer: NodeId| match (peer.0, index) {
            (2, _) => 10,
            (_, ..2) => 1,
            _ => 1000,
        };
        let suppliers = list_suppliers(320, get_rate);
        assert_eq!(suppliers[100], 2);
        assert_ne!(suppliers[319], 2);
    }
}
