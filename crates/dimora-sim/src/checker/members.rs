//! The cluster file of a member that has fetched every update of the nodes' keys.
//!
//! Nodes sign the receipts of updates in `dimora-node`, which is not simulated, so they are signed here.

use dimora_ledger::testing::derive_test_key;
use dimora_types::{
    ClusterFile, ClusterUpdate, Height, NodeId, ReplySignature, SignedCommand, Submitter,
    UpdateReceipt,
};

/// Returns `cluster` with an update for `executed`, which block `height` holds.
///
/// The file lists no change of the operators, so those of genesis sign the command again.
pub fn append_update(
    cluster: &ClusterFile,
    executed: &SignedCommand,
    height: Height,
) -> ClusterFile {
    let era_id = cluster.era_id();
    let mut command = SignedCommand::new(executed.sequence, executed.action.clone());
    for operator in 0..cluster.spec().operators.threshold {
        command.add_signature(era_id, &derive_test_key(Submitter::Operator(operator)));
    }
    let mut receipt = UpdateReceipt {
        previous: cluster.chain().last_digest(),
        height,
        replies: Vec::new(),
    };
    let message = receipt.compute_signing_digest(era_id, &command);
    let committee = cluster.committee();
    let sign_reply = |node: NodeId| {
        let key = derive_test_key(Submitter::Node(node));
        (committee.get_key(node) == Some(&key.public_key())).then(|| ReplySignature {
            node,
            signature: key.sign(&message),
        })
    };
    receipt.replies = committee.nodes().filter_map(sign_reply).collect();
    let receipt = Some(receipt);
    (cluster.extend(&[ClusterUpdate { command, receipt }]))
        .expect("the ledger has executed the command, and f+1 nodes have their first key")
}
