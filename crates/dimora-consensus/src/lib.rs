//! The agreement core: lanes, f+1 instances, replacement and recovery, with no clock, socket, disk
//! or randomness of its own. `docs/protocol.md` gives the rules and the safety argument.
//!
//! [`Replica`] composes components that own their state. Each depends only on those in earlier rows:
//!
//! | module | owns |
//! |---|---|
//! | `environment`, `outbox`, `timers` | what all may read, what all emit, and the deadlines |
//! | `group_commit` | the write in flight, and the disk's timing |
//! | `peers` | the peers' statements, announcements, clocks and delays, and the key lease |
//! | `lanes` | the batches, acks and certificates of every lane |
//! | `agreement` | the proposals, votes and views of every instance |
//! | `execution` | the committed proposals, the blocks and the replies |
//! | `statements` | the unchecked statements, and this node's sequence number |
//! | `mempool` | the admitted requests |
//! | `replacement` | the watchdog, the complaints and the evidence |
//! | `recovery` | the founding, the probe and the end of the floors |
//! | `sync` | the outstanding fetches, and the budgets for answers |
//! | `diagnosis` | the problems that need an operator |
//!
//! A method's parameters show which other components it reads or changes. What concerns a later row it
//! returns as a notice (`notice.rs`).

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
