//! A node's service to banks: admission, fair shares and the routing of receipts.
//!
//! It has no clock, socket, thread or randomness of its own, so the node and a simulator can drive
//! the same code. Its effects never depend on the iteration order of a hash table.
//!
//! | state machine | one per | inputs | outputs |
//! |---|---|---|---|
//! | [`ServiceShard`] | shard of the banks | requests, refusals, finished blocks, the core's status | [`Effect`]s |
//! | [`BlockMatcher`] | node | executed blocks and their certificates | [`FinishedBlock`]s, for every shard |
//! | [`AdmissionQueue`] | node | the shards' admitted requests, the core's window and status | [`Verdict`]s |
//! | [`TurnMonitor`] | connection | its turns, and when it is idle | whether it is behind |
//! | [`TrafficLimits`] | key | bytes and queries | when to read again, and refusals |
//!
//! A driver passes one input to a `handle_*` method, carries out what the `poll_*` method returns
//! until that is `None`, and calls `handle_tick` at `poll_deadline`.
//!
//! All requests of one submitter go to the shard that [`ShardId::find_owner`] names. The shards of a
//! node share nothing but one [`ServiceLimits`], so each can run on its own thread.
//!
//! Invariant: each connection that waits for an admitted request gets a receipt or a refusal.
//! A refusal is never an outcome: the request may still settle.

mod admission_queue;
mod block_matcher;
mod effect;
mod environment;
mod fair_queue;
mod limit;
mod limits;
mod member;
mod old_ids;
mod pending;
mod receipts;
mod recent_receipts;
mod request_queue;
mod resolution_credits;
mod shard;
mod shard_id;
mod steady_rate;
mod submission;
#[cfg(test)]
mod tests;
mod token_bucket;
mod traffic;
mod turn;
mod verification_backlog;

pub use admission_queue::{AdmissionQueue, Verdict};
pub use block_matcher::{BlockMatcher, FinishedBlock};
pub use effect::{Barrier, ConnectionId, Effect};
pub use environment::{Environment, KeyChecks, check_availability};
pub use limit::Limit;
pub use limits::{BankLimits, QueueDelays, ServiceLimits};
pub use receipts::{CertifiedBlock, Receipts, SHORT_PATH_VERSION};
pub use shard::{Origin, ServiceShard};
pub use shard_id::ShardId;
pub use submission::Submission;
pub use token_bucket::TokenBucket;
pub use traffic::TrafficLimits;
pub use turn::TurnMonitor;
