//! The bounds in the README of `dimora-consensus` on the tables that a peer can grow (T4).

use dimora_consensus::{Config, TableSizes};
use dimora_types::Committee;

use super::NodeSample;
use crate::violation::{CheckResult, require};

const REPLY_WINDOW: usize = 1024;
const RECENT_BLOCK_COUNT: usize = 192;
/// These are kept at either end of a gap.
const MIN_KEPT_PROPOSAL_COUNT: usize = 256;
const KEPT_DIGEST_COUNT: usize = 4096;
const MIN_UNEXECUTED_BLOCK_COUNT: usize = 64;
/// The lane windows that a node acks above the committed cut.
const ACKED_WINDOW_COUNT: usize = 4;

pub fn check_table_sizes(
    sample: &NodeSample<'_>,
    committee: &Committee,
    config: &Config,
) -> CheckResult {
    let TableSizes {
        reply_distance,
        committed_proposal_count,
        recent_block_count,
        unexecuted_block_count,
        view_change_count,
        recent_batch_count,
        certified_digest_count,
        lane_certificate_count,
        acked_link_count,
    } = sample.replica.measure_tables();
    let (window, lane_window) = (config.proposal_window as usize, config.lane_window as usize);
    let kept_count = MIN_KEPT_PROPOSAL_COUNT.max(2 * window);
    let unexecuted_limit = MIN_UNEXECUTED_BLOCK_COUNT.max(window / 2);
    // A node whose log is behind keeps the lanes of the blocks in between.
    let backlog_count = (sample.state.certified_heights.iter())
        .zip(&sample.state.logged_lane_heights)
        .map(|(certified, logged)| certified.saturating_sub(*logged) as usize)
        .fold(0, usize::max);
    let lane_limit = ACKED_WINDOW_COUNT * lane_window + backlog_count.min(2 * KEPT_DIGEST_COUNT);
    let tables = [
        (
            "heights of replies on one side of its last block",
            reply_distance as usize,
            REPLY_WINDOW,
        ),
        (
            "committed proposals",
            committed_proposal_count,
            2 * kept_count + 1,
        ),
        ("recent blocks", recent_block_count, RECENT_BLOCK_COUNT),
        (
            "unexecuted blocks",
            unexecuted_block_count,
            unexecuted_limit,
        ),
        ("view changes", view_change_count, committee.node_count()),
        (
            "recent batches of a lane",
            recent_batch_count,
            RECENT_BLOCK_COUNT * ACKED_WINDOW_COUNT * lane_window,
        ),
        (
            "certified digests of a lane",
            certified_digest_count,
            2 * KEPT_DIGEST_COUNT + 1,
        ),
        ("certificates of a lane", lane_certificate_count, lane_limit),
        ("acked links of a lane", acked_link_count, lane_limit),
    ];
    for (name, count, limit) in tables {
        require!(
            Memory,
            count <= limit,
            "node {} holds {count} {name}, and the limit is {limit}",
            sample.node
        );
    }
    Ok(())
}
