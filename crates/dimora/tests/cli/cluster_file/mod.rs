//! Cluster files that are stale or edited, and their updates.

mod moved_nodes;
mod stale_files;
mod unproven_updates;
