//! The primary's side of an instance: when it proposes, and which cut.

use std::time::Duration;

use dimora_types::{Cut, InstanceId, PeerMessage, Proposal, Role};

use super::Agreement;
use super::backlog::limit_to_oldest_batches;
use crate::api::{CutContext, Recipient};
use crate::context::Context;
use crate::instance::Instance;
use crate::lanes::Lanes;
use crate::peers::Peers;

impl Agreement {
    /// Returns when this node next proposes in `instance`, if it leads it and may have something new.
    pub fn get_proposal_deadline(
        &self,
        instance: &Instance,
        lanes: &Lanes,
        peers: &Peers,
        context: &Context,
    ) -> Option<Duration> {
        if context.role != Role::Voting || instance.primary() != context.node {
            return None;
        }
        let (parent, cut) = instance.get_proposal_parent()?;
        let mut pairs = lanes.iter().zip(&cut.0);
        let has_work = pairs.any(|(lane, tip)| lane.certified().height > tip.height)
            || peers.has_unchecked_vote_vectors()
            || instance.get_required_heights(parent.height).is_some()
            || context.are_heartbeats_requested;
        has_work.then(|| self.ready_at[instance.id().index()])
    }

    pub fn propose_cuts(&mut self, lanes: &Lanes, peers: &Peers, context: &mut Context) {
        for id in context.committee.instances() {
            let deadline =
                self.get_proposal_deadline(&self.instances[id.index()], lanes, peers, context);
            if deadline.is_none_or(|deadline| deadline > context.now.uptime) {
                continue;
            }
            let interval = context.scale_interval(context.config.proposal_interval);
            self.ready_at[id.index()] = context.now.uptime + interval;
            while let Some(proposal) = self.build_proposal(id, lanes, peers, context) {
                let (parent_height, height) = (proposal.parent.height, proposal.parent.height + 1);
                let proposal = context.sign(proposal);
                let instance = &mut self.instances[id.index()];
                instance.insert_own_proposal(proposal.clone());
                context
                    .outbox
                    .send_after_commit(Recipient::All, PeerMessage::Proposal(proposal));
                // The rest of the backlog follows in the same group commit.
                if !instance.is_view_base(parent_height)
                    || instance.get_required_heights(height).is_none()
                {
                    break;
                }
            }
        }
    }

    fn build_proposal(
        &mut self,
        id: InstanceId,
        lanes: &Lanes,
        peers: &Peers,
        context: &Context,
    ) -> Option<Proposal> {
        let time = peers.read_clocks(context).choose_proposal_time()?;
        let instance = &self.instances[id.index()];
        let (parent, parent_cut) = instance.get_proposal_parent()?;
        let required_heights = instance.get_required_heights(parent.height);
        let mut heights = lanes.get_certified_heights();
        if instance.may_split_backlog(parent.height) {
            limit_to_oldest_batches(&mut heights, parent_cut, lanes);
        }
        if let Some(policy) = &mut self.policy {
            let cut_context = CutContext {
                instance: id,
                view: instance.view(),
                parent: parent_cut,
                required_heights: required_heights.as_deref(),
                get_batch: &|lane, height| lanes.get(lane.index())?.store.get(height).cloned(),
                now: context.now,
            };
            policy.limit_heights(&cut_context, &mut heights);
        }
        let tips = (lanes.iter().zip(heights).zip(&parent_cut.0)).map(|((lane, height), old)| {
            lane.find_certified_tip(height)
                .filter(|tip| tip.height > old.height)
                .unwrap_or(*old)
        });
        let cut = Cut(tips.collect());
        let is_useful = match required_heights {
            // After a restart the primary may first have to learn the certificates again.
            Some(required) => (lanes.iter().zip(&parent_cut.0).zip(required))
                .all(|((lane, old), height)| lane.certified().height.max(old.height) >= height),
            // A recovery waits for a number of proposals, which then need not wait for the lanes.
            None => cut != *parent_cut || context.are_heartbeats_requested,
        };
        is_useful.then(|| Proposal {
            instance: id,
            view: instance.view(),
            parent,
            cut,
            time: Some(time),
        })
    }
}
