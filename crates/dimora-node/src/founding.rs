//! Checks the operators' founding, which lets a node that has never voted start from genesis.
//!
//! Invariant: the nonce exists only in this process's memory, so neither a stored founding nor a copy of
//! a disk can make a later process a founder.

use std::sync::atomic::{AtomicBool, Ordering};

use dimora_consensus::Input;
use dimora_types::{Digest, Founder, Founding, FoundingState, Problem, Refusal, Role};

use crate::context::Context;

pub struct FoundingGate {
    nonce: Digest,
    /// The last value of [`dimora_consensus::Core::is_awaiting_founding`].
    is_waiting: AtomicBool,
}

impl FoundingGate {
    pub fn new(is_waiting: bool) -> Self {
        Self {
            nonce: Digest(rand::random()),
            is_waiting: is_waiting.into(),
        }
    }

    pub fn set_waiting(&self, is_waiting: bool) {
        self.is_waiting.store(is_waiting, Ordering::Relaxed);
    }

    fn is_waiting(&self) -> bool {
        self.is_waiting.load(Ordering::Relaxed)
    }
}

impl Context {
    pub fn get_founding_state(&self) -> FoundingState {
        let status = self.get_status();
        let height = status.nodes[self.node.index()].block_height;
        if height > 0 {
            let is_voting = self.check_availability().is_ok();
            return FoundingState::HasBlocks { height, is_voting };
        }
        // An update without a receipt counts too, since it can only prevent a founding.
        if let Some(update) = self.updates.borrow().cluster.spec().updates.last() {
            let sequence = update.command.sequence;
            return FoundingState::HasUpdate { sequence };
        }
        let nonce = self.founding.nonce;
        match status.role {
            Role::Starting if self.founding.is_waiting() => FoundingState::Waiting { nonce },
            Role::Starting | Role::CatchingUp => FoundingState::Starting,
            Role::Recovering => FoundingState::HasLostData,
            Role::Voting => FoundingState::Founded { nonce },
        }
    }

    /// Returns what the node waits for, if it has never voted and may not vote yet.
    pub fn find_founding_problem(&self) -> Option<Problem> {
        (self.founding.is_waiting()).then(|| match self.get_founding_state() {
            FoundingState::Waiting { nonce } => Problem::AwaitingFounding { nonce },
            _ => Problem::AwaitingLedger,
        })
    }

    /// Returns the state in which `founding` arrived. It has an effect only in [`FoundingState::Waiting`].
    pub fn accept_founding(&self, founding: &Founding) -> Result<FoundingState, Refusal> {
        let state = self.get_founding_state();
        let FoundingState::Waiting { nonce } = state else {
            return Ok(state);
        };
        let node = self.node;
        if !founding.founders.contains(&Founder { node, nonce }) {
            return Err(Refusal::Malformed(format!(
                "the founding does not list nonce {nonce}, which node {node} has had since its start"
            )));
        }
        (founding.verify(&self.cluster)).map_err(|error| Refusal::Malformed(error.to_string()))?;
        tracing::info!(digest = %founding.compute_digest(), "the operators found the ledger");
        // Repeats of this founding would otherwise fill the core's inbox.
        self.founding.set_waiting(false);
        self.send_input(Input::FoundingAuthorized);
        Ok(state)
    }
}
