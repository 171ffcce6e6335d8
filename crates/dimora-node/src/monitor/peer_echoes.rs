//! Tells which peers hear which nodes, from the uptimes that their announcements echo.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use dimora_types::NodeId;

/// A node counts a silent peer as responsive for as long.
const ECHO_TIMEOUT: Duration = Duration::from_secs(1);

/// By peer and node, the last echo and the time at which it last changed.
#[derive(Default)]
pub(super) struct PeerEchoes(BTreeMap<NodeId, Vec<(u64, Option<Instant>)>>);

impl PeerEchoes {
    pub fn record_echoes(&mut self, peer: NodeId, uptimes_ms: &[u64], now: Instant) {
        let echoes = self.0.entry(peer).or_default();
        echoes.extend(uptimes_ms.iter().skip(echoes.len()).map(|it| (*it, None)));
        for (echo, uptime_ms) in echoes.iter_mut().zip(uptimes_ms) {
            if echo.0 != *uptime_ms {
                *echo = (*uptime_ms, Some(now));
            }
        }
    }

    pub fn is_heard_by(&self, node: NodeId, peer: NodeId, now: Instant) -> bool {
        let echo = self.0.get(&peer).and_then(|it| it.get(node.index()));
        echo.and_then(|it| it.1)
            .is_some_and(|changed_at| now - changed_at < ECHO_TIMEOUT)
    }
}
