//! The unit in which nodes grant credit, and the names of late requests. A client and a node must
//! compute both alike.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::Digest;
use crate::request::SignedRequest;

/// The credit limit of a new connection.
pub const INITIAL_CREDIT: u64 = 1024;
/// The limit on the tags in one lookup.
pub const MAX_LOOKUP_TAG_COUNT: usize = 4096;

/// The work of checking a signature and of building a receipt, in transfers.
pub const REQUEST_WORK: u64 = 3;
/// The bytes that cost as much as one transfer to send and to store.
const BYTES_PER_WORK: usize = 128;

impl SignedRequest {
    /// Returns what the request costs the cluster, in units of one transfer.
    pub fn compute_work(&self) -> u64 {
        let size = self.encoded_len().div_ceil(BYTES_PER_WORK);
        REQUEST_WORK + size.max(self.transfer_count()) as u64
    }
}

/// The first 8 bytes of a request's digest. It is looked up among one member's requests only, so
/// nobody else can cause a collision.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RequestTag(pub [u8; 8]);

impl From<Digest> for RequestTag {
    fn from(digest: Digest) -> Self {
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

/// One node's claim about a request. It only tells the client where to send the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestStage {
    /// No certified batch and no recent block holds it.
    Absent,
    /// A certified batch holds it, so it waits only for agreement and execution.
    Certified,
    /// The node has its receipt.
    Executed,
}
