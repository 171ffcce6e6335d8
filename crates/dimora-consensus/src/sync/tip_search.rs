//! W7: fetches the certificates of the tips that block an instance's chain.
//!
//! The primary is asked first, since hostile nodes may have sent their acks to it alone. Unless that
//! proves every tip, each node that claims to have accepted more is asked too. At most 2f do, or
//! their prepare votes would vouch for the proposal.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Fetch, Height, MAX_FETCHED_TIP_COUNT, NodeId};

use super::flow_control::send_fetch;
use super::repair_timer::RETRY_INTERVAL;
use crate::agreement::Instance;
use crate::local_state::LocalState;
use crate::outbox::Outbox;

#[derive(Clone, Copy, Debug)]
struct TipFetch {
    /// The search lasts until every tip up to this proposal is proven. If a partial answer ended it,
    /// the primary could prove one tip per fetch, and no other node would be asked.
    last_height: Height,
    next_fetch_at: Duration,
    has_asked_primary: bool,
}

/// Selects the tips of one fetch. First comes each lane's highest tip within `lane_window` of its
/// lowest, because the peer's budget may admit only a few certificates. That one proves its ancestors
/// to the f+1 correct nodes that have acked it, whose prepares then vouch for the proposals.
fn select_tips(tips: &[(NodeId, Height)], lane_window: Height) -> Vec<(NodeId, Height)> {
    let mut ranges: Vec<(NodeId, Height, Height)> = Vec::new();
    for &(lane, height) in tips {
        match ranges.iter_mut().find(|range| range.0 == lane) {
            Some((_, lowest, highest)) if height.abs_diff(*lowest) <= lane_window => {
                *highest = height
            }
            Some(_) => {}
            None => ranges.push((lane, height, height)),
        }
    }
    let highest: Vec<_> = ranges.iter().map(|range| (range.0, range.2)).collect();
    let others = tips.iter().filter(|tip| !highest.contains(tip));
    let selected = highest.iter().chain(others);
    selected.take(MAX_FETCHED_TIP_COUNT).copied().collect()
}

/// The search of one instance.
#[derive(Clone, Copy, Debug, Default)]
pub struct TipSearch(Option<TipFetch>);

impl TipSearch {
    pub fn fetch_unproven_tips(
        &mut self,
        local: LocalState,
        instance: &Instance,
        outbox: &mut Outbox,
    ) {
        for (peer, last_height) in self.poll_sources(local, instance) {
            let tips =
                instance.list_unproven_tips(instance.accepted_height(), last_height, local.lanes);
            let tips: Vec<_> = tips.map(|(lane, tip)| (lane, tip.height)).collect();
            let tips = select_tips(&tips, local.env.config.lane_window);
            if !tips.is_empty() {
                send_fetch(peer, Fetch::Tips(tips), outbox);
            }
        }
    }

    /// Returns the nodes to ask now, each with the last proposal that it should be able to prove.
    fn poll_sources(&mut self, local: LocalState, instance: &Instance) -> BTreeMap<NodeId, Height> {
        let uptime = local.env.uptime();
        let allowance = local.peers.queues().get_allowance();
        let is_unproven = |last_height| {
            let mut tips =
                instance.list_unproven_tips(instance.accepted_height(), last_height, local.lanes);
            tips.next().is_some()
        };
        self.0.take_if(|fetch| !is_unproven(fetch.last_height));
        let mut sources = BTreeMap::new();
        let proposed_height = instance.get_progress().proposed_height;
        let Some(last_height) = proposed_height.filter(|height| is_unproven(*height)) else {
            return sources;
        };
        let fetch = self.0.get_or_insert(TipFetch {
            last_height,
            next_fetch_at: uptime + local.env.config.tick_interval + allowance,
            has_asked_primary: false,
        });
        if uptime < fetch.next_fetch_at {
            return sources;
        }
        if fetch.has_asked_primary {
            for (node, progress) in local.peers.get_responsive(uptime) {
                let announced = &progress.instances[instance.id().index()];
                if announced.view == instance.view() {
                    sources.insert(node, announced.accepted_height);
                }
            }
        }
        sources.insert(instance.primary(), last_height);
        fetch.next_fetch_at = uptime + RETRY_INTERVAL + allowance;
        fetch.has_asked_primary = true;
        sources
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_tips_of_other_lanes_and_epochs_do_not_displace_the_highest_tip_of_a_chain() {
        let chain = (1..=200).map(|height| (NodeId(1), height));
        let later = (1..=100).map(|height| (NodeId(2), height));
        let tips: Vec<_> = chain.chain([(NodeId(1), 1 << 40)]).chain(later).collect();
        let selected = select_tips(&tips, 256);
        let expected = [(NodeId(1), 200), (NodeId(2), 100), (NodeId(1), 1)];
        assert_eq!(selected[..3], expected);
        assert_eq!(selected.len(), MAX_FETCHED_TIP_COUNT);
    }
}
