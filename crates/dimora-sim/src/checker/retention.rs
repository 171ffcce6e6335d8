//! What the correct nodes keep in memory: enough to commit every lock, and no more than their limits.

use dimora_consensus::{Config, Inspection, MAX_ALLOWANCE_MULTIPLE, Replica};
use dimora_types::{Committee, Height, MAX_BATCH_BYTES, NodeId};

use crate::violation::{CheckResult, require};

/// The windows of proposals that an instance may hold: f+1 views of one, and as many as candidates
/// and committed ones.
const MAX_WINDOW_COUNT: usize = 10;

/// The most blocks on their way to the log. Their proposals stay, also as candidates.
const UNEXECUTED_BLOCK_COUNT: usize = 64;

/// A running correct node at one tick.
pub struct NodeSample<'a> {
    pub node: NodeId,
    pub replica: &'a Replica,
    pub state: Inspection,
    pub is_complaining: bool,
}

/// Requires that f+1 of `nodes`, which are all the correct ones, hold each height up to the highest lock.
pub fn check_retention(nodes: &[NodeSample<'_>], committee: &Committee) -> CheckResult {
    let locks = nodes.iter().filter_map(|sample| sample.state.lock.as_ref());
    let Some(lock) = locks.max_by_key(|lock| (lock.view, lock.height())) else {
        return Ok(());
    };
    let mut tip = lock.tip();
    loop {
        let (logged, unlogged): (Vec<_>, Vec<_>) =
            (nodes.iter()).partition(|sample| sample.state.logged_height >= tip.height);
        if logged.len() >= committee.weak_quorum() {
            return Ok(());
        }
        let find_proposal = |sample: &&NodeSample<'_>| {
            (sample.replica.find_master_proposal(tip)).map(|proposal| proposal.parent)
        };
        let parents: Vec<_> = unlogged.iter().filter_map(find_proposal).collect();
        let holder_count = logged.len() + parents.len();
        require!(
            Retention,
            holder_count >= committee.weak_quorum(),
            "{holder_count} correct nodes hold height {} below the lock at {}",
            tip.height,
            lock.height()
        );
        tip = parents[0];
    }
}

/// Requires that no lock is more than a window, and one height per view, above `committed_height`.
pub fn check_depth(
    sample: &NodeSample<'_>,
    committed_height: Height,
    config: &Config,
) -> CheckResult {
    let Some(lock) = &sample.state.lock else {
        return Ok(());
    };
    require!(
        Depth,
        lock.height() <= committed_height + config.proposal_window + lock.view.master.0,
        "node {} has a lock at height {}, and the highest commit is {committed_height}",
        sample.node,
        lock.height()
    );
    Ok(())
}

/// A lane holds two budgets of certified batches, its allowance for the master's lag and two budgets of
/// uncertified ones, beside one batch in transit. An instance holds a few windows of proposals.
pub fn check_memory(sample: &NodeSample<'_>, config: &Config) -> CheckResult {
    let limit_count =
        MAX_WINDOW_COUNT * config.proposal_window as usize + 2 * UNEXECUTED_BLOCK_COUNT;
    for (instance, count) in sample.state.proposal_counts.iter().enumerate() {
        require!(
            Memory,
            *count <= limit_count,
            "node {} holds {count} proposals of instance {instance}, and the limit is {limit_count}",
            sample.node
        );
    }
    let limit_bytes = (4 + MAX_ALLOWANCE_MULTIPLE) * config.lane_budget_bytes
        + MAX_BATCH_BYTES.min(config.lane_budget_bytes);
    for (lane, size_bytes) in sample.state.pending_lane_bytes.iter().enumerate() {
        require!(
            Memory,
            *size_bytes <= limit_bytes,
            "node {} holds {size_bytes} bytes of lane {lane}, and the limit is {limit_bytes}",
            sample.node
        );
    }
    Ok(())
}
