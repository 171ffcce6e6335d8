//! Limits that several types share.

pub const MAX_NODE_COUNT: usize = 31;
pub const MAX_INSTANCE_COUNT: usize = MAX_NODE_COUNT / 3 + 1;
pub const MAX_OPERATOR_COUNT: usize = 32;
pub const MAX_AUDITOR_COUNT: usize = 32;
pub const MAX_BATCH_ACTION_COUNT: usize = 10_000;
/// The limit on the currencies of a ledger, and so on the accounts of a bank.
pub const MAX_CURRENCY_COUNT: usize = 256;
pub const MAX_BATCH_REQUEST_COUNT: usize = 1024;
/// The limit on one encoded [`crate::PeerMessage`].
pub const MAX_PEER_MESSAGE_BYTES: usize = 4 << 20;
