//! Reads every outcome of the ledger in order, as an operator or an auditor.
//!
//! The summaries of the blocks count once f+1 nodes agree on them. The content is far larger, so each
//! range of blocks comes from one node, and is checked against the summaries.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_dispatch::NodeFailure;
use dimora_types::{
    Answer, BlockRange, BlockSummary, CONTENT_PAGE_BYTES, ClusterFile, ContentError,
    DecidedOutcome, Height, LedgerAnswer, MAX_SUMMARY_COUNT, NodeId, NodeQuery, StreamQuery,
    count_range_blocks, decode_block_content,
};
use futures::{Stream, StreamExt as _, TryStreamExt as _, stream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::agreement::PruningQuorum;
use crate::client::Client;
use crate::download_window::DownloadPermit;
use crate::error::ClientError;
use crate::node_queries::build_answer_failure;
use crate::stream_position::StreamPosition;

/// The pause before the nodes are asked for new blocks.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The ranges in memory. The download window decides how many of them are in flight.
const CONCURRENT_RANGE_COUNT: usize = 16;

/// A block's verified outcomes, in the order of execution.
#[derive(Clone, Debug)]
pub struct DecidedBlock {
    pub summary: BlockSummary,
    pub outcomes: Vec<DecidedOutcome>,
    pub next_position: StreamPosition,
}

/// The nodes in the order of preference. The first f+1 take turns.
struct ContentSources {
    nodes: Vec<NodeId>,
    turn_count: usize,
}

impl ContentSources {
    fn list_next_nodes(&mut self, active_count: usize) -> Vec<NodeId> {
        let mut nodes = self.nodes.clone();
        nodes[..active_count].rotate_left(self.turn_count % active_count);
        self.turn_count += 1;
        nodes
    }

    fn demote_node(&mut self, node: NodeId) {
        self.nodes.sort_by_key(|other| *other == node);
    }
}

impl Client {
    /// Returns the last block that f+1 nodes serve in the outcome stream.
    pub async fn fetch_stream_height(&self) -> Result<Height, ClientError> {
        let query = NodeQuery::Stream(StreamQuery::Height);
        let height = self.fetch_reached_value(query, |answer| match answer {
            Answer::Ledger(LedgerAnswer::Height(height)) => Some(height),
            _ => None,
        });
        height.await
    }

    /// Returns the summary of block `height`, on which f+1 nodes agree.
    pub async fn fetch_block_summary(&self, height: Height) -> Result<BlockSummary, ClientError> {
        Ok(self.fetch_summaries(height, height).await?[0])
    }

    /// Returns the blocks from `start` to `last_height` in groups, each block once and in order, and waits for
    /// those that do not exist yet. After an error, start again at the last block's [`DecidedBlock::next_position`].
    /// Fails with [`ClientError::BlockRolledBack`] if the ledger no longer has a block that it has returned.
    pub fn stream_outcomes(
        &self,
        start: StreamPosition,
        last_height: Height,
    ) -> impl Stream<Item = Result<Vec<DecidedBlock>, ClientError>> {
        let sources = Arc::new(Mutex::new(ContentSources {
            nodes: (self.session()).inspect(|dispatcher, now| dispatcher.rank_query_nodes(now)),
            turn_count: 0,
        }));
        let fetch_page = move |(position, mut ledger_height): (StreamPosition, Height)| async move {
            if position.height() > last_height {
                return Ok::<_, ClientError>(None);
            }
            if ledger_height < position.height() {
                ledger_height = self.wait_for_block(position).await?;
            }
            let first_height = position.get_overlap_height();
            let summaries = self.fetch_summaries(first_height, ledger_height.min(last_height));
            let summaries = summaries.await?;
            let new_summaries = position.strip_overlap(&summaries)?;
            let last_summary = &summaries[summaries.len() - 1];
            let next_position = StreamPosition::after_block(last_summary, &self.cluster());
            let ranges = stream::iter(split_into_ranges(new_summaries)).map(Ok);
            Ok(Some((ranges, (next_position, ledger_height))))
        };
        stream::try_unfold((start, 0), fetch_page)
            .try_flatten()
            .map(move |summaries: Result<_, ClientError>| {
                let task = summaries.map(|it| self.spawn_download(it, sources.clone()));
                async move {
                    let result = task?.join_next().await.and_then(Result::ok);
                    result.unwrap_or(Err(ClientError::Closed))
                }
            })
            .buffered(CONCURRENT_RANGE_COUNT)
    }

    /// Returns the stream's height once it includes the block at `position`.
    async fn wait_for_block(&self, position: StreamPosition) -> Result<Height, ClientError> {
        loop {
            let ledger_height = self.fetch_stream_height().await?;
            if ledger_height >= position.height() {
                return Ok(ledger_height);
            }
            // The nodes lag, or a resumption has shortened the ledger. It may take days to regain the height.
            if ledger_height < position.get_overlap_height() && position.has_previous_block() {
                self.update_cluster().await?;
                position.check_era(&self.cluster())?;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the summaries of at least one of the blocks from `first_height` to `last_height`.
    async fn fetch_summaries(
        &self,
        first_height: Height,
        last_height: Height,
    ) -> Result<Vec<BlockSummary>, ClientError> {
        let block_count = (last_height - first_height + 1).min(MAX_SUMMARY_COUNT as Height) as u32;
        let query = NodeQuery::Stream(StreamQuery::Summaries(BlockRange {
            first_height,
            block_count,
        }));
        let extract = |answer| match answer {
            Answer::Ledger(LedgerAnswer::Summaries(summaries)) => Some(summaries),
            _ => None,
        };
        let deadline = Instant::now() + self.timeout();
        let summaries =
            self.fetch_agreed_answer(query, extract, PruningQuorum::Conclusive, deadline);
        let summaries = summaries.await?;
        let heights = summaries.iter().map(|summary| summary.height);
        if !heights.eq(first_height..first_height + Height::from(block_count)) {
            return Err(ClientError::InvalidAnswer(
                "the summaries are of other blocks",
            ));
        }
        Ok(summaries)
    }

    /// A download has its own task, so that it neither times out nor holds the window while the caller does
    /// not poll the stream. The set aborts it on drop.
    fn spawn_download(
        &self,
        summaries: Arc<[BlockSummary]>,
        sources: Arc<Mutex<ContentSources>>,
    ) -> JoinSet<Result<Vec<DecidedBlock>, ClientError>> {
        let max_bytes: u64 = summaries.iter().map(|it| it.max_content_bytes).sum();
        let permit = self.session().download_window.acquire(max_bytes as usize);
        let (client, mut task) = (self.clone(), JoinSet::new());
        let download = async move { client.fetch_blocks(summaries, permit.await, &sources).await };
        task.spawn_on(download, &self.session().runtime);
        task
    }

    async fn fetch_blocks(
        &self,
        summaries: Arc<[BlockSummary]>,
        permit: DownloadPermit,
        sources: &Mutex<ContentSources>,
    ) -> Result<Vec<DecidedBlock>, ClientError> {
        let lock_sources = || sources.lock().expect("no holder of the lock panics");
        let nodes = lock_sources().list_next_nodes(self.cluster().committee().weak_quorum());
        let first_node = nodes[0];
        let fetch = |node| self.download_blocks(node, summaries.clone());
        let (node, blocks) = self.fetch_from_any_node(nodes, &permit, fetch).await?;
        permit.record_delivery(
            (self.session()).inspect(|dispatcher, _| dispatcher.get_min_round_trip()),
        );
        if node != first_node {
            lock_sources().demote_node(first_node);
        }
        Ok(blocks)
    }

    async fn download_blocks(
        &self,
        node: NodeId,
        summaries: Arc<[BlockSummary]>,
    ) -> Result<Vec<DecidedBlock>, NodeFailure> {
        let range = BlockRange {
            first_height: summaries[0].height,
            block_count: summaries.len() as u32,
        };
        let max_bytes: u64 = summaries.iter().map(|it| it.max_content_bytes).sum();
        let mut content = Vec::new();
        for page_index in 0..max_bytes.div_ceil(CONTENT_PAGE_BYTES as u64) as u32 {
            let query = NodeQuery::Stream(StreamQuery::Content { range, page_index });
            let Answer::Ledger(LedgerAnswer::ContentPage(page)) =
                self.query_node(node, query).await?
            else {
                return Err(build_answer_failure());
            };
            content.extend_from_slice(&page);
            if page.len() != CONTENT_PAGE_BYTES {
                break;
            }
        }
        let cluster = self.cluster();
        let blocks =
            tokio::task::spawn_blocking(move || decode_blocks(&summaries, &content, &cluster));
        let blocks = blocks
            .await
            .map_err(|it| NodeFailure::Unreachable(it.to_string()))?;
        blocks.map_err(|error| NodeFailure::Misbehaving(error.to_string()))
    }
}

fn split_into_ranges(mut summaries: &[BlockSummary]) -> Vec<Arc<[BlockSummary]>> {
    let mut ranges = Vec::new();
    while !summaries.is_empty() {
        let (range, rest) = summaries.split_at(count_range_blocks(summaries));
        ranges.push(range.into());
        summaries = rest;
    }
    ranges
}

fn decode_blocks(
    summaries: &[BlockSummary],
    mut content: &[u8],
    cluster: &ClusterFile,
) -> Result<Vec<DecidedBlock>, ContentError> {
    let decode_block = |&summary| {
        let outcomes = decode_block_content(&summary, &mut content)?;
        Ok(DecidedBlock {
            summary,
            outcomes,
            next_position: StreamPosition::after_block(&summary, cluster),
        })
    };
    summaries.iter().map(decode_block).collect()
}
