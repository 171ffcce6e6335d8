//! The safety checks, which run at every step. They share no code with the consensus core.

mod balances;
mod history;
mod signatures;

pub use history::History;
pub(crate) use signatures::SignedMessages;
