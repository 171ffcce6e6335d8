//! What a shard asks its driver to do.

use std::time::Duration;

use dimora_types::{Digest, RESOLUTION_BARRIER_FLAG, Refusal};

use crate::receipts::Receipts;
use crate::submission::Submission;

/// The driver's name for a client's connection. It never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A [`dimora_types::ClientMessage::Barrier`] that a connection has sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Barrier {
    pub connection: ConnectionId,
    pub offset: u64,
}

impl Barrier {
    pub(crate) fn follows_resolutions(&self) -> bool {
        self.offset & RESOLUTION_BARRIER_FLAG != 0
    }
}

/// An effect for a connection that has closed is dropped.
pub enum Effect {
    /// Pass it to [`handle_submission`](crate::AdmissionQueue::handle_submission).
    Admit(Submission),
    /// Send the messages of [`Receipts::build_messages`].
    SendReceipts(ConnectionId, Receipts),
    /// Send a [`dimora_types::NodeMessage::Refusal`] of a request that had been admitted.
    SendRefusal {
        connection: ConnectionId,
        request_digest: Digest,
        refusal: Refusal,
    },
    /// The time from admission to receipt of each request that one block has answered.
    RecordReceiptTimes(Vec<Duration>),
    /// The age of the oldest pending request, once per second.
    RecordPendingTime(Duration),
}
