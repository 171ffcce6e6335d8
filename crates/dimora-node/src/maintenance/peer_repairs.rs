//! Asks the peers in turn for what a repair or a rebuild needs, and remembers which of them deliver.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::{DamagedPages, Maintenance, PageRepair, RepairError, StorageError};
use dimora_types::{Height, NodeId};
use rand::seq::SliceRandom as _;
use tokio_util::sync::CancellationToken;

use super::pacing::IDLE_INTERVAL;
use super::page_exchange::PeerPages;
use super::peer_source::{PeerPlan, PeerSource, SlowPeerPolicy};
use super::peer_speeds::PeerSpeeds;
use super::rebuild_backoff::RebuildBackoff;
use crate::context::Context;
use crate::peers::{OutboundLinks, compute_silence_timeout};

/// How long the rebuild fetches pruned blocks before the other tasks run.
const PRUNED_BLOCKS_TIME_SLICE: Duration = Duration::from_secs(2);

/// A repair's timeouts double up to this factor while every peer is too slow for them.
const MAX_TIMEOUT_FACTOR: u32 = 64;

/// The limit on the time to one response with pages.
const PAGES_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct PeerRepairs {
    context: Arc<Context>,
    outbound: Arc<OutboundLinks>,
    stop_signal: CancellationToken,
    plan: PeerPlan,
    /// The size of the rebuild's last request for pruned blocks.
    pruned_block_count: u16,
    rebuild_backoff: RebuildBackoff,
}

impl PeerRepairs {
    pub fn new(
        context: Arc<Context>,
        outbound: Arc<OutboundLinks>,
        stop_signal: CancellationToken,
    ) -> Self {
        let mut peers: Vec<_> = context.cluster.committee().nodes().collect();
        peers.rotate_left(context.node.index());
        peers.remove(0);
        Self {
            context,
            outbound,
            stop_signal,
            plan: PeerPlan {
                peers,
                timeout_factor: 1,
                speeds: PeerSpeeds::default(),
            },
            pruned_block_count: 1,
            rebuild_backoff: RebuildBackoff::default(),
        }
    }

    pub fn reset_timeouts(&mut self) {
        self.plan.timeout_factor = 1;
    }

    /// Starts with each peer once, since any may supply a wrong page. Returns true on success.
    pub fn repair_pages(
        &mut self,
        maintenance: &mut Maintenance,
        pages: &DamagedPages,
    ) -> Result<bool, StorageError> {
        let inbox = &self.context.repair_inbox;
        let add_timeout = |peer: &NodeId| {
            (
                *peer,
                compute_silence_timeout(PAGES_TIMEOUT, inbox.get_round_trip(*peer)),
            )
        };
        let mut source = PeerPages {
            inbox: &inbox.pages,
            send: &|envelope| self.outbound.send(envelope),
            stop_signal: &self.stop_signal,
            peers: self.plan.peers.iter().map(add_timeout).collect(),
        };
        let mut result = PageRepair::Unavailable;
        for _ in 0..self.plan.peers.len() {
            result = maintenance.repair_pages(pages, &mut source)?;
            if result != PageRepair::Refuted || source.peers.is_empty() {
                break;
            }
            source.peers.rotate_left(1);
        }
        let is_repaired = result == PageRepair::Complete;
        if is_repaired {
            tracing::info!("a damaged or missing page file is repaired");
        } else {
            tracing::warn!("a page file is damaged or missing, and no peer could supply it yet");
            // With several hostile peers, no rotation may have them all behind the correct ones.
            source.peers.shuffle(&mut rand::rng());
        }
        // The next repair asks the silent peers last.
        let find_rank = |peer: &NodeId| source.peers.iter().position(|it| it.0 == *peer);
        (self.plan.peers).sort_by_key(|peer| find_rank(peer).unwrap_or(usize::MAX));
        Ok(is_repaired)
    }

    /// It takes at most half of the time, so that slow peers cannot keep the retention from its work.
    pub fn execute_pruned_blocks(
        &mut self,
        maintenance: &mut Maintenance,
    ) -> Result<Duration, StorageError> {
        let heights = maintenance.list_pruned_blocks()?;
        if heights.is_empty() {
            self.rebuild_backoff = RebuildBackoff::default();
            return Ok(IDLE_INTERVAL);
        }
        if heights.start == 1 && self.rebuild_backoff.failed_height != Some(1) {
            // The peer in front may have forged the blocks of an earlier attempt.
            self.plan.peers.shuffle(&mut rand::rng());
        }
        let committee = &self.context.current_nodes.borrow().committee().clone();
        let send = |envelope: &_| self.outbound.send(envelope);
        let mut plan = self.plan.clone();
        plan.timeout_factor = (plan.timeout_factor).max(self.rebuild_backoff.get_timeout_factor());
        let mut source = PeerSource::new(
            &self.context.repair_inbox,
            &send,
            &self.stop_signal,
            plan,
            heights.end,
        );
        // A node that catches up needs the peers' queues for that.
        if self.context.check_availability().is_ok() {
            source.enable_pipelining(self.pruned_block_count);
        }
        let (start, mut result) = (Instant::now(), Ok(()));
        for height in heights {
            let is_slice_over =
                start.elapsed() >= PRUNED_BLOCKS_TIME_SLICE && !source.has_requested(height);
            if result.is_err() || is_slice_over {
                break;
            }
            result = maintenance.execute_pruned_block(committee, &mut source);
            if result.is_ok() {
                self.rebuild_backoff.failed_height = None;
            }
        }
        (self.plan.peers, self.pruned_block_count) = (source.plan().peers.clone(), 1);
        match result {
            Ok(()) => {
                self.pruned_block_count = source.get_request_block_count();
                Ok(start.elapsed())
            }
            Err(RepairError::Storage(error)) => Err(error),
            Err(
                error @ (RepairError::Unavailable(height)
                | RepairError::Oversized(height)
                | RepairError::Chain { height, .. }),
            ) => {
                tracing::warn!(%error, "the rebuild waits for a block that this node has pruned");
                (self.rebuild_backoff).record_failure(height, &mut self.plan.peers);
                Ok(start.elapsed() + IDLE_INTERVAL)
            }
        }
    }

    /// Starts with each peer once, since any may supply a wrong block. Returns true on success.
    pub fn repair_blocks(
        &mut self,
        maintenance: &mut Maintenance,
        heights: Range<Height>,
    ) -> Result<bool, StorageError> {
        let committee = &self.context.current_nodes.borrow().committee().clone();
        let send = |envelope: &_| self.outbound.send(envelope);
        self.plan.speeds.expire_rates(Instant::now());
        let (mut has_timed_out, mut failure_count) = (false, 0);
        while failure_count < self.plan.peers.len() {
            let peer = self.plan.peers[0];
            let mut source = PeerSource::new(
                &self.context.repair_inbox,
                &send,
                &self.stop_signal,
                self.plan.clone(),
                heights.end,
            );
            if self.context.check_availability().is_ok() {
                source.enable_pipelining(1);
            }
            // After a forgery, blocks from several peers would hide whose it is.
            source.set_slow_peer_policy(match failure_count {
                0 => SlowPeerPolicy::Switch,
                _ => SlowPeerPolicy::Abandon,
            });
            let result = maintenance.repair_blocks(heights.clone(), committee, &mut source);
            self.plan.speeds = source.plan().speeds.clone();
            has_timed_out |= source.has_timed_out();
            match result {
                Ok(()) => {
                    // A peer that is down or has pruned the blocks would delay the next repair again.
                    self.plan.peers.clone_from(&source.plan().peers);
                    self.context.metrics.repaired_segments.inc();
                    return Ok(true);
                }
                Err(RepairError::Storage(error)) if error.is_damage() => break,
                Err(RepairError::Storage(error)) => return Err(error),
                Err(_) if self.stop_signal.is_cancelled() => return Ok(false),
                Err(_) if source.is_abandoned() => {
                    self.plan.peers.clone_from(&source.plan().peers);
                    continue;
                }
                Err(RepairError::Unavailable(_)) => break,
                Err(error) => tracing::debug!(?heights, %peer, %error, "a repair failed"),
            }
            if let Some(supplier) = source.find_sole_supplier() {
                self.plan.speeds.record_failure(supplier, Instant::now());
            }
            self.plan.peers.rotate_left(1);
            failure_count += 1;
        }
        if has_timed_out {
            self.plan.timeout_factor = MAX_TIMEOUT_FACTOR.min(2 * self.plan.timeout_factor);
        }
        // With several hostile peers, no rotation may have them all behind the correct ones.
        self.plan.peers.shuffle(&mut rand::rng());
        Ok(false)
    }
}
