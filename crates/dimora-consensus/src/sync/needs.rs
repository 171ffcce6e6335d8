//! Derives what agreement and the lanes lack from this node's state and the peers' claims.

use std::time::Duration;

use dimora_types::{
    Height, InstanceId, InstanceProgress, InstanceView, LaneHeight, LaneTip, MAX_FETCHED_TIP_COUNT,
    Need, NodeId, ProposalHeight,
};

use super::sources::{Gap, Position, Priority, Subject};
use super::{SyncView, TRANSIT_ALLOWANCE};
use crate::instance::Instance;
use crate::timers::ROUND_TRIP;

/// What only the watchdog needs may be in transit this many times longer: the backups, and certified
/// heights that no proposal names yet.
const WATCHDOG_WAIT_FACTOR: u32 = 4;

/// How far below a missing batch the node looks for the next one that it holds.
const MAX_HOLE_LENGTH: usize = 512;

/// The three ways in which a peer can be ahead in an instance.
fn build_instance_position(progress: &InstanceProgress) -> Position {
    let chain_length = progress
        .proposed_height
        .map_or(0, |height| height.0.saturating_add(1));
    Position(vec![
        (progress.view, chain_length),
        (progress.view, progress.prepared_height.0),
        (InstanceView::default(), progress.committed_height.0),
    ])
}

pub fn list_agreement_gaps(view: SyncView) -> Vec<Gap> {
    let announcements = || view.peers.get_responsive(view.uptime);
    let build_lane_position =
        |heights: &[LaneHeight]| Position::from_heights(heights.iter().map(|it| it.0));
    let mut gaps = vec![Gap {
        subject: Subject::Certified,
        priority: Priority::Agreement,
        wait: WATCHDOG_WAIT_FACTOR * TRANSIT_ALLOWANCE,
        position: build_lane_position(&view.lanes.get_certified_heights()),
        claims: announcements()
            .map(|(peer, it)| (peer, build_lane_position(&it.certified_heights)))
            .collect(),
    }];
    for instance in view.instances {
        let id = instance.id();
        gaps.push(Gap {
            subject: Subject::Instance(id),
            priority: Priority::Agreement,
            wait: TRANSIT_ALLOWANCE
                * if id.is_master() {
                    1
                } else {
                    WATCHDOG_WAIT_FACTOR
                },
            position: build_instance_position(&instance.get_progress()),
            claims: announcements()
                .map(|(peer, it)| (peer, build_instance_position(&it.instances[id.index()])))
                .collect(),
        });
    }
    gaps
}

/// W7: the certificates of the tips that block an instance's chain.
///
/// The primary is asked first, since hostile nodes may have sent their acks to it alone. Unless that
/// proves every tip, each node that claims to have accepted more is asked too. At most 2f do, or their
/// prepare votes would attest the proposal.
pub fn list_tip_gaps(view: SyncView, instance: &Instance) -> Vec<Gap> {
    let progress = instance.get_progress();
    let last_height = progress.proposed_height.unwrap_or_default();
    let is_unproven = |height: &ProposalHeight| {
        instance
            .list_unproven_tips(height.saturating_sub(1), *height, view.lanes)
            .next()
            .is_some()
    };
    let Some(unproven_height) = progress
        .accepted_height
        .iter_through(last_height)
        .find(is_unproven)
    else {
        return Vec::new();
    };
    let build_position = |height: ProposalHeight| Position(vec![(progress.view, height.0)]);
    let build_gap = |peer| Gap {
        subject: Subject::Tips(instance.id(), peer),
        priority: Priority::Agreement,
        wait: view.config.tick_interval + ROUND_TRIP * u32::from(peer != instance.primary()),
        position: build_position(unproven_height.saturating_sub(1)),
        claims: vec![(peer, build_position(last_height))],
    };
    view.committee.nodes().map(build_gap).collect()
}

pub fn build_tips_need(view: SyncView, id: InstanceId, peer: NodeId) -> Option<Need> {
    let instance = &view.instances[id.index()];
    let last_height = if peer == instance.primary() {
        instance.get_progress().proposed_height?
    } else {
        let theirs = &view.peers[peer].last_progress()?.instances[id.index()];
        (theirs.view == instance.view()).then_some(theirs.accepted_height)?
    };
    let tips = instance.list_unproven_tips(instance.accepted_height(), last_height, view.lanes);
    let tips: Vec<_> = tips.map(|(lane, tip)| (lane, tip.height)).collect();
    (!tips.is_empty()).then(|| Need::Tips(select_tips(&tips, view.config.lane_window)))
}

/// Selects the tips of one fetch. First comes each lane's highest tip within `lane_window` of its
/// lowest, because a response may hold only a few certificates. That one proves its ancestors to the
/// f+1 correct nodes that have acked it, whose prepares then attest the proposals.
pub fn select_tips(tips: &[(NodeId, LaneHeight)], lane_window: u64) -> Vec<(NodeId, LaneHeight)> {
    let mut ranges: Vec<(NodeId, LaneHeight, LaneHeight)> = Vec::new();
    for &(lane, height) in tips {
        match ranges.iter_mut().find(|range| range.0 == lane) {
            Some((_, lowest, highest)) if height.0.abs_diff(lowest.0) <= lane_window => {
                *highest = height
            }
            Some(_) => {}
            None => ranges.push((lane, height, height)),
        }
    }
    let highest: Vec<_> = ranges.iter().map(|range| (range.0, range.2)).collect();
    let others = tips.iter().filter(|tip| !highest.contains(tip));
    highest
        .iter()
        .chain(others)
        .take(MAX_FETCHED_TIP_COUNT)
        .copied()
        .collect()
}

pub fn build_instance_need(view: SyncView, instance: InstanceId) -> Need {
    let progress = view.instances[instance.index()].get_progress();
    Need::Instance { instance, progress }
}

pub fn build_certified_need(view: SyncView) -> Need {
    Need::Certified {
        above_heights: view.lanes.get_certified_heights(),
    }
}

/// Returns for each lane the height up to which its batches are fetched with their blocks.
///
/// f+1 correct nodes have acked a certified batch. Either one of them still holds it in memory, or all
/// have its block on disk, and `disk_height` covers it.
pub fn list_lane_floors(view: SyncView, disk_height: Height) -> Vec<LaneHeight> {
    let committed = view.delivery.committed().iter();
    let last = committed
        .take_while(|it| it.height().block_height() <= disk_height)
        .last();
    last.map_or_else(
        || vec![LaneHeight(0); view.lanes.len()],
        |proposal| proposal.cut.heights(),
    )
}

/// Returns the height up to which `lane` needs no fetch, and its highest missing certified batch.
pub fn find_lane_gap(
    view: SyncView,
    lane: NodeId,
    floor: LaneHeight,
) -> (LaneHeight, Option<LaneTip>) {
    let committed_tips = view
        .delivery
        .committed()
        .iter()
        .map(|it| it.cut.0[lane.index()]);
    let lane = &view.lanes[lane.index()];
    match lane.find_gap(committed_tips) {
        (height, Some(missing)) if missing.height > floor => (height.max(floor), Some(missing)),
        _ => (lane.tip().height, None),
    }
}

pub fn get_ack(view: SyncView, peer: NodeId, lane: NodeId) -> Option<LaneTip> {
    Some(view.peers[peer].vote_vector.as_ref()?.acks[lane.index()].stored)
}

pub fn list_lane_gaps(
    view: SyncView,
    floors: &[LaneHeight],
    wait: Duration,
) -> impl Iterator<Item = Gap> {
    view.committee
        .nodes()
        .zip(floors)
        .map(move |(lane, floor)| {
            let (height, missing) = find_lane_gap(view, lane, *floor);
            let get_claim = |(peer, _)| {
                Some((
                    peer,
                    Position::from_heights([get_ack(view, peer, lane)?.height.0]),
                ))
            };
            Gap {
                subject: Subject::Batches(lane),
                priority: missing
                    .map_or(Priority::UncertifiedBatches, |_| Priority::CertifiedBatches),
                wait,
                position: Position::from_heights([height.0]),
                claims: view
                    .peers
                    .get_responsive(view.uptime)
                    .filter_map(get_claim)
                    .collect(),
            }
        })
}

/// Asks for the highest run of missing batches that the certificate or the ack of `peer` identifies.
pub fn build_batches_need(
    view: SyncView,
    lane: NodeId,
    floor: LaneHeight,
    peer: NodeId,
) -> Option<Need> {
    let store = &view.lanes[lane.index()].store;
    let (complete_height, missing) = find_lane_gap(view, lane, floor);
    let tip = store.find_chain_end(missing.or(get_ack(view, peer, lane))?);
    // On a fork no stored batch is ever certified. They are fetched again only once the peer's chain
    // shows that one of them is on another branch, or each new batch would repeat all earlier ones.
    let trusts_uncertified = missing.is_none() && store.get(tip.height).is_none();
    let is_held = |height: &LaneHeight| match store.get_certified_tip(*height) {
        Some(certified) => store.find(certified).is_some(),
        None => trusts_uncertified && store.get(*height).is_some(),
    };
    let held_height = complete_height
        .iter_through(tip.height)
        .rev()
        .take(MAX_HOLE_LENGTH)
        .find(is_held);
    let above_height = held_height.unwrap_or(complete_height);
    (tip.height > above_height && !tip.is_epoch_origin()).then_some(Need::Batches {
        lane,
        tip,
        above_height,
    })
}
