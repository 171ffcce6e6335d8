//! Finds the oldest block that a peer may still fetch, so that pruning does not force it to take a snapshot.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use dimora_types::{Height, NodeStatus};

/// A silent peer counts for this long, which covers a restart with its replay of the log.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct LaggingPeers {
    /// When each node was last responsive, by index.
    responsive_at: BTreeMap<usize, Instant>,
}

impl LaggingPeers {
    /// Returns the lowest next block of the nodes that are or were just responsive, or `Height::MAX`. A peer need
    /// not advance: one that fetches a snapshot needs the blocks after it, and a hostile one can claim anything.
    pub fn find_next_height(&mut self, nodes: &[NodeStatus], now: Instant) -> Height {
        let responsive = nodes.iter().enumerate().filter(|(_, it)| it.role.is_some());
        (self.responsive_at).extend(responsive.map(|(index, _)| (index, now)));
        self.responsive_at
            .retain(|_, at| now < *at + SILENCE_TIMEOUT);
        let heights = (self.responsive_at.keys()).filter_map(|index| nodes.get(*index));
        (heights.map(|it| it.block_height.saturating_add(1)).min()).unwrap_or(Height::MAX)
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::Role;

    use super::*;

    #[test]
    fn silent_peer_counts_until_the_timeout() {
        let create_node = |role, block_height| NodeStatus {
            role,
            block_height,
            lane_bytes: 0,
            invalid_message_count: 0,
            service: None,
        };
        let (mut peers, start) = (LaggingPeers::default(), Instant::now());
        let mut nodes = [
            create_node(Some(Role::Voting), 90),
            create_node(Some(Role::CatchingUp), 40),
            create_node(None, 0),
        ];
        assert_eq!(peers.find_next_height(&nodes, start), 41);
        nodes[1].role = None;
        assert_eq!(
            peers.find_next_height(&nodes, start + SILENCE_TIMEOUT / 2),
            41
        );
        assert_eq!(peers.find_next_height(&nodes, start + SILENCE_TIMEOUT), 91);
    }
}
