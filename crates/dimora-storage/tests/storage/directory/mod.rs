//! The checks with which a data directory is opened.

mod era_file;
mod file_system;
mod format;
pub mod identity;
pub mod owner_key;
