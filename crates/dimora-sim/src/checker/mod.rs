//! The safety checks, which run at every step. They share no logic with the consensus core.

mod attack;
mod balances;
mod evidence;
mod history;
mod members;
mod repeats;
mod retention;
mod rollback;
mod signatures;
mod tables;
mod unsynced_votes;

pub(crate) use attack::AttackMonitor;
pub(crate) use evidence::ViewEndings;
pub use history::History;

pub(crate) use retention::{NodeSample, check_depth, check_memory, check_retention};
pub(crate) use rollback::UnnoticedLoss;
pub(crate) use signatures::SignedMessages;
pub(crate) use tables::check_table_sizes;
pub(crate) use unsynced_votes::UnsyncedVotes;
