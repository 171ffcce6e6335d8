//! What the node knows about its peers at the moment of a poll.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub is_primary_connected: bool,
    /// The primary has announced within the last second that it votes.
    pub is_primary_responsive: bool,
    pub is_quorum_responsive: bool,
    /// This node has neither the new-view message nor 2f+1 proven view changes for its view.
    pub is_awaiting_view_changes: bool,
    /// The time in which 2f+1 nodes complete a round trip with this node and two syncs.
    pub round_duration: Duration,
    /// The same without the syncs.
    pub round_trip: Duration,
    /// The duration of this node's last sync, or of its current one if that is longer.
    pub own_sync: Duration,
    /// The duration that the syncs of 2f+1 nodes reach, and so those of a node in every quorum.
    pub common_sync: Duration,
    /// The round of a slow node whose vote or view change is awaited, whoever the primary is.
    pub awaited_round: Duration,
}

impl Conditions {
    /// All nodes are responsive and answer at once.
    pub const HEALTHY: Self = Self {
        is_primary_connected: true,
        is_primary_responsive: true,
        is_quorum_responsive: true,
        is_awaiting_view_changes: false,
        round_duration: Duration::ZERO,
        round_trip: Duration::ZERO,
        own_sync: Duration::ZERO,
        common_sync: Duration::ZERO,
        awaited_round: Duration::ZERO,
    };
}
