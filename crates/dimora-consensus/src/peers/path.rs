//! Measures what a batch's path takes without a queue, from the announcements, which overtake batches.

use std::cmp::Reverse;
use std::time::Duration;

use dimora_types::{Committee, NodeId, Progress, convert_to_ms};

use super::Peers;
use crate::context::Context;
use crate::mempool::PathDelays;
use crate::tally::find_nth_highest;
use crate::timers::ROUND_TRIP;

impl Peers {
    /// Returns for how long this node has held each announcement of [`Peers::list_echoes`].
    pub fn list_echo_ages_ms(&self, uptime: Duration) -> Vec<u16> {
        let ages = (self.peers.iter()).map(|peer| peer.progress.as_ref().map(|it| uptime - it.1));
        ages.map(|age| age.map_or(0, convert_to_short_ms)).collect()
    }

    pub fn record_ping(&mut self, from: NodeId, progress: &Progress, context: &Context) {
        if let Some(echoed_at) = find_echoed_uptime(progress, context)
            && let Some(age_ms) = progress.echo_ages_ms.get(context.node.index())
        {
            let age = Duration::from_millis(u64::from(*age_ms));
            self[from].ping = (context.now.uptime - echoed_at).saturating_sub(age);
        }
    }

    /// Returns the ping within which 2f+1 nodes answer, this one included, or zero if fewer respond.
    pub fn find_quorum_ping(&self, committee: &Committee, uptime: Duration) -> Duration {
        let pings = self
            .get_responsive(uptime)
            .map(|(node, _)| Reverse(self[node].ping));
        find_nth_highest(pings, committee.quorum() - 1)
            .unwrap_or_default()
            .0
    }

    /// Returns the ping that f+2 peers reach, or 2f if those are fewer. With f above 1, it takes two slow
    /// correct peers to raise it. The 2f-th highest would be a local peer's if f peers understate theirs.
    pub fn find_common_ping(&self, committee: &Committee) -> Duration {
        let peer_count = (committee.weak_quorum() + 1).min(2 * committee.max_faulty());
        find_nth_highest(self.iter().map(|(_, peer)| peer.ping), peer_count).unwrap_or_default()
    }

    /// Returns the sync time that 2f nodes announce or exceed, which lies between those of two correct peers.
    pub fn find_common_sync_time(&self, committee: &Committee) -> Duration {
        let announcements = self.iter().filter_map(|(_, peer)| peer.last_progress());
        let sync_times_ms = announcements.map(|it| it.sync_time_ms);
        let sync_time_ms = find_nth_highest(sync_times_ms, 2 * committee.max_faulty());
        Duration::from_millis(sync_time_ms.unwrap_or(0).into())
    }

    /// A batch waits for its owner's sync. At a peer it waits for the group commit that is in flight, and
    /// then for its own. The result of the signature checks follows in the next one.
    pub fn estimate_path_delays(&self, own_sync_time: Duration, context: &Context) -> PathDelays {
        let interval = context.scale_interval(context.config.commit_interval);
        // A longer round trip is a queue, as in front of a node that lacks processor time.
        let max_ping = 6 * ROUND_TRIP;
        let peers = self.iter().filter(|(node, _)| *node != context.node);
        let sync_times = peers.clone().map(|(_, peer)| {
            Duration::from_millis(peer.last_progress().map_or(0, |it| it.sync_time_ms.into()))
        });
        let acks = peers
            .zip(sync_times.clone())
            .map(|((node, peer), sync_time)| {
                (
                    node,
                    own_sync_time + peer.ping.min(max_ping) + interval + 2 * sync_time,
                )
            });
        let sync_time = find_nth_highest(sync_times, context.committee.weak_quorum());
        PathDelays {
            acks: acks.collect(),
            verification: interval + sync_time.unwrap_or_default(),
            sealing: interval + own_sync_time,
        }
    }
}

/// Returns the uptime at which this process sent the announcement that `progress` echoes.
pub(super) fn find_echoed_uptime(progress: &Progress, context: &Context) -> Option<Duration> {
    let echo = progress.echoes.get(context.node.index())?;
    let echoed_at = Duration::from_millis(echo.wrapping_sub(context.get_process_id()));
    (echoed_at <= context.now.uptime).then_some(echoed_at)
}

pub fn convert_to_short_ms(duration: Duration) -> u16 {
    u16::try_from(convert_to_ms(duration)).unwrap_or(u16::MAX)
}
