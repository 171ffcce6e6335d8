//! The member banks and the operators: what they request, and what they still wait for.

mod administration;
mod checks;
mod workload;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Height, NodeId, SignedRequest};

pub(crate) use workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoadId(pub(crate) u64);

/// An open-loop stream of requests with Poisson arrivals.
#[derive(Clone, Debug)]
pub struct Load {
    pub requests_per_s: f64,
    pub mix: Mix,
    /// Ranges of bank ids, drawn from uniformly. `None` stands for every bank.
    pub payers: Option<RangeInclusive<u32>>,
    pub payees: Option<RangeInclusive<u32>>,
    /// The transfers per request.
    pub size: RangeInclusive<u64>,
    /// The share of the transfers whose id is a UUID of version 7.
    pub time_ordered_share: f64,
    /// The size of each transfer's sealed details, or 0 for none.
    pub details_bytes: usize,
    /// With [`Mix::AllOperations`], one in 32 transfers is dated three days ahead, so the ledger compacts its id log.
    pub has_misdated_transfers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mix {
    /// Small immediate transfers, which all settle.
    Transfers,
    Reads,
    /// Every operation of the ledger, with replays, conflicting ids and transfers without cover.
    AllOperations,
}

impl Load {
    /// Returns a load of one transfer per request among all banks.
    pub fn new(requests_per_s: f64) -> Self {
        Self {
            requests_per_s,
            mix: Mix::Transfers,
            payers: None,
            payees: None,
            size: 1..=1,
            time_ordered_share: 0.0,
            details_bytes: 0,
            has_misdated_transfers: false,
        }
    }
}

/// A request without a verified receipt.
pub(crate) struct PendingRequest {
    pub request: Arc<SignedRequest>,
    pub submitted_at: Duration,
    /// The highest receipt that any bank held at submission. The request must come after it.
    pub saved_height: Height,
    pub first_node: NodeId,
    /// If false, every attempt goes to `first_node`.
    pub fails_over: bool,
    pub attempt_count: usize,
}
