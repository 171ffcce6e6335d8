//! Collects from memory what a peer has asked for.

use dimora_types::{
    Height, InstanceId, InstanceProgress, NodeId, PeerMessage, Phase, Tip, get_rank,
};

use crate::environment::MessageResult;
use crate::local_state::LocalState;

/// The most chain elements in one answer.
const MAX_ELEMENT_COUNT: usize = 512;

/// Returns the batches of `owner` from `tip` down to `above_height`, exclusive.
///
/// Certified ones descend, since each identifies its parent. Those that lack acks ascend, so that the peer can
/// ack each as it arrives. After a partition that is a second of the lane's load, on a new connection.
pub fn collect_batches(
    local: LocalState,
    owner: NodeId,
    tip: Tip,
    above_height: Height,
) -> MessageResult<Vec<PeerMessage>> {
    let lane = local.lanes.get(owner.index());
    let lane = lane.ok_or("fetch for an unknown lane")?;
    let store = lane.store();
    let batches = std::iter::successors(store.find(tip), |batch| store.find(batch.parent()))
        .take_while(|batch| batch.height() > above_height)
        .take(MAX_ELEMENT_COUNT);
    let mut messages: Vec<_> = batches.cloned().map(PeerMessage::Batch).collect();
    let is_in_window = tip.height.saturating_sub(above_height) <= local.env.config.lane_window;
    if tip.height > lane.certified().height && is_in_window {
        messages.reverse();
    }
    Ok(messages)
}

/// Returns the master's proposals from `tip` down to `above_height`, exclusive.
pub fn collect_ancestors(local: LocalState, tip: Tip, above_height: Height) -> Vec<PeerMessage> {
    let find_proposal = |tip| local.execution.find_master_proposal(tip, local.agreement);
    std::iter::successors(find_proposal(tip), |proposal| {
        find_proposal(proposal.parent)
    })
    .take_while(|proposal| proposal.height() > above_height)
    .take(MAX_ELEMENT_COUNT)
    .map(|proposal| PeerMessage::Block {
        proposal: proposal.clone(),
        certificate: None,
    })
    .collect()
}

/// Returns what this node holds of an instance beyond the peer's `progress`, in the order in which it applies.
pub fn collect_instance_state(
    local: LocalState,
    id: InstanceId,
    progress: InstanceProgress,
) -> MessageResult<Vec<PeerMessage>> {
    let instance = local.agreement.find_instance(id)?;
    let mut messages = Vec::new();
    let proposed_height = progress
        .proposed_height
        .filter(|_| progress.view == instance.view());
    if progress.view < instance.view()
        && let Some(certificate) = instance.view_certificate()
    {
        messages.push(PeerMessage::ViewCertificate(certificate.clone()));
    }
    if progress.view <= instance.view()
        && proposed_height.is_none()
        && let Some(new_view) = instance.new_view()
    {
        messages.push(PeerMessage::NewView(new_view.clone()));
        // The peer accepts a base with a revoked key only if it can trace it to its own lock.
        if let Some(base) = &new_view.base
            && id.is_master()
            && !base.verify(Phase::Prepare, &local.env.committee)
        {
            messages.extend(collect_ancestors(
                local,
                base.proposal.parent,
                progress.committed_height,
            ));
        }
    }
    if let Some(committed) = instance.committed()
        && committed.proposal.height() > progress.committed_height
    {
        messages.push(PeerMessage::CommitCertificate(committed.clone()));
        if id.is_master() {
            let above_height = proposed_height.unwrap_or(progress.committed_height);
            messages.extend(collect_ancestors(
                local,
                committed.proposal.parent,
                above_height,
            ));
        }
    }
    if progress.view <= instance.view() {
        let proposals = instance.get_proposals_above(proposed_height.unwrap_or(0));
        let proposals = proposals.take(MAX_ELEMENT_COUNT).cloned();
        messages.extend(proposals.map(PeerMessage::Proposal));
    }
    if get_rank(instance.lock()) > (progress.view, progress.prepared_height)
        && let Some(lock) = instance.lock()
    {
        messages.push(PeerMessage::PrepareCertificate(lock.clone()));
    }
    Ok(messages)
}
