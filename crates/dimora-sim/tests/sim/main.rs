//! Scripted scenarios and fixed seeds, on the simulator.

mod backups;
mod disk_faults;
mod hostile_nodes;
mod key_change;
mod lane_epochs;
mod regressions;
mod rejoining;
mod seeds;
mod support;
mod view_changes;
