//! Refuses the slips that no later command could undo, before the command is sent.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use dimora_client::{Client, Verified};
use dimora_types::{
    AdminAction, Directory, Height, KEY_LEASE_DURATION, NodeId, OperatorSet, PublicKey,
    SignedCommand,
};

use crate::output::print_diagnostic;
use crate::status::{count_connected_voters, fetch_status};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// `copies` are the command with all signatures that have been collected.
pub async fn check_command(
    copies: &[SignedCommand],
    next_sequence: &Verified<u64>,
    client: &Client,
) -> Result<()> {
    match &copies[0].action {
        AdminAction::SetOperators(operators) => check_new_operators(copies, operators, client),
        AdminAction::SetNodeKey { node, .. } => {
            let (sequence, expected) = (copies[0].sequence, next_sequence.value);
            // An earlier command could still execute first, and stop another node.
            ensure!(
                sequence == expected,
                "it has number {sequence}, and a node's key changes only under the next number, \
                 {expected}"
            );
            let height = next_sequence.receipt.certificate.header.height;
            check_remaining_quorum(*node, height, client).await
        }
        AdminAction::RevokeNodeKey { node, revocation } => {
            // The ledger rejects a `last_height` before the replacement or after its own height.
            let height = revocation.last_height.min(next_sequence.height());
            check_informed_nodes(*node, height, client).await
        }
        _ => check_head_offices(copies, client),
    }
}

/// The payments to a branch's BIC would leave its head office for good. The ledger rejects a BIC
/// that is registered, whoever has signed.
fn check_head_offices(copies: &[SignedCommand], client: &Client) -> Result<()> {
    let cluster = client.cluster();
    let (directory, action) = (cluster.directory(), &copies[0].action);
    let cosigners = directory.find_cosigners(action);
    let signers = collect_signers(copies, &cosigners, client);
    if signers.len() >= cosigners.threshold.into() {
        return Ok(());
    }
    let action = action.renumber_new_banks(directory.next_bank_id());
    let missing_keys = cosigners.keys.iter().filter(|key| !signers.contains(key));
    let missing_keys: Vec<_> = missing_keys.map(PublicKey::to_string).collect();
    ensure!(
        Directory::clone(directory).apply_action(&action).is_err(),
        "the new bank's BIC is a branch of a registered bank, which gets its payments now: that \
         bank must run `dimora admin sign` with its key, {}",
        missing_keys.join(", ")
    );
    Ok(())
}

fn collect_signers(
    copies: &[SignedCommand],
    candidates: &OperatorSet,
    client: &Client,
) -> BTreeSet<PublicKey> {
    let era_id = *client.cluster().era_id();
    (copies.iter())
        .flat_map(|copy| copy.find_signers(&era_id, candidates))
        .collect()
}

/// Keys that nobody holds would end administration for good.
fn check_new_operators(
    copies: &[SignedCommand],
    operators: &OperatorSet,
    client: &Client,
) -> Result<()> {
    let count = collect_signers(copies, operators, client).len();
    ensure!(
        count >= operators.threshold.into(),
        "{count} of the new operators have signed, and {} must run `dimora admin sign` to show \
         that they hold their keys",
        operators.threshold
    );
    Ok(())
}

/// The node stops when its key changes. If the key is mistyped, the others must order the correction.
///
/// Block `height` follows every earlier command, so a node that has executed it was stopped by none.
async fn check_remaining_quorum(node: NodeId, height: Height, client: &Client) -> Result<()> {
    let started_at = Instant::now();
    loop {
        let status = fetch_status(client).await;
        let others = status.nodes.iter().filter(|other| other.node != node);
        // A repaired node acks the lane of an absent owner only once that returns, which may need this command.
        let is_lane_in_use = |lane: &NodeId| {
            *lane != node && (status.nodes.get(lane.index())).is_some_and(|it| it.is_voting)
        };
        let count = count_connected_voters(others.filter(|other| {
            !other.recovering_lanes.iter().any(is_lane_in_use) && other.block_height >= Some(height)
        }));
        let quorum = status.quorum;
        if count >= quorum {
            return Ok(());
        }
        ensure!(
            started_at.elapsed() < client.timeout(),
            "node {node} stops when its key changes, and only {count} other nodes vote, where the \
             ledger needs {quorum}; bring those back first"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// From the revocation on, the thief of the old key counts as no fault. That holds only if every quorum under
/// the old keys has a correct node that knows the replacement, which executed by block `height`.
async fn check_informed_nodes(node: NodeId, height: Height, client: &Client) -> Result<()> {
    let started_at = Instant::now();
    loop {
        let status = fetch_status(client).await;
        let others = status.nodes.iter().filter(|other| other.node != node);
        let uninformed = others.filter(|other| other.block_height < Some(height));
        let uninformed: Vec<_> = uninformed.map(|other| other.node.to_string()).collect();
        if uninformed.is_empty() {
            return Ok(());
        }
        let (count, quorum) = (status.nodes.len() - 1 - uninformed.len(), status.quorum);
        let uninformed = uninformed.join(", ");
        if count >= quorum {
            print_diagnostic(format_args!(
                "waiting {KEY_LEASE_DURATION:?}, until the nodes that do not report block {height} \
                 no longer rely on the old key: {uninformed}"
            ));
            tokio::time::sleep(KEY_LEASE_DURATION).await;
            return Ok(());
        }
        ensure!(
            started_at.elapsed() < client.timeout(),
            "only {count} other nodes report block {height}, and {quorum} must know that node {node} \
             has a new key, or a thief of the old one could deceive the rest: {uninformed}; bring \
             those back, or have their owners stop them and run `dimora cluster update`, and pass \
             --allow-absent-nodes"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
