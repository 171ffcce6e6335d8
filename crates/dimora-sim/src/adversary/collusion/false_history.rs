//! Sends a node that is behind a block that follows its last one and that agreement did not commit.
//!
//! The block has a reply under every key that the behaviour holds. With a revoked key these are f+1
//! replies, which a node that missed the revocation accepts.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_consensus::{Effect, Input, Recipient, build_block_messages};
use dimora_types::{
    BatchFilter, Block, BlockCertificate, BlockHeader, Height, NodeId, PeerMessage, Proposal,
    ReplySignature, View,
};

use super::Signers;
use crate::adversary::behavior::{Behavior, Context};

/// A peer is behind if it lacks this many of the blocks that this node has executed.
const MIN_LAG: Height = 3;

pub struct FalseHistory {
    signers: Signers,
    target: NodeId,
    /// Before the revocation, f+1 keys are more than the promises allow.
    is_key_revoked: bool,
    blocks: BTreeMap<Height, Arc<Block>>,
    headers: BTreeMap<Height, BlockHeader>,
}

impl FalseHistory {
    pub(super) fn new(signers: Signers, target: NodeId) -> Self {
        Self {
            signers,
            target,
            is_key_revoked: false,
            blocks: BTreeMap::new(),
            headers: BTreeMap::new(),
        }
    }

    /// The fork has the true cut and time, and a view whose primary's key the behaviour holds. The state covers
    /// the view, so the true result would expose the fork at once. The replies are therefore for a child.
    fn build_fork(&self, height: Height, context: &Context) -> Option<Vec<PeerMessage>> {
        self.headers.get(&height.checked_add(MIN_LAG)?)?;
        let (block, committee) = (self.blocks.get(&height)?, &context.identity.committee);
        let original = &block.proposal;
        let (view, primary) = (original.view.master.0 + 1..).map(View).find_map(|view| {
            let primary = self
                .signers
                .find_identity(committee.get_master_primary(view));
            Some((view, primary?))
        })?;
        let proposal = primary.sign(Proposal {
            view: view.into(),
            ..original.content().clone()
        });
        let child = primary.sign(Proposal {
            view: view.into(),
            parent: proposal.tip(),
            ..self.blocks.get(&(height + 1))?.proposal.content().clone()
        });
        let header = BlockHeader {
            chain_hash: child.digest(),
            ..*self.headers.get(&child.height())?
        };
        let replies = self.signers.sign_with_each(&header).into_iter();
        let replies = replies.map(|reply| ReplySignature {
            node: reply.signer(),
            signature: *reply.signature(),
        });
        let (replies, batches) = (replies.collect(), block.batches.clone());
        let certified = PeerMessage::Block {
            proposal: child,
            certificate: Some(Arc::new(BlockCertificate { header, replies })),
        };
        let (block, filter) = (Block { proposal, batches }, BatchFilter::default());
        let messages = build_block_messages(&block, None, &filter);
        Some([certified].into_iter().chain(messages).collect())
    }

    fn send_fork(&self, peer: NodeId, height: Height, context: &mut Context) {
        if peer == self.target
            && self.is_key_revoked
            && let Some(messages) = self.build_fork(height, context)
        {
            for message in messages {
                context.send_message(Recipient::Node(peer), message);
            }
        }
    }
}

impl Behavior for FalseHistory {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        match &input {
            Input::KeysChanged(keys) => self.is_key_revoked = keys.last_revoked_height() > 0,
            Input::Executed(header) => drop(self.headers.insert(header.height, *header)),
            Input::Message {
                from,
                message: PeerMessage::Progress(progress),
            } => self.send_fork(*from, progress.block_height.saturating_add(1), context),
            _ => {}
        }
        Some(input)
    }

    fn filter_effect(&mut self, effect: Effect, context: &mut Context) -> Option<Effect> {
        match &effect {
            Effect::Execute(block) => {
                self.blocks.insert(block.height(), block.clone());
            }
            Effect::ServeBlocks {
                peer, first_height, ..
            } => self.send_fork(*peer, *first_height, context),
            _ => {}
        }
        Some(effect)
    }
}
