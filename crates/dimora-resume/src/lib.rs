//! Resumes the ledger after more than f disks are lost. `docs/disaster-recovery.md` has the procedure.
//!
//! [`plan_era`] selects the base from a [`Pool`] of untrusted disks and writes the operators' record.
//! [`install_era`] brings one node's directory to that base. All I/O goes through storage's `Disk`,
//! so the simulator runs the same code.

mod base;
mod commands;
mod error;
mod install;
mod lost_commands;
mod omissions;
mod plan;
mod plan_options;
mod pool;
mod refusal;
mod report;
mod restore;
mod state;

pub use error::ResumeError;
pub use install::{install_era, start_era};
pub use plan::{Plan, plan_era};
pub use plan_options::{PlanOptions, SequenceSet};
pub use pool::Pool;
pub use refusal::Refusal;
pub use report::DiskReport;
