//! Why a founding does not start a ledger.

use std::time::Duration;

use dimora_types::{InvalidFounding, NodeId};

#[derive(Clone, Debug, thiserror::Error)]
pub enum FoundingError {
    #[error(transparent)]
    Invalid(#[from] InvalidFounding),
    #[error(
        "the ledger exists, since the cluster file has the update of command {sequence}; nodes \
         without data join it once f+1 nodes run on their own data"
    )]
    FileHasUpdate { sequence: u64 },
    #[error(
        "a node knows of a ledger, and a founding would start a second one in which all opening \
         balances can be spent again; start the nodes on their own data{node_states}"
    )]
    LedgerExists { node_states: String },
    #[error(
        "the founding does not list the current nonce of node {}, since a nonce changes at each \
         start; create and sign a new founding",
        nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
    )]
    Outdated { nodes: Vec<NodeId> },
    #[error(
        "the ledger does not run after {}; {quorum} nodes must answer, and reach each other{node_states}",
        humantime::format_duration(*timeout)
    )]
    Timeout {
        timeout: Duration,
        quorum: usize,
        node_states: String,
    },
}
