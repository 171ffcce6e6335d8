//! Sends false results and history to peers, to nodes that catch up, and to banks.
//!
//! The false header is a function of the true one, so all forging nodes sign the same header.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Effect, Recipient, build_response};
use dimora_types::{
    Batch, Block, BlockCertificate, BlockHeader, Height, Need, NodeId, PeerMessage, Progress,
    Proposal, ProposalHeight, RecoveryResponse, Reply, ReplySignature, hash_value,
};

use super::{Behavior, Context, Verdict};

const MAX_RECENT_BLOCK_COUNT: usize = 64;
const MAX_FORGED_BLOCK_COUNT: usize = 4;

#[derive(Default)]
pub struct Forge {
    recent_blocks: VecDeque<(Arc<Block>, Option<BlockHeader>)>,
}

fn forge_header(header: &BlockHeader) -> BlockHeader {
    let digest = hash_value("dimora/test/forgery", header);
    BlockHeader {
        state_hash: digest,
        outcome_root: digest,
        ..*header
    }
}

/// Returns f+1 signatures by this node, under its own name or under the names of others.
fn forge_certificate(header: BlockHeader, context: &mut Context) -> Arc<BlockCertificate> {
    let reply: Arc<Reply> = context.identity.sign(header);
    let repeats_signer = context.random.draw_bool(0.5);
    let committee = &context.identity.committee;
    let replies = committee
        .nodes()
        .take(committee.weak_quorum())
        .map(|node| ReplySignature {
            node: if repeats_signer { reply.signer() } else { node },
            signature: *reply.signature(),
        });
    Arc::new(BlockCertificate {
        header,
        replies: replies.collect(),
    })
}

impl Forge {
    /// Returns a block that is consistent in itself, but that no quorum has committed: the true one,
    /// if it is known, with one more batch in this node's lane.
    fn forge_block(&self, height: Height, context: &mut Context) -> Vec<PeerMessage> {
        let known = self
            .recent_blocks
            .iter()
            .find(|(block, _)| block.height() == height);
        let Some((template, header)) = known.or(self.recent_blocks.back()) else {
            return Vec::new();
        };
        let identity = context.identity.clone();
        let mut proposal: Proposal = template.proposal.content().clone();
        proposal.parent.height = ProposalHeight(height.0.saturating_sub(1));
        let lane_tip = &mut proposal.cut.0[identity.node.index()];
        let requests = template.requests().take(1).cloned().collect();
        let batch = identity.sign(Batch::new(
            identity.node,
            *lane_tip,
            context.now.wall,
            requests,
        ));
        *lane_tip = batch.tip();
        let batches = template.batches.iter().cloned().chain([batch]).collect();
        let block = Block {
            proposal: identity.sign(proposal),
            batches,
        };
        let certificate = header
            .filter(|_| context.random.draw_bool(0.7))
            .map(|header| {
                let chain_hash = block.proposal.digest();
                forge_certificate(
                    BlockHeader {
                        height,
                        chain_hash,
                        ..header
                    },
                    context,
                )
            });
        build_block_messages(&block, certificate).collect()
    }
}

/// Claims to be ahead of everybody, so that fetches are directed at this node.
fn inflate_progress(progress: &Progress) -> Progress {
    let mut progress = progress.clone();
    progress.clock = progress.clock.saturating_add(Duration::from_secs(86_400));
    let inflate = |height: &mut u64| *height = height.saturating_add(1000);
    inflate(&mut progress.block_height.0);
    progress
        .certified_heights
        .iter_mut()
        .for_each(|it| inflate(&mut it.0));
    for instance in &mut progress.instances {
        inflate(&mut instance.prepared_height.0);
        inflate(&mut instance.committed_height.0);
        instance.proposed_height = Some(instance.prepared_height);
    }
    progress
}

impl Behavior for Forge {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        Verdict::Replace(match message {
            PeerMessage::Reply(reply) => {
                PeerMessage::Reply(context.identity.sign(forge_header(reply)))
            }
            PeerMessage::Progress(progress) => {
                PeerMessage::Progress(Arc::new(inflate_progress(progress)))
            }
            // These would let the receiver tell true blocks from false ones without a certificate.
            PeerMessage::Block { .. } | PeerMessage::CommitCertificate(_) => return Verdict::Drop,
            // Tells a node with an old disk that it has never signed anything.
            PeerMessage::RecoveryResponse(response) => {
                PeerMessage::RecoveryResponse(Arc::new(RecoveryResponse {
                    nonce: response.nonce,
                    newest_vote_vector: None,
                    own_vote_vector: None,
                    locks: Vec::new(),
                }))
            }
            _ => return Verdict::Pass,
        })
    }

    fn filter_effect(&mut self, effect: Effect, context: &mut Context) -> Option<Effect> {
        match effect {
            Effect::Execute(ref block) => {
                if self.recent_blocks.len() == MAX_RECENT_BLOCK_COUNT {
                    self.recent_blocks.pop_front();
                }
                self.recent_blocks.push_back((block.clone(), None));
                Some(effect)
            }
            Effect::Certified(certificate) => {
                let header = certificate.header;
                let mut blocks = self.recent_blocks.iter_mut();
                if let Some(entry) = blocks.find(|entry| entry.0.height() == header.height) {
                    entry.1 = Some(header);
                }
                Some(Effect::Certified(forge_certificate(
                    forge_header(&header),
                    context,
                )))
            }
            Effect::ServeBlocks { peer, fetch } => {
                let (Need::Proposals { heights } | Need::BlockBatches { heights, .. }) =
                    &fetch.need
                else {
                    return Some(Effect::ServeBlocks { peer, fetch });
                };
                let heights = Height::iter_range(heights.clone()).take(MAX_FORGED_BLOCK_COUNT);
                let messages: Vec<_> = heights
                    .flat_map(|height| self.forge_block(height, context))
                    .collect();
                // One kind of message fits the response, and the other is sent unasked.
                let is_batch_need = matches!(fetch.need, Need::BlockBatches { .. });
                let (items, others): (Vec<_>, Vec<_>) = (messages.into_iter())
                    .partition(|it| matches!(it, PeerMessage::Batch(_)) == is_batch_need);
                for message in others.into_iter().chain([build_response(&fetch, items)]) {
                    context.send_message(Recipient::Node(peer), message);
                }
                None
            }
            effect => Some(effect),
        }
    }
}

/// Returns the messages that carry a block, in the order in which each authenticates the next.
pub fn build_block_messages(
    block: &Block,
    certificate: Option<Arc<BlockCertificate>>,
) -> impl Iterator<Item = PeerMessage> {
    let proposal = block.proposal.clone();
    let batches = block.batches.iter().rev().cloned().map(PeerMessage::Batch);
    [PeerMessage::Block {
        proposal,
        certificate,
    }]
    .into_iter()
    .chain(batches)
}
