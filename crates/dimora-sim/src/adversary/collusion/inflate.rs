//! Sends validly signed messages that are all different, so that a table without a bound grows.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_consensus::{Input, Recipient};
use dimora_types::{
    Batch, BlockHeader, Digest, InstanceId, NodeId, PeerMessage, Proposal, SignedProposal,
    Timestamp, Tip, View, ViewChange,
};

use super::Signers;
use crate::adversary::behavior::{Behavior, Context, Verdict};

const TICKS_PER_S: u64 = 50;

pub struct Inflate {
    signers: Signers,
    messages_per_tick: u64,
    /// The last proposal of each instance that a core has made.
    proposals: BTreeMap<InstanceId, Arc<SignedProposal>>,
    /// The tip of this node's lane, which the behaviour extends without waiting for acks.
    lane_tip: Tip,
    executed_height: u64,
    sent_count: u64,
}

impl Inflate {
    pub(super) fn new(signers: Signers, messages_per_s: u64) -> Self {
        Self {
            signers,
            messages_per_tick: messages_per_s.div_ceil(TICKS_PER_S),
            proposals: BTreeMap::new(),
            lane_tip: Tip::GENESIS,
            executed_height: 0,
            sent_count: 0,
        }
    }

    fn record_message(&mut self, message: &PeerMessage, node: NodeId) {
        match message {
            PeerMessage::Proposal(it) => drop(self.proposals.insert(it.instance, it.clone())),
            PeerMessage::Batch(it) if it.lane() == node && it.height() > self.lane_tip.height => {
                self.lane_tip = it.tip();
            }
            _ => {}
        }
    }

    /// Forks a backup at its tip or far above it. A fork in the master would end the view.
    fn build_proposal(&self, digest: Digest, context: &mut Context) -> Option<PeerMessage> {
        let mut backups = self
            .proposals
            .values()
            .filter(|it| !it.instance.is_master());
        let (known, primary) =
            backups.find_map(|it| Some((it, self.signers.find_identity(it.signer())?)))?;
        let height = known.height().checked_add(self.sent_count)?;
        let parents = [known.parent, known.tip(), Tip { height, digest }];
        Some(PeerMessage::Proposal(primary.sign(Proposal {
            parent: context.random.choose_value(&parents),
            time: Some(Timestamp(context.now.wall.0 - self.sent_count % 1000)),
            ..known.content().clone()
        })))
    }

    fn build_message(&mut self, context: &mut Context) -> Option<PeerMessage> {
        self.sent_count += 1;
        let (identity, time) = (context.identity.clone(), context.now.wall);
        let digest = Digest(context.random.draw_bytes());
        Some(match context.random.draw_index(6) {
            0..=1 => PeerMessage::Reply(identity.sign(BlockHeader {
                height: self.executed_height
                    + self.sent_count * context.random.choose_value(&[1, 1, 100]),
                time,
                chain_hash: digest,
                state_hash: digest,
                outcome_root: digest,
            })),
            2 => {
                let batch =
                    identity.sign(Batch::new(identity.node, self.lane_tip, time, Vec::new()));
                self.lane_tip = batch.tip();
                PeerMessage::Batch(batch)
            }
            3 => PeerMessage::ViewChange {
                view_change: identity.sign(ViewChange {
                    instance: InstanceId::MASTER,
                    view: View(context.view.0 + self.sent_count).into(),
                    lock_rank: Default::default(),
                    certified_heights: vec![0; identity.committee.node_count()],
                }),
                lock: None,
                certified: Arc::default(),
            },
            _ => return self.build_proposal(digest, context),
        })
    }
}

impl Behavior for Inflate {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        match &input {
            Input::Message { message, .. } => self.record_message(message, context.identity.node),
            Input::Executed(header) => self.executed_height = header.height,
            _ => {}
        }
        Some(input)
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        self.record_message(message, context.identity.node);
        Verdict::Pass
    }

    fn handle_tick(&mut self, context: &mut Context) {
        for _ in 0..self.messages_per_tick {
            if let Some(message) = self.build_message(context) {
                context.send_message(Recipient::All, message);
            }
        }
    }
}
