//! Ends handshakes and connections that are silent or idle.

use std::time::Duration;

use dimora_types::NodeId;

use super::Router;
use crate::config::DispatchConfig;
use crate::health::ConnectionState;
use crate::node_set::NodeSet;

/// The idle timeout of every connection that is not to a standby node.
const SECONDARY_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The silence after which a node that holds requests is pinged.
const PING_DELAY: Duration = Duration::from_secs(1);
/// The silence after which the connection counts as lost.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(3500);

impl Router {
    /// Returns the time at which the first handshake in progress times out.
    pub fn find_handshake_deadline(&self, connect_timeout: Duration) -> Option<Duration> {
        (self.nodes.iter())
            .filter(|it| it.connection == ConnectionState::Connecting)
            .map(|it| (it.silent_since).saturating_add(it.get_connect_timeout(connect_timeout)))
            .min()
    }

    /// Pings silent nodes and closes idle connections. Returns the connections that have timed out.
    pub fn check_connections(
        &mut self,
        config: &DispatchConfig,
        now: Duration,
    ) -> Vec<(NodeId, String)> {
        let own_delay = self.scheduling_delay.estimate_round_trip_delay();
        let (entry_node, idle_timeout) = (self.get_entry_node(), config.idle_timeout);
        let mut standby_nodes = NodeSet::default();
        if now < self.last_sent_at + idle_timeout {
            self.list_standby_nodes(now)
                .for_each(|node| standby_nodes.insert(node));
        }
        let mut timeouts = Vec::new();
        let mut push_back_count = 0;
        for index in 0..self.ranking.len() {
            let node = self.ranking[index];
            let is_searched = push_back_count <= self.weak_quorum;
            let health = self.health_mut(node);
            push_back_count += usize::from(health.is_pushing_back());
            let silence = now.saturating_sub(health.silent_since);
            let excess_silence = silence.saturating_sub(own_delay);
            if health.connection == ConnectionState::Closed {
                continue;
            } else if health.connection == ConnectionState::Connecting {
                let timeout = health.get_connect_timeout(config.connect_timeout);
                if excess_silence >= timeout {
                    timeouts.push((node, format!("no handshake within {timeout:?}")));
                }
            } else if health.outstanding_count == 0 && !health.is_silent {
                // A node that has refused will be asked again, and a handshake costs it far more.
                let will_be_retried = is_searched && health.get_failure(now).is_some();
                let limit = if node == entry_node || will_be_retried {
                    idle_timeout
                } else {
                    SECONDARY_IDLE_TIMEOUT
                };
                if now >= health.last_used_at + limit && !standby_nodes.contains(node) {
                    self.close(node);
                }
            } else if health.is_ping_outstanding {
                if excess_silence >= SILENCE_TIMEOUT {
                    timeouts.push((node, format!("no message for {SILENCE_TIMEOUT:?}")));
                }
            } else if silence >= PING_DELAY {
                // The node gets its full time to answer even if this process was paused.
                health.silent_since = now - PING_DELAY;
                health.is_ping_outstanding = true;
                self.send_ping(node, None, now);
            }
        }
        timeouts
    }
}
