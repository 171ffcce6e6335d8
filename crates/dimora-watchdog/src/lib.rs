//! The watchdog compares the master instance with its backups and decides when a node complains
//! about the master's primary. It is a state machine without I/O: ordering events and monotonic
//! time go in, a [`Finding`](dimora_types::Finding) comes out, and [`WatchdogConfig`] fixes its
//! memory. [`verify_evidence`] checks offline why a primary was replaced.

mod banks;
mod clock;
mod conditions;
mod config;
mod evidence_file;
mod explain;
mod findings;
mod lane;
pub mod limits;
mod measurements;
mod observation;
mod rules;
mod suspects;
mod thresholds;
mod timeline;
mod verdict;
mod watchdog;

pub use conditions::{Conditions, Latencies};
pub use config::WatchdogConfig;
pub use evidence_file::EvidenceFile;
pub use explain::explain_verdict;
pub use measurements::late_time::LateTime;
pub use thresholds::Thresholds;
pub use verdict::{EvidenceError, Verdict, Witness, verify_evidence, verify_evidence_with};
pub use watchdog::Watchdog;
