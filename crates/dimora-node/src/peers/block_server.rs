//! Serves blocks from disk to lagging peers, at a rate that leaves ordering alone.
//!
//! Each peer has a short queue of ranges. The peers take turns at one reader, block by block, under
//! one byte rate. A range that does not fit is dropped, and the peer asks another node.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{Input, MAX_QUEUED_RANGE_COUNT, build_block_messages};
use dimora_storage::{Reader, StorageError};
use dimora_transport::Channel;
use dimora_types::{BatchFilter, FetchId, Height, NodeId, PeerMessage, Tip, encode};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
use tokio::time::sleep;

use super::outbound::{OutboundLink, OutboundLinks};
use super::send_queue::Frame;
use crate::context::Context;
use crate::monitor::limit::Limit;

/// One turn at the reader takes no further block beyond this cost.
const TURN_COST_BYTES: usize = 512 << 10;

/// Added to the size of each block, so that the rate also bounds the number of disk reads.
const BLOCK_OVERHEAD_BYTES: usize = 2 << 10;

/// How often, and how long, a range waits for space in the peer's send queue.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

const FIRST_HEIGHT_INTERVAL: Duration = Duration::from_secs(1);

pub struct BlockServer {
    /// One per node. This node's own entry is closed.
    queues: Vec<(mpsc::Sender<RangeRequest>, Limit)>,
    source: Arc<BlockSource>,
    runtime: Handle,
}

struct RangeRequest {
    id: FetchId,
    heights: Range<Height>,
    filter: BatchFilter,
}

struct BlockSource {
    context: Arc<Context>,
    reader: Reader,
    /// Held for each turn. Waiters acquire it in FIFO order.
    turn: Mutex<()>,
}

impl BlockServer {
    pub fn spawn(
        runtime: &Handle,
        context: &Arc<Context>,
        reader: Reader,
        outbound: Arc<OutboundLinks>,
    ) -> Self {
        let source = Arc::new(BlockSource {
            context: context.clone(),
            reader,
            turn: Mutex::default(),
        });
        runtime.spawn(source.clone().report_first_height());
        let create_queue = |peer| {
            let (sender, ranges) = mpsc::channel(MAX_QUEUED_RANGE_COUNT);
            let limits = &context.metrics.limits;
            let limit = limits.create_for(peer, "block_ranges", MAX_QUEUED_RANGE_COUNT);
            if let Some(link) = outbound.find_link(peer, Channel::Bulk) {
                runtime.spawn(
                    source
                        .clone()
                        .serve_peer(link.clone(), ranges, limit.clone()),
                );
            }
            (sender, limit)
        };
        Self {
            queues: context
                .cluster
                .committee()
                .nodes()
                .map(create_queue)
                .collect(),
            source,
            runtime: runtime.clone(),
        }
    }

    /// Tells the core if the stored block at the height of `tip` is another one.
    pub fn compare_block(&self, tip: Tip) {
        let source = self.source.clone();
        self.runtime
            .spawn_blocking(move || match source.reader.read_block(tip.height) {
                Ok(Some(block)) if block.proposal.tip() != tip => {
                    source.context.send_input(Input::BlockMismatch(tip.height));
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, tip.height, "cannot read a block to compare"),
            });
    }

    pub fn request_blocks(
        &self,
        peer: NodeId,
        id: FetchId,
        first_height: Height,
        count: u16,
        filter: BatchFilter,
    ) {
        let heights = first_height..first_height.saturating_add(count.into());
        if let Some((queue, limit)) = self.queues.get(peer.index())
            // An empty range only requests the end of an answer, and must not fill the queue.
            && (count > 0 || queue.capacity() == MAX_QUEUED_RANGE_COUNT)
            && queue
                .try_send(RangeRequest {
                    id,
                    heights,
                    filter,
                })
                .is_err()
        {
            limit.record_hit();
        }
    }
}

impl BlockSource {
    /// The core announces the height, so that a peer can tell pruned blocks from a slow source.
    async fn report_first_height(self: Arc<Self>) {
        loop {
            let height = self.reader.get_contiguous_first_height();
            self.context.send_input(Input::FirstBlockHeight(height));
            sleep(FIRST_HEIGHT_INTERVAL).await;
        }
    }

    async fn serve_peer(
        self: Arc<Self>,
        link: Arc<OutboundLink>,
        mut ranges: mpsc::Receiver<RangeRequest>,
        limit: Limit,
    ) {
        while let Some(request) = ranges.recv().await {
            limit.set_usage(ranges.len());
            let end = PeerMessage::EndOfAnswer(request.id);
            if let Err(error) = self.serve_range(&link, request).await {
                tracing::warn!(%error, "cannot read blocks for a peer");
            }
            link.queue.push(Arc::new(encode(&end)));
        }
    }

    async fn serve_range(
        self: &Arc<Self>,
        link: &OutboundLink,
        mut request: RangeRequest,
    ) -> Result<(), StorageError> {
        while !request.heights.is_empty() {
            let turn_guard = self.turn.lock().await;
            let budget = &self.context.catch_up_budget;
            let delay = budget.get_delay();
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let source = self.clone();
            let read = tokio::task::spawn_blocking(move || source.read_turn(request));
            let Ok(turn) = read.await else { return Ok(()) };
            let turn = turn?;
            budget.charge_bytes(turn.cost_bytes);
            drop(turn_guard);

            request = turn.remainder;
            for frame in turn.frames {
                if !wait_for_queue_space(link).await {
                    return Ok(());
                }
                self.context
                    .metrics
                    .served_block_bytes
                    .inc_by(frame.len() as u64);
                link.queue.push(frame);
            }
        }
        Ok(())
    }

    /// Reads from the highest block down, so that each block vouches for the next one sent.
    fn read_turn(&self, request: RangeRequest) -> Result<Turn, StorageError> {
        // A repair asks for a segment's parent alone. Catch-up has no use for a proposal without batches.
        let is_repair = request.id == FetchId::default() && request.heights.clone().count() == 1;
        let mut turn = Turn {
            frames: Vec::new(),
            cost_bytes: 0,
            remainder: request,
        };
        while turn.cost_bytes < TURN_COST_BYTES
            && let Some(height) = turn.remainder.heights.next_back()
        {
            turn.cost_bytes += BLOCK_OVERHEAD_BYTES;
            let Some(block) = self.reader.read_block(height)? else {
                if is_repair && let Some(proposal) = self.reader.read_start_proposal(height)? {
                    let message = PeerMessage::Block {
                        proposal,
                        certificate: None,
                    };
                    turn.frames.push(Arc::new(encode(&message)));
                }
                continue;
            };
            let certificate = self.reader.read_certificate(height)?;
            // A batch that the filter omits has been read all the same.
            let filter = &turn.remainder.filter;
            let omitted = block.batches.iter().filter(|batch| !filter.contains(batch));
            turn.cost_bytes += omitted.map(|batch| batch.payload_bytes()).sum::<usize>();
            for message in build_block_messages(&block, certificate, filter) {
                let frame = encode(&message);
                turn.cost_bytes += frame.len();
                turn.frames.push(Arc::new(frame));
            }
        }
        Ok(turn)
    }
}

struct Turn {
    frames: Vec<Frame>,
    cost_bytes: usize,
    remainder: RangeRequest,
}

/// Returns false on a timeout.
async fn wait_for_queue_space(link: &OutboundLink) -> bool {
    let start = Instant::now();
    while !link.queue.has_room_for_catch_up() {
        if start.elapsed() > QUEUE_TIMEOUT {
            return false;
        }
        sleep(QUEUE_POLL_INTERVAL).await;
    }
    true
}
