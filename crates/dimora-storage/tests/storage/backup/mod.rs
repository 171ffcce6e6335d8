//! Backups, restores and offline verification.

pub mod creation;
mod ledger_copy;
mod node_start;
mod random_histories;
mod read_errors;
mod repetition;
mod request_index;
pub mod restore;
mod verify;
