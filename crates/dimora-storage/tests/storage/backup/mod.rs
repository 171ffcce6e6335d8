//! Backups, restores and offline verification.

pub mod creation;
mod node_start;
mod random_histories;
mod read_errors;
mod repetition;
mod request_index;
pub mod restore;
mod verify;
