//! Backups, restores and offline verification.

pub mod creation;
mod random_histories;
mod request_index;
pub mod restore;
mod verify;
