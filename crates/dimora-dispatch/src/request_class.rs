//! A node queues a bank's resolutions apart from its other requests, and admits those of new reservations first.
//!
//! So each class has its own send window, back-off and order in the client too. Otherwise a payee whose own payments
//! exceed its share could not accept those of others. Resolutions can be half of a cluster's load, so they overflow
//! to all nodes.

use dimora_types::{RESOLUTION_BARRIER_FLAG, SignedRequest};

/// In the order of sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestClass {
    Resolutions,
    Others,
}

impl RequestClass {
    pub const ALL: [Self; 2] = [Self::Resolutions, Self::Others];

    pub fn from_request(request: &SignedRequest) -> Self {
        match request.item_count() > request.transfer_count() {
            true => Self::Resolutions,
            false => Self::Others,
        }
    }

    pub fn from_barrier(offset: u64) -> Self {
        match offset & RESOLUTION_BARRIER_FLAG {
            0 => Self::Others,
            _ => Self::Resolutions,
        }
    }

    /// Returns the bits that the offsets of this class's barriers have set.
    pub fn get_barrier_flag(self) -> u64 {
        match self {
            Self::Resolutions => RESOLUTION_BARRIER_FLAG,
            Self::Others => 0,
        }
    }
}
