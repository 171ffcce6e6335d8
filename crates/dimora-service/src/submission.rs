//! An admitted request on its way through the signature check to the core.

use std::sync::Arc;

use dimora_consensus::{Admission, Core, Now, compute_window_bytes};
use dimora_types::{Refusal, SignedRequest};

use crate::environment::check_quorum_and_role;

pub struct Submission {
    pub request: Arc<SignedRequest>,
    pub is_resend: bool,
    /// Set if the member has recently sent an invalid signature, so that the driver checks this one
    /// alone.
    pub is_suspect: bool,
}

pub(crate) fn count_resolutions(request: &SignedRequest) -> usize {
    request.item_count() - request.transfer_count()
}

impl Submission {
    /// Returns what the request takes of the admission window, and of its member's fair share.
    pub fn get_window_bytes(&self) -> usize {
        compute_window_bytes(self.request.encoded_len(), self.request.operation_count())
    }

    pub(crate) fn count_resolutions(&self) -> usize {
        count_resolutions(&self.request)
    }

    /// Queues the request for the node's lane. The caller must have verified its signature, and
    /// should skip a resend that is no longer [pending](crate::ServiceShard::is_pending).
    pub fn submit_to_core(
        &self,
        core: &mut dyn Core,
        quorum: usize,
        now: Now,
    ) -> Result<(), Refusal> {
        match core.submit_request(self.request.clone(), self.is_resend, now) {
            Admission::Accepted | Admission::AlreadyCertified => Ok(()),
            Admission::Overloaded => Err(Refusal::Overloaded),
            Admission::Unavailable {
                role,
                voting_node_count,
            } => {
                check_quorum_and_role(role, voting_node_count as u32, quorum as u32)?;
                Err(Refusal::NotReady)
            }
        }
    }
}
