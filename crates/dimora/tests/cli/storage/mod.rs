//! The data directories of real nodes.

mod backups;
mod diverged_cluster;
pub mod lost_directories;
mod released_era;
pub mod released_formats;
pub mod retention;
mod snapshot_join;
