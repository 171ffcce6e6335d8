//! Scripted scenarios and fixed seeds, on the simulator.

mod disasters;
mod load;
mod recovery;
mod safety;
mod seeds;
mod support;
mod watchdog;
