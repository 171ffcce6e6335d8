//! Answers the peers' fetches, within one byte budget for each peer. The driver reads and meters what
//! comes from the disk.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Block, BlockCertificate, Committee, Fetch, FetchResponse, Height, InstanceId, InstanceProgress,
    MAX_PEER_MESSAGE_BYTES, MAX_RESPONSE_ITEM_COUNT, MAX_TARGET_BYTES, Need, NodeId, PeerMessage,
    Phase, ProposalHeight, ProposalTip, SignedProposal, TokenBucket, get_rank,
};

use super::{SPAN_BLOCK_COUNT, SPAN_PROPOSAL_COUNT, SyncView};
use crate::api::{Effect, Recipient};

use crate::instance::Instance;
use crate::lane::{build_cut_certificate, build_tip_certificates};
use crate::outbox::Outbox;

/// The rate and the burst at which one peer is served from memory.
const BYTES_PER_S: f64 = 16e6;
const BURST_BYTES: usize = 8_000_000;

/// Charged for each fetch, so that the rate also bounds their number.
const FETCH_OVERHEAD_BYTES: usize = 8 << 10;

/// A byte of a certificate counts this many times against a peer's budget. Unlike a batch, it is
/// assembled for the one response, and it is encoded and sent by the threads that send the votes.
const CONTROL_BYTE_WEIGHT: usize = 4;

/// The most elements of one chain of proposals in a response.
const MAX_CHAIN_LENGTH: usize = 512;

/// The encoding of a response without its items is smaller than this.
const RESPONSE_HEADER_BYTES: usize = 64;

/// One response reads no further block once it has read this much, whatever its filter selects.
const MAX_READ_BYTES: usize = 8 << 20;

pub fn measure_size(message: &PeerMessage) -> usize {
    borsh::object_length(message).unwrap_or(0)
}

/// Returns the response to `fetch`, with as many of `items` as its size allows. It takes no item
/// from the iterator once it has reached the target size.
pub fn build_response(fetch: &Fetch, items: impl IntoIterator<Item = PeerMessage>) -> PeerMessage {
    let mut response = FetchResponse {
        id: fetch.id,
        is_bulk: fetch.need.is_bulk(),
        items: Vec::new(),
    };
    let (mut items, mut size_bytes) = (items.into_iter().take(MAX_RESPONSE_ITEM_COUNT), 0);
    while size_bytes < fetch.target_bytes.min(MAX_TARGET_BYTES) as usize
        && let Some(item) = items.next()
    {
        size_bytes += measure_size(&item);
        if size_bytes + RESPONSE_HEADER_BYTES <= MAX_PEER_MESSAGE_BYTES {
            response.items.push(item);
        }
    }
    PeerMessage::FetchResponse(Arc::new(response))
}

/// The driver's log. A method returns `None` for what is missing or unreadable.
pub trait BlockStore {
    fn read_proposal(&mut self, height: Height) -> Option<Arc<SignedProposal>>;
    fn read_certificate(&mut self, height: Height) -> Option<Arc<BlockCertificate>>;
    fn read_block(&mut self, height: Height) -> Option<Block>;
}

/// Returns the response to the fetch of an [`Effect::ServeBlocks`].
pub fn read_stored_response(fetch: &Fetch, store: &mut impl BlockStore) -> PeerMessage {
    match &fetch.need {
        Need::Proposals { heights } => {
            let items = Height::iter_range(heights.clone())
                .rev()
                .filter_map(|height| {
                    let proposal = store.read_proposal(height)?;
                    Some(PeerMessage::Block {
                        proposal,
                        certificate: store.read_certificate(height),
                    })
                });
            build_response(fetch, items)
        }
        Need::BlockBatches { heights, .. } => {
            let mut read_bytes = 0;
            let blocks = Height::iter_range(heights.clone()).map_while(|height| {
                let batches = (read_bytes < MAX_READ_BYTES)
                    .then(|| store.read_block(height))?
                    .map_or(Vec::new(), |it| it.batches);
                read_bytes += batches
                    .iter()
                    .map(|batch| batch.payload_bytes())
                    .sum::<usize>();
                Some(batches.into_iter().rev())
            });
            let batches = blocks
                .flatten()
                .filter(|batch| fetch.need.selects_batch(batch));
            build_response(fetch, batches.map(PeerMessage::Batch))
        }
        _ => build_response(fetch, []),
    }
}

#[derive(Debug)]
pub struct Server {
    budgets: Vec<TokenBucket<Duration>>,
}

impl Server {
    pub fn new(committee: &Committee) -> Self {
        Self {
            budgets: vec![
                TokenBucket::new(BYTES_PER_S, BURST_BYTES as f64, Duration::ZERO);
                committee.node_count()
            ],
        }
    }

    pub fn has_budget(&self, peer: NodeId, uptime: Duration) -> bool {
        self.budgets[peer.index()].get_balance(uptime) > 0.0
    }

    fn charge_bytes(&mut self, peer: NodeId, byte_count: usize, uptime: Duration) {
        self.budgets[peer.index()].charge(byte_count as f64, uptime);
    }

    /// The message may hold this node's newest votes, so it waits for the group commit (I1).
    fn send_message(
        &mut self,
        peer: NodeId,
        message: PeerMessage,
        uptime: Duration,
        outbox: &mut Outbox,
    ) {
        let weight = if message.is_bulk() {
            1
        } else {
            CONTROL_BYTE_WEIGHT
        };
        self.charge_bytes(peer, weight * measure_size(&message), uptime);
        outbox.send_after_commit(Recipient::Node(peer), message);
    }

    pub fn send_messages(
        &mut self,
        peer: NodeId,
        messages: impl IntoIterator<Item = PeerMessage>,
        view: SyncView,
        outbox: &mut Outbox,
    ) {
        for message in messages {
            if !self.has_budget(peer, view.uptime) || view.is_disk_stalled {
                return;
            }
            self.send_message(peer, message, view.uptime, outbox);
        }
    }

    /// Sends `peer` what this node holds of the master beyond `theirs`, without a fetch.
    pub fn send_master_state(
        &mut self,
        peer: NodeId,
        theirs: InstanceProgress,
        view: SyncView,
        outbox: &mut Outbox,
    ) {
        let master = &view.instances[InstanceId::MASTER.index()];
        let messages = collect_instance_state(master, theirs, view);
        self.send_messages(peer, messages, view, outbox);
    }

    pub fn handle_fetch(
        &mut self,
        peer: NodeId,
        mut fetch: Fetch,
        view: SyncView,
        outbox: &mut Outbox,
    ) -> Result<(), &'static str> {
        check_target(&fetch)?;
        if !self.has_budget(peer, view.uptime) {
            return refuse_fetch(peer, &fetch, outbox);
        }
        self.charge_bytes(peer, FETCH_OVERHEAD_BYTES, view.uptime);
        if let Some(need) = find_stored_need(&fetch.need, view) {
            fetch.need = need;
            outbox.push_effect(Effect::ServeBlocks { peer, fetch });
            return Ok(());
        }
        if view.is_disk_stalled {
            return refuse_fetch(peer, &fetch, outbox);
        }
        let response = build_response(&fetch, collect_items(&fetch.need, view)?);
        self.send_message(peer, response, view.uptime, outbox);
        Ok(())
    }
}

/// Certificates are assembled before the target size applies, and only sent bytes are charged. So a
/// small target would buy that work without using the budget (T4).
fn check_target(fetch: &Fetch) -> Result<(), &'static str> {
    let is_assembled = !fetch.need.is_bulk() && !matches!(fetch.need, Need::Nothing { .. });
    if is_assembled && fetch.target_bytes < MAX_TARGET_BYTES {
        return Err("fetch of certificates with a reduced target size");
    }
    Ok(())
}

/// A refusal is smaller than its fetch and waits for nothing, so it needs no budget. That of an empty
/// fetch is not sent, since it would overtake the responses that it is meant to follow.
fn refuse_fetch(peer: NodeId, fetch: &Fetch, outbox: &mut Outbox) -> Result<(), &'static str> {
    if !matches!(fetch.need, Need::Nothing { .. }) {
        outbox.send_now(Recipient::Node(peer), build_response(fetch, []));
    }
    Ok(())
}

/// Returns what to read from the disk for `need`, or `None` if it is answered from memory.
fn find_stored_need(need: &Need, view: SyncView) -> Option<Need> {
    let limit_heights = |start: Height, end: Height, max_count: u64| {
        start
            ..end
                .min(start.saturating_add(max_count))
                .min(view.durable_height + 1)
    };
    match need {
        Need::Proposals { heights } => Some(Need::Proposals {
            heights: limit_heights(heights.start, heights.end, SPAN_PROPOSAL_COUNT),
        }),
        Need::BlockBatches { heights, filter } => Some(Need::BlockBatches {
            heights: limit_heights(heights.start, heights.end, SPAN_BLOCK_COUNT),
            filter: filter.clone(),
        }),
        Need::Ancestors { tip, above_height } if tip.block_height() <= view.durable_height => {
            let below = (*above_height).max(tip.height.saturating_sub(2 * SPAN_PROPOSAL_COUNT));
            Some(Need::Proposals {
                heights: below.block_height().saturating_add(1)..tip.block_height() + 1,
            })
        }
        Need::Nothing { is_bulk: true } => Some(need.clone()),
        _ => None,
    }
}

fn collect_items(need: &Need, view: SyncView) -> Result<Vec<PeerMessage>, &'static str> {
    Ok(match need {
        Need::Instance { instance, progress } => {
            let instance =
                (view.instances.get(instance.index())).ok_or("fetch for an unknown instance")?;
            collect_instance_state(instance, *progress, view)
        }
        Need::Tips(tips) => build_tip_certificates(view.lanes, tips)
            .into_iter()
            .map(PeerMessage::CutCertificate)
            .collect(),
        Need::Certified { above_heights } => vec![PeerMessage::CutCertificate(
            build_cut_certificate(view.lanes, above_heights),
        )],
        Need::Batches {
            lane,
            tip,
            above_height,
        } => {
            let store = &(view.lanes.get(lane.index()))
                .ok_or("fetch for an unknown lane")?
                .store;
            std::iter::successors(store.find(*tip), |batch| store.find(batch.parent()))
                .take_while(|batch| batch.height() > *above_height)
                .take(MAX_RESPONSE_ITEM_COUNT)
                .map(|batch| PeerMessage::Batch(batch.clone()))
                .collect()
        }
        Need::Links {
            lane,
            tip,
            above_height,
        } => {
            let lane = (view.lanes.get(lane.index())).ok_or("fetch for an unknown lane")?;
            vec![PeerMessage::CutCertificate(
                lane.build_ancestor_certificate(*tip, *above_height),
            )]
        }
        Need::Ancestors { tip, above_height } => collect_ancestors(*tip, *above_height, view),
        Need::Proposals { .. } | Need::BlockBatches { .. } | Need::Nothing { .. } => Vec::new(),
    })
}

/// Returns what this node holds of `instance` beyond `theirs`, in the order in which it applies.
fn collect_instance_state(
    instance: &Instance,
    theirs: InstanceProgress,
    view: SyncView,
) -> Vec<PeerMessage> {
    let mut messages = Vec::new();
    let proposed_height = (theirs.proposed_height).filter(|_| theirs.view == instance.view());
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
            && !base.verify(Phase::Prepare, view.committee)
        {
            messages.extend(collect_ancestors(
                base.proposal.parent,
                theirs.committed_height,
                view,
            ));
        }
    }
    if let Some(committed) = instance.committed()
        && committed.proposal.height() > theirs.committed_height
    {
        messages.push(PeerMessage::CommitCertificate(committed.clone()));
        if instance.id().is_master() {
            let above_height = proposed_height.unwrap_or(theirs.committed_height);
            messages.extend(collect_ancestors(
                committed.proposal.parent,
                above_height,
                view,
            ));
        }
    }
    if theirs.view <= instance.view() {
        let proposals = instance.get_proposals_above(proposed_height.unwrap_or_default());
        messages.extend(
            proposals
                .take(MAX_CHAIN_LENGTH)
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

fn collect_ancestors(
    tip: ProposalTip,
    above_height: ProposalHeight,
    view: SyncView,
) -> Vec<PeerMessage> {
    let store = &view.instances[InstanceId::MASTER.index()].proposals;
    let find = |tip| store.find(tip).or_else(|| view.delivery.find_proposal(tip));
    std::iter::successors(find(tip), |proposal| find(proposal.parent))
        .take_while(|proposal| proposal.height() > above_height)
        .take(MAX_CHAIN_LENGTH)
        .map(|proposal| PeerMessage::Block {
            proposal: proposal.clone(),
            certificate: None,
        })
        .collect()
}
