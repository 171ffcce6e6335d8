//! A chain of master proposals that the coalition signs, and the nodes that receive it.

use std::sync::Arc;

use dimora_consensus::Recipient;
use dimora_types::{
    Cut, InstanceId, InstanceView, NodeId, PeerMessage, Proposal, RuleVersion, SignedProposal,
    Timestamp, Tip,
};

use crate::adversary::behavior::Context;

#[derive(Clone)]
pub struct Branch {
    pub view: InstanceView,
    pub tip: Tip,
    pub cut: Cut,
    pub receivers: Vec<NodeId>,
}

impl Branch {
    /// `base` is `None` at genesis.
    pub fn new(view: InstanceView, base: Option<&SignedProposal>, context: &Context) -> Self {
        let lane_count = context.identity.committee.node_count();
        Self {
            view,
            tip: base.map_or(Tip::GENESIS, SignedProposal::tip),
            cut: base.map_or_else(|| Cut::genesis(lane_count), |base| base.cut.clone()),

            receivers: context.identity.peers().collect(),
        }
    }

    /// Signs `count` proposals of `cut`, and sends them to the receivers that `is_served` selects.
    /// The first one travels last, so that a receiver links all of them at once.
    pub fn propose_cut(
        &mut self,
        cut: Cut,
        time: Timestamp,
        count: u64,
        is_served: impl Fn(NodeId) -> bool,
        context: &mut Context,
    ) -> Vec<Arc<SignedProposal>> {
        let mut proposals = Vec::new();
        for _ in 0..count {
            self.cut.clone_from(&cut);
            let proposal = context.identity.sign(Proposal {
                rule_version: RuleVersion::CURRENT,
                instance: InstanceId::MASTER,
                view: self.view,
                parent: self.tip,
                cut: cut.clone(),
                time: Some(time),
            });
            self.tip = proposal.tip();
            proposals.push(proposal);
        }
        for proposal in proposals.iter().skip(1).chain(proposals.first()) {
            for node in self.receivers.iter().filter(|node| is_served(**node)) {
                let message = PeerMessage::Proposal(proposal.clone());
                context.send_message(Recipient::Node(*node), message);
            }
        }
        proposals
    }
}
