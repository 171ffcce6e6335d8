//! What admission reads of the rest of the node.

use std::sync::Arc;

use dimora_types::{Directory, Refusal, ReplicaStatus, Role, SignedRequest};

pub struct Environment<'a> {
    /// The members after the last executed block, read after the request has arrived.
    pub directory: &'a Directory,
    /// The core's most recent status.
    pub status: &'a ReplicaStatus,
    pub key_checks: &'a dyn KeyChecks,
    /// Returns the microseconds that each node will spend on reading the old ids of a request. It can
    /// be negative, which corrects earlier estimates.
    pub estimate_read_time_us: &'a dyn Fn(&SignedRequest) -> f64,
}

/// The checks that need the cluster file's updates and the peers' reports, which the driver has.
pub trait KeyChecks {
    /// Returns the members, or a transient refusal if they may lack a change of a key.
    /// `client_sequence` is the last update that the client has.
    fn get_current_directory(
        &self,
        client_sequence: Option<u64>,
    ) -> Result<Arc<Directory>, Refusal>;

    /// Refuses `request` if it changes a node's key, and that would stop the ledger.
    fn check_key_change(&self, request: &SignedRequest) -> Result<(), Refusal>;
}

impl Environment<'_> {
    /// Refuses `request` unless its key is the current one of its submitter.
    pub(crate) fn authenticate_request(
        &self,
        request: &SignedRequest,
        client_sequence: Option<u64>,
    ) -> Result<(), Refusal> {
        let authenticate = |directory: &Directory| {
            let result = directory.authenticate(request.submitter(), &request.public_key());
            result.map_err(|_| Refusal::UnknownKey)
        };
        // The directory may have become current only since `self.directory` was read.
        authenticate(self.directory)
            .or_else(|_| authenticate(&*self.key_checks.get_current_directory(client_sequence)?))
    }

    /// Returns true if the submitter of `request` is a bank that may pay.
    pub(crate) fn is_from_active_bank(&self, request: &SignedRequest) -> bool {
        let bank = request.submitter().as_bank();
        let bank = bank.and_then(|id| self.directory.get_bank(id));
        bank.is_some_and(|bank| !bank.is_suspended)
    }
}

/// Returns the reason why the node cannot order a request now, if there is one.
pub fn check_availability(status: &ReplicaStatus) -> Result<(), Refusal> {
    check_quorum_and_role(status.role, status.voting_node_count, status.quorum)
}

/// A node without a quorum says so whatever its role, since that is what the bank can act on.
pub(crate) fn check_quorum_and_role(
    role: Role,
    voting_node_count: u32,
    quorum: u32,
) -> Result<(), Refusal> {
    if voting_node_count < quorum {
        Err(Refusal::NoQuorum {
            voting_node_count,
            quorum,
        })
    } else if role != Role::Voting {
        Err(Refusal::NotReady)
    } else {
        Ok(())
    }
}
