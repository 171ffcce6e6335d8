//! The safety checks, which run at every step. They share no logic with the consensus core.

mod attack;
mod balances;
mod history;
mod retention;
mod rollback;
mod signatures;

pub(crate) use attack::AttackMonitor;
pub use history::History;
pub(crate) use history::list_tips;
pub(crate) use retention::{NodeSample, check_depth, check_memory, check_retention};
pub(crate) use rollback::UnnoticedLoss;
pub(crate) use signatures::SignedMessages;
