//! No fault loses a saved transfer, splits the order, or makes a correct node trust forged data (P1, P2, P5).

mod coalition;
mod collusion;
mod disk_faults;
mod forged_logs;
mod hostile_nodes;
mod index_merges;
mod key_change;
mod ledger_time;
mod procedures;
mod revoked_keys;
mod revoked_locks;
mod superseded_guards;
pub mod unproven_blocks;
mod untrusted_copies;
mod upgrade;
mod view_changes;
