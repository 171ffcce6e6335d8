//! Refuses a change of a node's key that would stop the ledger, whichever program sends it.
//!
//! The ledger cannot check that, since a block shows no votes. A hostile node that orders the command
//! all the same gains nothing: it could also vote until the command has executed, and then stop.

use dimora_types::{AdminAction, NodeId, Operation, Refusal, Role, SignedRequest, Submitter};

use crate::context::Context;

pub(super) fn check_key_change(context: &Context, request: &SignedRequest) -> Result<(), Refusal> {
    if !matches!(request.submitter(), Submitter::Operator(_)) {
        return Ok(());
    }
    let Operation::Admin(command) = request.decode_operation() else {
        return Ok(());
    };
    let AdminAction::SetNodeKey { node, .. } = command.action else {
        return Ok(());
    };
    let next = context.command_inbox.get_next_command();
    // The ledger only returns the result of an earlier number.
    if command.sequence < next.sequence {
        return Ok(());
    }
    // An earlier command could still execute first, and stop another node.
    if command.sequence > next.sequence {
        return Err(Refusal::NotReady);
    }
    let status = context.build_operator_status();
    let is_voter =
        |other: &NodeId| *other != node && status.nodes[other.index()].role == Some(Role::Voting);
    let mut voters: Vec<_> = context.cluster.committee().nodes().collect();
    voters.retain(is_voter);
    let quorum = status.quorum as usize;
    // A node that the previous command has stopped still looks responsive, but never reports that block.
    voters.retain(|other| status.nodes[other.index()].block_height >= next.height);
    // A quorum must also hear a quorum without `node`. This node hears all of `voters`.
    let hears_quorum = |peer: &&NodeId| {
        let is_heard =
            |other: &&NodeId| other == peer || context.metrics.service.is_heard_by(**other, **peer);
        **peer == context.node || voters.iter().filter(is_heard).count() >= quorum
    };
    let count = voters.iter().filter(hears_quorum).count();
    if count >= quorum {
        return Ok(());
    }
    tracing::warn!(
        %node,
        count,
        quorum,
        "refusing set-node-key, since too few other nodes vote and hear each other"
    );
    // The shortage may pass, so the refusal is not final.
    Err(Refusal::NoQuorum {
        voting_node_count: count as u32,
        quorum: status.quorum,
    })
}
