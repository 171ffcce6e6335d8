//! The three ways in which a view of the master ends, which reports count apart.

use serde::{Deserialize, Serialize};

use crate::complaint::Rule;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViewEndKind {
    /// The other nodes removed the primary.
    Replacement,
    /// The primary's owner asked for it, or stopped the node.
    Handover,
    /// The primary could not go on after a restart, an outage or an upgrade.
    Resignation,
}

impl ViewEndKind {
    pub const ALL: [Self; 3] = [Self::Replacement, Self::Handover, Self::Resignation];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Replacement => "replacement",
            Self::Handover => "handover",
            Self::Resignation => "resignation",
        }
    }
}

impl From<Rule> for ViewEndKind {
    fn from(rule: Rule) -> Self {
        match rule {
            Rule::Lag
            | Rule::BankLatency
            | Rule::Overtake
            | Rule::Throughput
            | Rule::RequestAge
            | Rule::Unreachable
            | Rule::NoProgress
            | Rule::Deadline
            | Rule::Mixed
            | Rule::Unconfirmed
            | Rule::Misbehavior => Self::Replacement,
            Rule::Handover => Self::Handover,
            Rule::Resignation => Self::Resignation,
        }
    }
}
