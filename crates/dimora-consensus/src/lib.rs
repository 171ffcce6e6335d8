//! The agreement core: lanes, f+1 instances, replacement and recovery, with no clock, socket, disk
//! or randomness of its own. `docs/protocol.md` gives the rules and the safety argument.
//!
//! [`Replica`] composes the parts. `lane` and `instance` hold the state of one hash chain each,
//! and the modules under `replica` connect them to messages, timers and the disk.

mod agreement;
mod api;
mod budget;
mod chain;
mod config;
mod diagnosis;
mod environment;
mod execution;
mod group_commit;
mod journal;
mod lanes;
mod local_state;
mod mempool;
mod notice;
mod outbox;
mod peers;
mod recovery;
mod replacement;
mod replica;
mod statements;
mod sync;
mod tally;
#[cfg(test)]
mod testing;
mod timers;

pub use api::*;
pub use config::*;
pub use journal::JournalRecord;
pub use replica::{Inspection, Replica, ReplicaOptions, TableSizes};
pub use sync::{MAX_BLOCK_FETCH_COUNT, MAX_QUEUED_RANGE_COUNT};
