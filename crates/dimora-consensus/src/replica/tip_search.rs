//! W7: fetches the certificates of the tips that block an instance's chain.
//!
//! The primary is asked first, since hostile nodes may have sent their acks to it alone. Unless that
//! proves every tip, each node that claims to have accepted more is asked too. At most 2f do, or
//! their prepare votes would vouch for the proposal.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Fetch, Height, MAX_FETCHED_TIP_COUNT, NodeId};

use super::Replica;
use crate::repair_timer::RETRY_INTERVAL;

#[derive(Clone, Copy, Debug)]
pub struct TipFetch {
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

impl Replica {
    pub(super) fn fetch_proposal_certificates(&mut self) {
        for index in 0..self.agreement.instances().len() {
            for (peer, last_height) in self.poll_tip_sources(index) {
                let instance = &self.agreement.instances()[index];
                let height = instance.accepted_height();
                let tips = instance.list_unproven_tips(height, last_height, &self.lanes);
                let tips: Vec<_> = tips.map(|(lane, tip)| (lane, tip.height)).collect();
                let tips = select_tips(&tips, self.env.config.lane_window);
                if !tips.is_empty() {
                    self.send_fetch(peer, Fetch::Tips(tips));
                }
            }
        }
    }

    /// Returns the nodes to ask now, each with the last proposal that it should be able to prove.
    fn poll_tip_sources(&mut self, index: usize) -> BTreeMap<NodeId, Height> {
        let (instance, uptime) = (&self.agreement.instances()[index], self.env.uptime());
        let (accepted_height, allowance) = (
            instance.accepted_height(),
            self.peers.queues().get_allowance(),
        );
        let is_unproven = |last_height| {
            let mut tips = instance.list_unproven_tips(accepted_height, last_height, &self.lanes);
            tips.next().is_some()
        };
        let state = &mut self.repair.tip_fetches[index];
        state.take_if(|fetch| !is_unproven(fetch.last_height));
        let mut sources = BTreeMap::new();
        let Some(last_height) =
            (instance.get_progress().proposed_height).filter(|it| is_unproven(*it))
        else {
            return sources;
        };
        let fetch = state.get_or_insert(TipFetch {
            last_height,
            next_fetch_at: uptime + self.env.config.tick_interval + allowance,
            has_asked_primary: false,
        });
        if uptime < fetch.next_fetch_at {
            return sources;
        }
        if fetch.has_asked_primary {
            let claims = self
                .peers
                .get_responsive(uptime)
                .filter_map(|(node, progress)| {
                    let theirs = &progress.instances[index];
                    (theirs.view == instance.view()).then_some((node, theirs.accepted_height))
                });
            sources.extend(claims);
        }
        sources.insert(instance.primary(), last_height);
        (fetch.next_fetch_at, fetch.has_asked_primary) =
            (uptime + RETRY_INTERVAL + allowance, true);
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
