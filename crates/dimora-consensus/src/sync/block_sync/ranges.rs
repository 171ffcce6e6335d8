//! Decides which ranges of blocks to request.

use dimora_types::{Fetch, Height, NodeId};

use super::range_size::{BASE_RANGE_LENGTH, MAX_RANGE_COUNT};
use super::sources::{BlockSources, OutstandingRange};
use crate::local_state::LocalState;
use crate::outbox::Outbox;
use crate::sync::flow_control::{FlowControls, send_fetch};

/// Returns true if the next blocks' certificates may need a revoked key. The end of a range would then
/// be discarded, so the node first fetches the proposals, and then only ranges that those prove.
pub fn is_before_revocation(local: LocalState) -> bool {
    local.delivery().height() < local.env.committee.last_revoked_height()
}

/// Requests further ranges up to `target_height`, until `MAX_RANGE_COUNT` are outstanding.
pub fn request_ranges(
    local: LocalState,
    target_height: Height,
    range_length: Height,
    sources: &mut BlockSources,
    flow_controls: &mut FlowControls,
    outbox: &mut Outbox,
) {
    let delivery = local.delivery();
    while sources.count_ranges() < MAX_RANGE_COUNT {
        let requested_height = sources.get_requested_height().unwrap_or(delivery.height());
        let mut last_height = target_height.min(requested_height + range_length);
        if is_before_revocation(local) {
            let mut heights = requested_height + 1..=last_height;
            let first_missing = heights.find(|height| delivery.is_missing(*height));
            last_height = first_missing.map_or(last_height, |height| height - 1);
        }
        // A node that lags only in execution has the data already.
        if last_height <= requested_height || delivery.has_data(last_height, local.lanes) {
            return;
        }
        let Some(source) = sources.select_range_source(local, last_height) else {
            return;
        };
        send_range_fetch(
            local,
            source,
            requested_height + 1,
            last_height,
            flow_controls,
            outbox,
        );
        sources.add_range(OutstandingRange {
            last_height,
            source,
        });
    }
}

/// Requests the next blocks again, after `timeout_count` earlier timeouts. The first answer may only be slow,
/// so more than one range would fill the link with copies, which would make the next range time out too.
/// Returns the last requested height, or `None` if no peer is idle.
pub fn retry_oldest_range(
    local: LocalState,
    range_length: Height,
    timeout_count: u64,
    sources: &mut BlockSources,
    flow_controls: &mut FlowControls,
    outbox: &mut Outbox,
) -> Option<Height> {
    let first_height = local.delivery().height() + 1;
    // A block without a certificate needs its child.
    let growth_count = timeout_count * u64::from(local.delivery().is_missing(first_height));
    let length = range_length << (2 * growth_count).min(BASE_RANGE_LENGTH.ilog2().into());
    let oldest_range_end = sources.get_oldest_range().map_or(0, |it| it.last_height);
    let last_height = oldest_range_end.max(first_height + length.min(BASE_RANGE_LENGTH) - 1);
    let peer = sources.select_idle_source(local, first_height, flow_controls)?;
    sources.record_retry(peer, flow_controls);
    send_range_fetch(
        local,
        peer,
        first_height,
        last_height,
        flow_controls,
        outbox,
    );
    Some(last_height)
}

fn send_range_fetch(
    local: LocalState,
    peer: NodeId,
    first_height: Height,
    last_height: Height,
    flow_controls: &mut FlowControls,
    outbox: &mut Outbox,
) {
    let fetch = Fetch::Blocks {
        id: flow_controls[peer].open_block_fetch(local.env.uptime()),
        first_height,
        count: (last_height - first_height + 1) as u16,
        filter: local
            .delivery()
            .build_batch_filter(last_height, local.lanes),
    };
    send_fetch(peer, fetch, outbox);
}
