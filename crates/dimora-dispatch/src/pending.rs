//! The requests and queries that have no answer yet.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{NodeId, Refusal, SignedRequest};
use smallvec::SmallVec;

use crate::effect::CallId;
use crate::node_set::NodeSet;
use crate::rate_limits::RateLimitState;
use crate::request_class::RequestClass;
use crate::retries::EarlierAttempt;

/// A smaller request takes at most an eighth of a second at 1 Mbit/s.
pub const LARGE_REQUEST_BYTES: usize = 16 << 10;

/// A node that a request was sent to, and from which the dispatcher awaits its receipt.
#[derive(Clone, Copy)]
pub(crate) struct Holder {
    pub node: NodeId,
    pub sent_at: Duration,
    /// Set if the node may have had the request in its lane before `sent_at`.
    pub is_repeat: bool,
    /// Where the request ends in the node's send window.
    pub end_offset: usize,
}

pub(crate) struct PendingRequest {
    pub request: Arc<SignedRequest>,
    /// For a large request, when it left the upload queue.
    pub submitted_at: Duration,
    /// Present if an earlier submission of the request has failed.
    pub earlier_attempt: Option<EarlierAttempt>,
    /// When the resend delay started, plus the time without a holder, for which no node is to blame.
    pub held_since: Duration,
    /// The number of nodes that were shown to hold the request.
    pub move_count: usize,
    /// When the request last had no holder left.
    pub parked_at: Duration,
    /// In the order of sending.
    pub holders: SmallVec<[Holder; 1]>,
    /// Every node that the request was ever sent to.
    pub recipients: NodeSet,
    /// The nodes whose lanes may have the request, from this submission or an earlier one. A node refuses a
    /// request as overloaded only before it orders it.
    pub possible_lanes: NodeSet,
    /// Up to f nodes that have failed the request in a row. The request avoids those that have ended
    /// their own back-off, and so reaches a correct node within f+1 attempts.
    pub failed_holders: NodeSet,
    /// The nodes that call the request invalid.
    pub refusers: NodeSet,
    pub refusals: Vec<Refusal>,
    pub rate_limit: RateLimitState,
    /// More than one if the same request was submitted again while it was pending.
    pub calls: SmallVec<[CallId; 1]>,
}

impl PendingRequest {
    pub fn get_class(&self) -> RequestClass {
        RequestClass::from_request(&self.request)
    }

    /// Returns true if the request needs room in a send window. Copies are few, and `uploads.rs` paces
    /// large requests, which stay on one lane.
    pub fn needs_send_window(&self) -> bool {
        self.holders.is_empty() && self.request.encoded_len() <= LARGE_REQUEST_BYTES
    }
}

pub(crate) struct PendingQuery {
    pub node: NodeId,
    pub sent_at: Duration,
    /// The node's download time at `sent_at`.
    pub start_download_time: Duration,
    /// The time for which the node may hold a long poll.
    pub max_wait: Duration,
    pub call: CallId,
}
