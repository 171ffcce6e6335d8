//! Scripted scenarios and fixed seeds, on the simulator.

mod backups;
mod disk_faults;
mod hostile_nodes;
mod regressions;
mod seeds;
mod support;
mod view_changes;
