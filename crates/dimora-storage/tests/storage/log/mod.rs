//! The block log and the outcome log.

mod backfill;
mod compaction;
mod forks;
pub mod headers;
mod maintenance;
mod outcomes;
