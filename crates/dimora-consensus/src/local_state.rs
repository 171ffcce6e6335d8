//! A read-only view of what this node holds, for the components above `execution` that need most of it.

use crate::agreement::Agreement;
use crate::environment::Environment;
use crate::execution::{Delivery, Execution};
use crate::lanes::Lanes;
use crate::peers::Peers;

#[derive(Clone, Copy)]
pub struct LocalState<'a> {
    pub env: &'a Environment,
    pub peers: &'a Peers,
    pub lanes: &'a Lanes,
    pub agreement: &'a Agreement,
    pub execution: &'a Execution,
}

impl<'a> LocalState<'a> {
    pub fn delivery(self) -> &'a Delivery {
        self.execution.delivery()
    }
}

/// Returns the [`LocalState`] of a replica. A method would borrow all of it, the outbox included.
macro_rules! borrow_local_state {
    ($replica:expr) => {
        $crate::local_state::LocalState {
            env: &$replica.env,
            peers: &$replica.peers,
            lanes: &$replica.lanes,
            agreement: &$replica.agreement,
            execution: &$replica.execution,
        }
    };
}

pub(crate) use borrow_local_state;
