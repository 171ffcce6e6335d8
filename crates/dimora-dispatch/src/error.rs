//! Why a submission ends without a receipt, and why one node fails.

use std::fmt;
use std::time::Duration;

use dimora_types::{NodeId, Refusal};

/// None of these says that the request has not executed, except [`Self::TooManyPending`].
#[derive(Clone, Debug)]
pub enum DispatchError {
    Timeout {
        timeout: Duration,
        failures: NodeFailures,
    },
    /// f+1 nodes are down, not ready or without a quorum.
    NoQuorum { failures: NodeFailures },
    /// f+2 nodes have refused the bank as overloaded, and none had room for the request.
    Overloaded { retry_after: Duration },
    /// f+1 nodes belong to another cluster, have other keys or speak another wire version.
    Incompatible { failures: NodeFailures },
    /// f+1 nodes gave a cause that a retry does not remove. This is the most common one.
    Refused(Refusal),
    /// The request was not sent, because `limit` requests are unanswered.
    TooManyPending { limit: usize },
    /// The dispatcher has shut down.
    Closed,
}

/// Why one node did not serve the client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeFailure {
    #[error("{0}")]
    Unreachable(String),
    #[error("{}", sanitize_text(&.0.to_string()))]
    Refused(Refusal),
    #[error("{0}")]
    Incompatible(String),
    /// The node sent something that no correct node sends.
    #[error("it sent invalid data: {0}")]
    Misbehaving(String),
}

/// The last failure of each node that has one. Its text groups the nodes by cause.
#[derive(Clone, Debug, Default)]
pub struct NodeFailures(pub Vec<(NodeId, NodeFailure)>);

impl NodeFailures {
    /// Returns the error for a cluster in which at least `weak_quorum` nodes have failed.
    pub fn into_outage_error(self, weak_quorum: usize) -> DispatchError {
        let failures = self.0.iter().map(|(_, failure)| failure);
        if failures
            .filter(|it| matches!(it, NodeFailure::Incompatible(_)))
            .count()
            >= weak_quorum
        {
            DispatchError::Incompatible { failures: self }
        } else {
            DispatchError::NoQuorum { failures: self }
        }
    }

    /// Returns true if most of the failures are refusals for overload.
    pub fn is_overload(&self) -> bool {
        let overloaded = NodeFailure::Refused(Refusal::Overloaded);
        2 * self
            .0
            .iter()
            .filter(|(_, failure)| *failure == overloaded)
            .count()
            > self.0.len()
    }
}

impl fmt::Display for NodeFailures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, (_, failure)) in self.0.iter().enumerate() {
            if self.0[..index]
                .iter()
                .all(|(_, earlier)| earlier != failure)
            {
                let group = self.0.iter().filter(|(_, other)| other == failure);
                let nodes: Vec<_> = group.map(|(node, _)| node.to_string()).collect();
                let noun = if nodes.len() == 1 { "node" } else { "nodes" };
                write!(formatter, "; {noun} {}: {failure}", nodes.join(", "))?;
            }
        }
        Ok(())
    }
}

/// Returns the most common of `refusals`. Its text is safe to print.
pub fn find_most_common(refusals: &[Refusal]) -> Option<Refusal> {
    let count = |refusal: &&Refusal| refusals.iter().filter(|other| other == refusal).count();
    Some(match refusals.iter().max_by_key(count)? {
        Refusal::Malformed(cause) => Refusal::Malformed(sanitize_text(cause)),
        refusal => refusal.clone(),
    })
}

/// Makes text from a node safe to log and to print on a terminal.
pub fn sanitize_text(text: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 200;
    text.chars()
        .filter(|character| !character.is_control())
        .take(MAX_CHARACTER_COUNT)
        .collect()
}
