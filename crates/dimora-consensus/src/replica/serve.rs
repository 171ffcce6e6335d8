//! Answers the peers' fetches from memory, within a byte budget for each peer.

use dimora_types::{
    Fetch, FetchId, Height, InstanceProgress, NodeId, PeerMessage, Phase, Tip, get_rank,
};

use super::Replica;
use crate::agreement::Instance;
use crate::api::{Effect, Recipient};
use crate::environment::MessageResult;
use crate::lanes::{build_cut_certificate, build_tip_certificates};

/// The most chain elements in one answer.
const MAX_ELEMENT_COUNT: usize = 512;

/// A byte of a certificate counts this many times against a peer's budget. Unlike a batch, it is
/// assembled for the one answer, and it is encoded and sent by the threads that send the votes.
const CONTROL_BYTE_WEIGHT: usize = 4;

pub const MAX_BLOCK_FETCH_COUNT: u16 = 32;

/// The same for a fetch that selects no batch.
pub const MAX_PROPOSAL_FETCH_COUNT: u16 = 256;

impl Replica {
    pub(crate) fn handle_fetch(&mut self, from: NodeId, fetch: Fetch) -> MessageResult {
        let id = match fetch {
            Fetch::Batches { id, .. } | Fetch::Ancestors { id, .. } | Fetch::Blocks { id, .. } => {
                Some(id)
            }
            Fetch::Certified { .. } | Fetch::Tips(_) | Fetch::Instance { .. } => None,
        };
        if !self.peers[from].has_fetch_budget(self.env.uptime()) {
            self.end_answer(from, id);
            return Ok(());
        }
        let messages = match fetch {
            Fetch::Batches {
                lane,
                tip,
                above_height,
                ..
            } => {
                let store = self
                    .lanes
                    .get(lane.index())
                    .ok_or("fetch for an unknown lane")?
                    .store();
                std::iter::successors(store.find(tip), |batch| store.find(batch.parent()))
                    .take_while(|batch| batch.height() > above_height)
                    .take(MAX_ELEMENT_COUNT)
                    .map(|batch| PeerMessage::Batch(batch.clone()))
                    .collect()
            }
            Fetch::Certified { above_heights } => {
                let certificate = build_cut_certificate(&self.lanes, &above_heights);
                vec![PeerMessage::CutCertificate(certificate)]
            }
            Fetch::Tips(tips) => {
                let certificates = build_tip_certificates(&self.lanes, &tips).into_iter();
                certificates.map(PeerMessage::CutCertificate).collect()
            }
            Fetch::Instance { instance, progress } => {
                let instance = self
                    .agreement
                    .instances()
                    .get(instance.index())
                    .ok_or("unknown instance")?;
                self.collect_instance_state(instance, progress)
            }
            Fetch::Ancestors {
                tip, above_height, ..
            } => self.collect_ancestors(tip, above_height),
            Fetch::Blocks {
                id,
                first_height,
                count,
                filter,
            } => {
                let max_count = if filter.selects_no_batch(self.lanes.len()) {
                    MAX_PROPOSAL_FETCH_COUNT
                } else {
                    MAX_BLOCK_FETCH_COUNT
                };
                if count > max_count {
                    return Err("fetch for too many blocks");
                }
                let available = self
                    .committer
                    .durable_height()
                    .saturating_sub(first_height.saturating_sub(1));
                let count = u64::from(count).min(available) as u16;
                if first_height > 0
                    && (count > 0 || self.peers[from].grant_end_of_answer(self.env.uptime()))
                {
                    self.outbox.push_effect(Effect::ServeBlocks {
                        peer: from,
                        id,
                        first_height,
                        count,
                        filter,
                    });
                    return Ok(());
                }
                Vec::new()
            }
        };
        self.serve_messages(from, messages);
        self.end_answer(from, id);
        Ok(())
    }

    /// A refused fetch is ended too, since the peer asks for nothing more until then.
    fn end_answer(&mut self, peer: NodeId, id: Option<FetchId>) {
        if let Some(id) = id
            && !self.committer.is_disk_stalled(self.env.uptime())
            && self.peers[peer].grant_end_of_answer(self.env.uptime())
        {
            self.outbox
                .send_after_commit(Recipient::Node(peer), PeerMessage::EndOfAnswer(id));
        }
    }

    /// Sends as many of `messages` as the peer's budget allows. They may hold this node's newest
    /// votes, so they wait for the group commit.
    pub(super) fn serve_messages(
        &mut self,
        peer: NodeId,
        messages: impl IntoIterator<Item = PeerMessage>,
    ) {
        for message in messages {
            if !self.peers[peer].has_fetch_budget(self.env.uptime())
                || self.committer.is_disk_stalled(self.env.uptime())
            {
                return;
            }
            let weight = if message.is_bulk() {
                1
            } else {
                CONTROL_BYTE_WEIGHT
            };
            let byte_count = weight * borsh::object_length(&message).unwrap_or(0);
            self.peers[peer].charge_fetch_budget(byte_count, self.env.uptime());
            self.outbox
                .send_after_commit(Recipient::Node(peer), message);
        }
    }

    /// Returns what this node holds of `instance` beyond `theirs`, in the order in which it applies.
    fn collect_instance_state(
        &self,
        instance: &Instance,
        theirs: InstanceProgress,
    ) -> Vec<PeerMessage> {
        let mut messages = Vec::new();
        let proposed_height = theirs
            .proposed_height
            .filter(|_| theirs.view == instance.view());
        if theirs.view < instance.view() {
            messages.extend(
                instance
                    .view_certificate()
                    .cloned()
                    .map(PeerMessage::ViewCertificate),
            );
        }
        if theirs.view <= instance.view() && proposed_height.is_none() {
            messages.extend(instance.new_view().cloned().map(PeerMessage::NewView));
            // The peer accepts a base with a revoked key only if it can trace it to its own lock.
            if let Some(base) = instance.new_view().and_then(|it| it.base.as_ref())
                && instance.id().is_master()
                && !base.verify(Phase::Prepare, &self.env.committee)
            {
                let (tip, above_height) = (base.proposal.parent, theirs.committed_height);
                messages.extend(self.collect_ancestors(tip, above_height));
            }
        }
        if let Some(committed) = instance.committed()
            && committed.proposal.height() > theirs.committed_height
        {
            messages.push(PeerMessage::CommitCertificate(committed.clone()));
            if instance.id().is_master() {
                let above_height = proposed_height.unwrap_or(theirs.committed_height);
                messages.extend(self.collect_ancestors(committed.proposal.parent, above_height));
            }
        }
        if theirs.view <= instance.view() {
            let proposals = instance.get_proposals_above(proposed_height.unwrap_or(0));
            messages.extend(
                proposals
                    .take(MAX_ELEMENT_COUNT)
                    .cloned()
                    .map(PeerMessage::Proposal),
            );
        }
        if get_rank(instance.lock()) > (theirs.view, theirs.prepared_height) {
            messages.extend(
                instance
                    .lock()
                    .cloned()
                    .map(PeerMessage::PrepareCertificate),
            );
        }
        messages
    }

    fn collect_ancestors(&self, tip: Tip, above_height: Height) -> Vec<PeerMessage> {
        let store = &self.master().proposals();
        let find = |tip| {
            store
                .find(tip)
                .or_else(|| self.execution.delivery().find_proposal(tip))
        };
        std::iter::successors(find(tip), |proposal| find(proposal.parent))
            .take_while(|proposal| proposal.height() > above_height)
            .take(MAX_ELEMENT_COUNT)
            .map(|proposal| PeerMessage::Block {
                proposal: proposal.clone(),
                certificate: None,
            })
            .collect()
    }
}
