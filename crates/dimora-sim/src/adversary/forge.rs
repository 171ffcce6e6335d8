//! Lies about results and history: to peers, to nodes that catch up, and to banks.
//!
//! The false header is a function of the true one, so all forging nodes sign the same lie.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Effect, Recipient, build_block_messages};
use dimora_types::{
    Batch, BatchFilter, Block, BlockCertificate, BlockHeader, Height, NodeId, PeerMessage,
    ProbeResponse, Progress, Proposal, Reply, ReplySignature, StateResponse, hash_value,
};

use super::behavior::{Behavior, Context, Verdict};

const MAX_RECENT_BLOCK_COUNT: usize = 64;
const MAX_FORGED_BLOCK_COUNT: u16 = 4;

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
    /// Sends a block that is consistent in itself, but that no quorum has committed: the true one,
    /// if it is known, with one more batch in this node's lane.
    fn serve_forged_block(&self, peer: NodeId, height: Height, context: &mut Context) {
        let known = self
            .recent_blocks
            .iter()
            .find(|(block, _)| block.height() == height);
        // Only a block with a header can get a forged certificate.
        let newest = self
            .recent_blocks
            .iter()
            .rfind(|(_, header)| header.is_some());
        let Some((template, header)) = known.or(newest).or(self.recent_blocks.back()) else {
            return;
        };
        let identity = context.identity.clone();
        let mut proposal: Proposal = template.proposal.content().clone();
        proposal.parent.height = height.saturating_sub(1);
        let lane_tip = &mut proposal.cut.0[identity.node.index()];
        let requests = template
            .requests()
            .take(1)
            .map(|it| it.to_shared())
            .collect();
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
        for message in build_block_messages(&block, certificate, &BatchFilter::default()) {
            context.send_message(Recipient::Node(peer), message);
        }
    }
}

/// Claims to be ahead of everybody, so that fetches are directed at this node.
fn inflate_progress(progress: &Progress) -> Progress {
    let mut progress = progress.clone();
    progress.clock = progress.clock.saturating_add(Duration::from_secs(86_400));
    let inflate = |height: &mut Height| *height = height.saturating_add(1000);
    inflate(&mut progress.block_height);
    progress.certified_heights.iter_mut().for_each(inflate);
    for instance in &mut progress.instances {
        inflate(&mut instance.prepared_height);
        inflate(&mut instance.committed_height);
        instance.proposed_height = Some(instance.prepared_height);
    }
    progress
}

impl Behavior for Forge {
    /// A forged page costs the receiver most, since only its whole generation refutes it. So half of the
    /// ledgers are genuine.
    fn alter_state(&mut self, response: &mut StateResponse) {
        let flip_bit = |bytes: &mut [u8]| {
            if let Some(byte) = bytes.get_mut(bytes.len() / 2) {
                *byte ^= 1;
            }
        };
        match response {
            StateResponse::Estimate(estimate) => {
                estimate.missing_log_bytes = !estimate.missing_log_bytes;
            }
            StateResponse::Ledger { height, bytes, .. } if height.is_multiple_of(2) => {
                flip_bit(bytes)
            }
            StateResponse::Pages { pages, .. } => {
                pages.0.iter_mut().take(1).for_each(|page| flip_bit(page));
            }
            StateResponse::Chunks { list, .. } => {
                (list.chunks.iter_mut().flatten()).for_each(|byte| *byte ^= 2);
                list.max_omitted_height = 0;
            }
            StateResponse::Evidence { evidence, .. } => *evidence = None,
            StateResponse::Header(header) => *header = forge_header(header),
            StateResponse::Outcomes { parts, .. } => parts.iter_mut().for_each(|it| flip_bit(it)),
            StateResponse::Offer(_) | StateResponse::Ledger { .. } => {}
        }
    }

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
            PeerMessage::ProbeResponse(response) => {
                PeerMessage::ProbeResponse(Arc::new(ProbeResponse {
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
            Effect::ServeBlocks {
                peer,
                first_height,
                count,
                ..
            } => {
                for offset in (0..count.min(MAX_FORGED_BLOCK_COUNT)).rev() {
                    let height = first_height.saturating_add(offset.into());
                    self.serve_forged_block(peer, height, context);
                }
                None
            }
            effect => Some(effect),
        }
    }
}
