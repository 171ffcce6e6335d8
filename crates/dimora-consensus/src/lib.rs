//! The agreement core: lanes, f+1 instances, replacement and recovery, with no clock, socket, disk
//! or randomness of its own. `docs/protocol.md` gives the rules and the safety argument.
//!
//! [`Replica`] composes components that own their state. Each calls only those before it in this order:
//! `group_commit`, `peers`, `lanes`, `agreement`, `execution`, `vote_vectors`, `mempool`, `replacement`,
//! `recovery`, `sync`, `diagnosis`. What concerns a later one it returns as a notice (`notice.rs`).
//! `docs/architecture.md` says what each owns, and where to add a message or a rule.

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
mod journal_writers;
mod lanes;
mod local_state;
mod mempool;
mod notice;
mod outbox;
mod peers;
mod recovery;
mod replacement;
mod replica;
mod sync;
mod tally;
#[cfg(test)]
mod testing;
mod timers;
mod vote_vectors;
mod wrapper;

pub use api::*;
pub use config::*;
pub use journal::JournalRecord;
pub use journal_writers::list_journal_writers;
pub use replica::{Inspection, Replica, ReplicaOptions, TableSizes};
pub use sync::MAX_QUEUED_RANGE_COUNT;
pub use wrapper::CoreWrapper;
