//! The checks with which a data directory is opened.

mod file_system;
mod format;
pub mod identity;
pub mod owner_key;
