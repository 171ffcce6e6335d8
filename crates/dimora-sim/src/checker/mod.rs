//! The safety checks, which run at every step. They share no logic with the consensus core.

mod balances;
mod history;
mod rollback;
mod signatures;

pub use history::History;
pub(crate) use history::list_tips;
pub(crate) use rollback::UnnoticedLoss;
pub(crate) use signatures::SignedMessages;
