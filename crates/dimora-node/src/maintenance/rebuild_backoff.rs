//! Raises the timeouts of a pruning node's rebuild while no peer supplies its next block within them.

use dimora_types::{Height, NodeId};

/// It is below that of a repair, since a hostile peer can cause a rebuild's wait if all others prune.
const MAX_TIMEOUT_FACTOR: u32 = 8;

#[derive(Default)]
pub struct RebuildBackoff {
    /// The block that the last turn did not get.
    pub failed_height: Option<Height>,
    /// The failed turns at `failed_height` since the last raise.
    failure_count: usize,
    raise_count: u32,
}

impl RebuildBackoff {
    pub fn get_timeout_factor(&self) -> u32 {
        MAX_TIMEOUT_FACTOR.min(2u32.saturating_pow(self.raise_count))
    }

    /// Moves the first of `peers`, which has failed, to the end. The timeouts double once each peer has
    /// failed at `height`, so a hostile one cannot raise them while a correct one delivers.
    pub fn record_failure(&mut self, height: Height, peers: &mut [NodeId]) {
        if self.failed_height.replace(height) != Some(height) {
            self.failure_count = 0;
        }
        peers.rotate_left(1);
        self.failure_count += 1;
        if self.failure_count >= peers.len() {
            (self.failure_count, self.raise_count) = (0, self.raise_count.saturating_add(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fetches 20 blocks from the first peer, where peer `i` needs `required_factors[i]` for each. Returns
    /// the number of fetched blocks and the last factor.
    fn fetch_blocks(required_factors: [u32; 3]) -> (Height, u32) {
        let (mut backoff, mut peers) = (RebuildBackoff::default(), [0, 1, 2].map(NodeId));
        let mut height = 0;
        for _ in 0..1000 {
            if backoff.get_timeout_factor() < required_factors[peers[0].index()] {
                backoff.record_failure(height + 1, &mut peers);
            } else if height < 20 {
                height += 1;
                // The supplier has an outage, after which another peer is first.
                peers.rotate_left(1);
            }
        }
        (height, backoff.get_timeout_factor())
    }

    #[test]
    fn the_timeouts_rise_until_a_peer_supplies_the_block() {
        assert_eq!(fetch_blocks([u32::MAX, 3, u32::MAX]), (20, 4));
        assert_eq!(fetch_blocks([u32::MAX; 3]), (0, MAX_TIMEOUT_FACTOR));
    }

    #[test]
    fn hostile_peers_raise_no_timeout_while_a_correct_one_delivers() {
        assert_eq!(fetch_blocks([u32::MAX, u32::MAX, 1]), (20, 1));
    }
}
