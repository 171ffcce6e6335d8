//! Seeded simulation of a Dimora cluster, and the behaviours of hostile nodes.
//!
//! ```
//! use std::time::Duration;
//!
//! use dimora_sim::{CrashKind, Load, Simulation, SimulationConfig};
//!
//! let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
//! simulation.start_load(Load::new(20.0));
//! simulation.run_for(Duration::from_secs(2))?;
//! simulation.crash_node(simulation.get_master_primary(), CrashKind::PowerLoss);
//! simulation.check_progress(Duration::from_secs(10))?;
//! assert_eq!(simulation.record().replacements.len(), 1);
//! # Ok::<(), dimora_sim::Violation>(())
//! ```

pub mod adversary;
mod banks;
mod checker;
mod config;
mod disk;
mod exploration;
mod fault;
mod fingerprint;
mod network;
mod queue;
mod random;
mod record;
mod search;
mod simulation;
mod violation;

pub use banks::{Load, LoadId, Mix};
pub use checker::History;
pub use config::{RealBanks, SimulationConfig, WorkCosts};
pub use disk::{DiskImage, SimulatedDisk};
pub use exploration::{
    SeedRun, repair_nodes_in_turn, revoke_key_during_outage, run_seed, run_seed_with,
};
pub use fault::{BackupForgery, CrashKind, DiskDamage, Fault, FaultId, Restore};
pub use fingerprint::Fingerprint;
pub use network::{LinkConditions, Topology};
pub use random::Random;
pub use record::{Completion, FailedAttempt, Record, Replacement};
pub use search::{Candidate, Checks, Harm, Search, Trial, TrialRun};
pub use simulation::Simulation;
pub use violation::{Property, Violation};
