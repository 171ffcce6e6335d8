//! Finds a proof for blocks that have no certificate, or none without a revoked key (T2).
//!
//! The node looks ahead for a block with a certificate. Meanwhile it walks the proposals back from the
//! lowest one that it knows to be committed, until it reaches its last block. Neither fetches a batch.
//!
//! After a restart of all nodes none holds a commit certificate, and the next one may need this node's vote.
//! So the search also goes down from the peers' last blocks, whose certificates hold no former key.

use std::time::Duration;

use dimora_types::{BatchFilter, Fetch, FetchId, Height, NodeId};

use super::sources::{BlockSources, RANGE_TIMEOUT};
use crate::local_state::LocalState;
use crate::outbox::Outbox;
use crate::sync::flow_control::{FlowControls, send_fetch};
use crate::sync::server::MAX_PROPOSAL_FETCH_COUNT;

/// How far above the last block the node looks for a certificate.
const SEARCH_DISTANCE: Height = 1024;

/// The heights that one step of that search covers.
const STEP_LENGTH: Height = 32;

pub const MAX_ATTESTED_DISTANCE: Height = SEARCH_DISTANCE + STEP_LENGTH;

/// The outstanding fetch of a walk.
#[derive(Clone, Copy, Debug)]
struct WalkStep {
    source: NodeId,
    first_height: Height,
    /// The highest missing proposal when the step's timeout began, and the uptime then.
    missing_height: Height,
    waiting_since: Duration,
}

/// The fetch of the proposals above the last block.
#[derive(Clone, Copy, Debug)]
struct Lookahead {
    source: NodeId,
    block_height: Height,
}

#[derive(Debug, Default)]
pub struct ProposalSearch {
    walk: Option<WalkStep>,
    lookahead: Option<Lookahead>,
}

impl ProposalSearch {
    pub fn get_lookahead_source(&self) -> Option<NodeId> {
        self.lookahead.map(|lookahead| lookahead.source)
    }

    pub fn expire_lookahead(&mut self, block_height: Height, needs_proposals: bool) {
        self.lookahead
            .take_if(|it| !needs_proposals || it.block_height < block_height);
    }

    /// Fetches the proposals above the last block, once. Their highest valid certificate proves the rest.
    pub fn fetch_next_proposals(
        &mut self,
        local: LocalState,
        sources: &BlockSources,
        flow_controls: &mut FlowControls,
        outbox: &mut Outbox,
    ) {
        let block_height = local.delivery().height();
        if self.lookahead.is_none()
            && let Some(source) = sources.select_idle_source(local, block_height + 1, flow_controls)
        {
            let id = flow_controls[source].open_block_fetch(local.env.uptime());
            let fetch = build_fetch(local, id, block_height + 1, MAX_PROPOSAL_FETCH_COUNT.into());
            send_fetch(source, fetch, outbox);
            self.lookahead = Some(Lookahead {
                source,
                block_height,
            });
        }
    }

    /// Waits for the current step of the walk. After it, takes the next one if `is_stalled`.
    pub fn walk_proposals(
        &mut self,
        local: LocalState,
        is_stalled: bool,
        sources: &mut BlockSources,
        flow_controls: &mut FlowControls,
        outbox: &mut Outbox,
    ) {
        let uptime = local.env.uptime();
        let previous_step = self.walk.take();
        let Some(missing) = local.delivery().find_missing_ancestor() else {
            if previous_step.is_some() {
                // The answers to the ranges were discarded, since nothing vouched for them yet.
                sources.remove_ranges(Height::MAX);
            }
            return;
        };
        if let Some(mut step) = previous_step.filter(|step| missing.height >= step.first_height) {
            // A source must supply `STEP_LENGTH` proposals per timeout.
            if missing.height + STEP_LENGTH <= step.missing_height {
                step.missing_height = missing.height;
                step.waiting_since = uptime;
            }
            sources.charge_wait(step.source, local.env.config.tick_interval);
            if uptime < step.waiting_since + RANGE_TIMEOUT {
                self.walk = Some(step);
                return;
            }
            sources.charge_timeout(step.source);
        }
        let count =
            (missing.height - local.delivery().height()).min(MAX_PROPOSAL_FETCH_COUNT.into());
        let first_height = missing.height - count + 1;
        if is_stalled
            && let Some(source) = sources.select_idle_source(local, missing.height, flow_controls)
        {
            let id = flow_controls[source].open_block_fetch(uptime);
            send_fetch(source, build_fetch(local, id, first_height, count), outbox);
            self.walk = Some(WalkStep {
                source,
                first_height,
                missing_height: missing.height,
                waiting_since: uptime,
            });
        }
    }
}

/// Looks for a block with a certificate, at other heights for each `timeout_count`: upward from the
/// last block, and downward from `max_attested_height` if that is beyond the upward search.
pub fn search_certificate(
    local: LocalState,
    timeout_count: u64,
    max_attested_height: Height,
    sources: &BlockSources,
    flow_controls: &FlowControls,
    outbox: &mut Outbox,
) {
    let mut search_from = |first_height| {
        if let Some(peer) = sources.select_idle_source(local, first_height, flow_controls) {
            let fetch = build_fetch(local, FetchId::default(), first_height, STEP_LENGTH);
            send_fetch(peer, fetch, outbox);
        }
    };
    let delivery = local.delivery();
    let first_height = delivery.height() + 1 + timeout_count * STEP_LENGTH % SEARCH_DISTANCE;
    let missing = delivery.find_missing_ancestor();
    if timeout_count > 0 && missing.is_none_or(|tip| tip.height >= first_height + SEARCH_DISTANCE) {
        search_from(first_height);
    }
    let far_heights = delivery.height() + MAX_ATTESTED_DISTANCE..max_attested_height;
    if delivery.committed_height() == delivery.height() && !far_heights.is_empty() {
        // The far heights open after one timeout per node.
        let step_count = timeout_count + 1 - local.env.committee.node_count() as u64;
        let depth = step_count * STEP_LENGTH % (far_heights.end - far_heights.start);
        search_from(far_heights.end + 1 - STEP_LENGTH - depth);
    }
}

/// Returns a fetch of blocks that selects none of their batches.
fn build_fetch(local: LocalState, id: FetchId, first_height: Height, count: Height) -> Fetch {
    Fetch::Blocks {
        id,
        first_height,
        count: count as u16,
        filter: BatchFilter(vec![0..0; local.lanes.len()]),
    }
}
