//! Answers fetches from the disk, at a rate that leaves ordering alone.
//!
//! Each peer has a short queue of fetches. The peers take turns at one reader, response by response,
//! under one byte rate. A fetch that does not fit is refused, and the peer asks another node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{
    BlockStore, Envelope, Input, Recipient, build_response, measure_size, read_stored_response,
};
use dimora_storage::{Reader, StorageError};
use dimora_types::{
    Block, BlockCertificate, Fetch, Height, MAX_TARGET_BYTES, Need, NodeId, PeerMessage,
    ProposalTip, SignedProposal,
};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{sleep, sleep_until, timeout};

use super::outbound::OutboundLinks;
use crate::config::NodeConfig;
use crate::core_inbox::CoreInbox;
use crate::monitor::limit::Limit;
use crate::monitor::metrics::Metrics;

/// A correct peer has at most four outstanding, and an empty one.
const MAX_QUEUED_FETCH_COUNT: usize = 8;

/// Added to the size of each read, so that the rate also bounds their number.
const READ_OVERHEAD_BYTES: usize = 2 << 10;

/// A large block takes many responses, and is kept for this long after one of them.
const LARGE_BLOCK_RETENTION: Duration = Duration::from_secs(2);

const FIRST_HEIGHT_INTERVAL: Duration = Duration::from_secs(1);

pub struct BlockServer {
    /// One per node.
    queues: Vec<(mpsc::Sender<Fetch>, Limit)>,
    source: Arc<BlockSource>,
    runtime: Handle,
}

struct BlockSource {
    core: CoreInbox,
    metrics: Arc<Metrics>,
    outbound: Arc<OutboundLinks>,
    reader: Reader,
    bytes_per_s: f64,
    /// Holds the time at which the next turn may start. Waiters acquire it in FIFO order.
    next_turn_at: Mutex<Instant>,
}

impl BlockServer {
    pub fn spawn(
        runtime: &Handle,
        core: &CoreInbox,
        metrics: &Arc<Metrics>,
        config: &NodeConfig,
        reader: Reader,
        outbound: Arc<OutboundLinks>,
    ) -> Self {
        let source = Arc::new(BlockSource {
            core: core.clone(),
            metrics: metrics.clone(),
            outbound,
            reader,
            bytes_per_s: config.catch_up_bytes_per_s.max(1) as f64,
            next_turn_at: Instant::now().into(),
        });
        runtime.spawn(source.clone().report_first_height());
        let create_queue = |peer| {
            let (sender, fetches) = mpsc::channel(MAX_QUEUED_FETCH_COUNT);
            let limit = metrics
                .limits
                .create_for(peer, "block_ranges", MAX_QUEUED_FETCH_COUNT);
            runtime.spawn(source.clone().serve_peer(peer, fetches, limit.clone()));
            (sender, limit)
        };
        Self {
            queues: config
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
    pub fn compare_block(&self, tip: ProposalTip) {
        let source = self.source.clone();
        self.runtime
            .spawn_blocking(move || match source.reader.read_block(tip.block_height()) {
                Ok(Some(block)) if block.proposal.tip() != tip => {
                    source.core.send_input(Input::BlockMismatch(tip.block_height()));
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, height = %tip.block_height(), "cannot read a block to compare"),
            });
    }

    pub fn queue_fetch(&self, peer: NodeId, fetch: Fetch) {
        let (queue, limit) = &self.queues[peer.index()];
        // The peer repeats an empty fetch, which must neither fill the queue nor overtake it.
        if matches!(fetch.need, Need::Nothing { .. }) && queue.capacity() < MAX_QUEUED_FETCH_COUNT {
            return;
        }
        if let Err(error) = queue.try_send(fetch) {
            limit.record_hit();
            self.source
                .send_response(peer, build_response(&error.into_inner(), []));
        }
    }
}

impl BlockSource {
    /// The core announces the height, so that a peer can tell pruned blocks from a slow source.
    async fn report_first_height(self: Arc<Self>) {
        loop {
            let height = self.reader.get_first_height();
            self.core.send_input(Input::FirstBlockHeight(height));
            sleep(FIRST_HEIGHT_INTERVAL).await;
        }
    }

    fn send_response(&self, peer: NodeId, message: PeerMessage) {
        self.metrics
            .served_block_bytes
            .inc_by(measure_size(&message) as u64);
        self.outbound.send(&Envelope {
            recipient: Recipient::Node(peer),
            message,
        });
    }

    async fn serve_peer(
        self: Arc<Self>,
        peer: NodeId,
        mut fetches: mpsc::Receiver<Fetch>,
        limit: Limit,
    ) {
        let mut large_block = None;
        loop {
            let fetch = match timeout(LARGE_BLOCK_RETENTION, fetches.recv()).await {
                Ok(Some(fetch)) => fetch,
                Ok(None) => return,
                Err(_) => {
                    large_block = None;
                    continue;
                }
            };
            limit.set_usage(fetches.len());
            let mut next_turn_at = self.next_turn_at.lock().await;
            if *next_turn_at > Instant::now() {
                sleep_until((*next_turn_at).into()).await;
            }
            let (source, start) = (self.clone(), Instant::now());
            let mut store = MeteredStore {
                reader: self.reader.clone(),
                cost_bytes: 0,
                large_block,
            };
            let turn = tokio::task::spawn_blocking(move || {
                source.send_response(peer, read_stored_response(&fetch, &mut store));
                store
            });
            let Ok(store) = turn.await else { return };
            *next_turn_at =
                start + Duration::from_secs_f64(store.cost_bytes as f64 / self.bytes_per_s);
            large_block = store.large_block;
        }
    }
}

/// Counts what one response reads, including the batches that its filter omits.
struct MeteredStore {
    reader: Reader,
    cost_bytes: usize,
    /// The last block that was read, if no response can hold it.
    large_block: Option<Block>,
}

impl MeteredStore {
    fn charge_read<T>(&mut self, result: Result<Option<T>, StorageError>) -> Option<T> {
        self.cost_bytes += READ_OVERHEAD_BYTES;
        result
            .inspect_err(|error| tracing::warn!(%error, "cannot read a block for a peer"))
            .ok()?
    }
}

impl BlockStore for MeteredStore {
    fn read_proposal(&mut self, height: Height) -> Option<Arc<SignedProposal>> {
        self.charge_read(self.reader.read_proposal(height))
    }

    fn read_certificate(&mut self, height: Height) -> Option<Arc<BlockCertificate>> {
        self.charge_read(self.reader.read_certificate(height))
    }

    fn read_block(&mut self, height: Height) -> Option<Block> {
        if let Some(block) = (self.large_block.as_ref()).filter(|it| it.height() == height) {
            self.cost_bytes += MAX_TARGET_BYTES as usize;
            return Some(block.clone());
        }
        let block = self.charge_read(self.reader.read_block(height))?;
        let size_bytes: usize = block.batches.iter().map(|it| it.payload_bytes()).sum();
        self.cost_bytes += size_bytes;
        if size_bytes > MAX_TARGET_BYTES as usize {
            self.large_block = Some(block.clone());
        }
        Some(block)
    }
}
