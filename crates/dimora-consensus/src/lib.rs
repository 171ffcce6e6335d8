//! The agreement core: lanes, f+1 instances, replacement and recovery, with no clock, socket, disk
//! or randomness of its own. `docs/protocol.md` gives the rules and the safety argument.
//!
//! [`Replica`] only routes inputs and notices to the components, and advances them. Each component
//! has private state, and takes as arguments the `Context` and the other components that it uses.
//! `lane` and `instance` hold one hash chain each, and `lanes` and `agreement` hold all of them.

mod agreement;
mod api;
mod chain;
mod clocks;
mod committed;
mod config;
mod context;
mod delivery;
mod diagnosis;
mod execution;
mod execution_share;
mod forwarding;
mod group_commit;
mod inspection;
mod instance;
mod journal;
mod journal_writers;
mod lane;
mod lane_rate;
mod lanes;
mod mempool;
mod outbox;
mod pace;
mod peers;
mod recovery;
#[cfg(test)]
mod testing;
mod timers;

mod replacement;
mod replica;
mod replies;
mod sequence;
mod sync;
mod sync_time;
mod tally;

pub use api::*;
pub use config::*;
pub use inspection::{Inspection, TableSizes};
pub use journal::JournalRecord;
pub use journal_writers::list_journal_writers;
pub use lane_rate::compute_min_lane_rate;
pub use replica::{Replica, ReplicaOptions};
pub use sync::{
    BlockStore, SPAN_BLOCK_COUNT, SPAN_PROPOSAL_COUNT, build_response, measure_size,
    read_stored_response,
};
