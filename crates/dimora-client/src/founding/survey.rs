//! The nodes' answers about the founding at one time, and what follows from them.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_dispatch::NodeFailure;
use dimora_types::{Founder, FoundingState, NodeId};

use super::FoundingError;

pub struct Survey {
    pub states: BTreeMap<NodeId, Result<FoundingState, NodeFailure>>,
    pub quorum: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Fewer than 2f+1 nodes show a nonce, none waits, or a node may still find that it has lost data.
    Incomplete,
    /// A founding can list 2f+1 nodes, and some of them wait for it.
    Ready,
    /// A node knows of a ledger, which does not run.
    LedgerKnown,
    /// 2f+1 nodes vote and hold a block.
    Running,
}

fn is_ledger_known(state: &FoundingState) -> bool {
    *state != FoundingState::Starting && state.get_nonce().is_none()
}

impl Survey {
    fn list_answers(&self) -> impl Iterator<Item = (NodeId, &FoundingState)> {
        (self.states.iter()).filter_map(|(node, state)| Some((*node, state.as_ref().ok()?)))
    }

    fn count_nodes(&self, is_match: impl Fn(&FoundingState) -> bool) -> usize {
        (self.list_answers().filter(|(_, state)| is_match(state))).count()
    }

    /// Returns true if every node that was asked has answered.
    pub fn is_complete(&self) -> bool {
        self.states.values().all(Result::is_ok)
    }

    pub fn assess_stage(&self) -> Stage {
        let running_count = self.count_nodes(
            |state| matches!(state, FoundingState::HasBlocks { is_voting, .. } if *is_voting),
        );
        if running_count >= self.quorum {
            Stage::Running
        } else if self.count_nodes(is_ledger_known) > 0 {
            Stage::LedgerKnown
        } else if self.list_founders().len() >= self.quorum
            && self.list_waiting_nodes().next().is_some()
            && self.count_nodes(|state| *state == FoundingState::Starting) == 0
        {
            Stage::Ready
        } else {
            Stage::Incomplete
        }
    }

    pub fn list_founders(&self) -> Vec<Founder> {
        (self.list_answers())
            .filter_map(|(node, state)| state.get_nonce().map(|nonce| Founder { node, nonce }))
            .collect()
    }

    pub fn list_waiting_nodes(&self) -> impl Iterator<Item = Founder> {
        self.list_answers()
            .filter_map(|(node, state)| match *state {
                FoundingState::Waiting { nonce } => Some(Founder { node, nonce }),
                _ => None,
            })
    }

    pub fn count_founded_nodes(&self) -> usize {
        self.count_nodes(|state| matches!(state, FoundingState::Founded { .. }))
    }

    pub fn build_ledger_error(&self) -> FoundingError {
        FoundingError::LedgerExists {
            node_states: self.describe_nodes(),
        }
    }

    pub fn build_timeout_error(&self, timeout: Duration) -> FoundingError {
        FoundingError::Timeout {
            timeout,
            quorum: self.quorum,
            node_states: self.describe_nodes(),
        }
    }

    /// Returns one indented line per node, each after a line feed.
    fn describe_nodes(&self) -> String {
        let describe_node = |(node, state): (_, &Result<_, _>)| match state {
            Ok(state) => format!("\n  node {node} {}", describe_state(state)),
            Err(failure) => format!("\n  node {node} does not answer: {failure}"),
        };
        self.states.iter().map(describe_node).collect()
    }
}

fn describe_state(state: &FoundingState) -> String {
    match state {
        FoundingState::Waiting { .. } => "waits for a founding".to_owned(),
        FoundingState::Starting => "is asking its peers whether its disk is current".to_owned(),
        FoundingState::Founded { .. } => "votes, and has no block yet".to_owned(),
        FoundingState::HasBlocks { height, .. } => format!("holds block {height}"),
        FoundingState::HasUpdate { sequence } => format!("knows of executed command {sequence}"),
        FoundingState::HasLostData => "has voted before, and has lost its data".to_owned(),
    }
}
