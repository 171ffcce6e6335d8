//! What the node knows about its peers at the moment of a poll.

use std::time::Duration;

use crate::limits::NOMINAL_ROUND;

#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub is_primary_connected: bool,
    /// The primary has announced within the last second that it votes.
    pub is_primary_responsive: bool,
    /// It has done so at some time since a quorum was last unresponsive.
    pub has_primary_joined: bool,
    /// It announces that it has lost data. It can vote again only after another primary's commits.
    pub is_primary_recovering: bool,
    pub is_quorum_responsive: bool,
    /// This node has neither the new-view message nor 2f+1 proven view changes for its view.
    pub is_awaiting_view_changes: bool,
    /// A responsive node is so slow that the nodes in the cooldown suspend the backups during a takeover (W3).
    pub has_slow_voter: bool,
    pub latencies: Latencies,
    /// The round of a slow node whose vote or view change is awaited, whoever the primary is.
    pub awaited_round: Duration,
}

/// How slow the cluster is. No primary has a part in these, and f nodes can move them only within the
/// range of the correct nodes' values.
#[derive(Clone, Copy, Debug)]
pub struct Latencies {
    /// The time in which 2f+1 nodes complete a round trip with this node and two syncs.
    pub round: Duration,
    /// The same without the syncs.
    pub round_trip: Duration,
    /// The duration of this node's last sync, or of its current one if that is longer.
    pub own_sync: Duration,
    /// The duration that the syncs of 2f+1 nodes reach, and so those of a node in every quorum.
    pub common_sync: Duration,
}

impl Conditions {
    /// All nodes are responsive and answer at once.
    pub const HEALTHY: Self = Self {
        is_primary_connected: true,
        is_primary_responsive: true,
        has_primary_joined: true,
        is_primary_recovering: false,
        is_quorum_responsive: true,
        is_awaiting_view_changes: false,
        has_slow_voter: false,
        latencies: Latencies::ZERO,
        awaited_round: Duration::ZERO,
    };
}

impl Latencies {
    pub const ZERO: Self = Self {
        round: Duration::ZERO,
        round_trip: Duration::ZERO,
        own_sync: Duration::ZERO,
        common_sync: Duration::ZERO,
    };

    /// Returns by how much `round_count` rounds exceed what the fixed limits assume.
    pub fn get_round_allowance(&self, round_count: u32) -> Duration {
        self.round.saturating_sub(NOMINAL_ROUND) * round_count
    }

    /// The same for steps that wait for no disk.
    pub fn get_link_allowance(&self, round_count: u32) -> Duration {
        self.round_trip.saturating_sub(NOMINAL_ROUND) * round_count
    }
}
