//! Refuses the slips that no later command could undo, before the command is sent.

use anyhow::{Result, ensure};
use dimora_client::Client;
use dimora_types::{AdminAction, NodeId, OperatorSet, Role, SignedCommand};

/// `copies` are the command with all signatures that have been collected.
pub async fn check_command(copies: &[SignedCommand], client: &Client) -> Result<()> {
    match &copies[0].action {
        AdminAction::SetOperators(operators) => check_new_operators(copies, operators, client),
        AdminAction::SetNodeKey { node, .. } => check_remaining_quorum(*node, client).await,
        _ => Ok(()),
    }
}

/// Keys that nobody holds would end administration for good.
fn check_new_operators(
    copies: &[SignedCommand],
    operators: &OperatorSet,
    client: &Client,
) -> Result<()> {
    let cluster_id = *client.cluster().cluster_id();
    let signers = copies
        .iter()
        .flat_map(|copy| copy.find_signers(&cluster_id, operators));
    let count = signers.collect::<std::collections::BTreeSet<_>>().len();
    ensure!(
        count >= operators.threshold.into(),
        "{count} of the new operators have signed, and {} must run `dimora admin sign` to show \
         that they hold their keys",
        operators.threshold
    );
    Ok(())
}

/// The node stops when its key changes. If the key is mistyped, the others must order the correction.
async fn check_remaining_quorum(node: NodeId, client: &Client) -> Result<()> {
    let cluster = client.cluster();
    let others = cluster.committee().nodes().filter(|other| *other != node);
    let statuses = futures::future::join_all(others.map(|other| client.get_status(other))).await;
    let count = statuses
        .iter()
        .flatten()
        .filter(|it| it.role == Role::Voting)
        .count();
    let quorum = cluster.committee().quorum();
    ensure!(
        count >= quorum,
        "node {node} stops when its key changes, and only {count} other nodes vote, where the \
         ledger needs {quorum}; bring those back first"
    );
    Ok(())
}
