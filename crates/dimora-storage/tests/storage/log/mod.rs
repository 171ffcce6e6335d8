//! The block log and the outcome log.

mod absent_blocks;
mod backfill;
mod compaction;
mod forks;
mod gaps;
mod group_commit;
mod headers;
mod maintenance;
mod outcomes;
mod repair_order;
mod successor;
