//! Scripted scenarios and fixed seeds, on the simulator.

mod backups;
mod bounded_state;
mod catch_up;
mod coalition;
mod complaints;
mod diagnosis;
mod disk_faults;
mod fetch_preemption;
mod hostile_nodes;
mod hostile_requests;
mod key_change;
mod lane_epochs;
mod lane_isolation;
mod ledger_time;
mod lost_certificates;
mod regressions;
mod rejoining;
mod repair_traffic;
mod repairs_in_turn;
mod seeds;
mod support;
mod unconfirmed_start;
mod unlinked_certificates;
mod unproven_blocks;
mod vetoes;
mod view_changes;
