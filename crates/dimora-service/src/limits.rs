//! The service's named limits.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use dimora_consensus::MAX_ALLOWANCE_MULTIPLE;
use dimora_types::Refusal;
use serde::{Deserialize, Serialize};

use crate::limit::Limit;

/// The rates at which connections are read. Even a refused request costs decoding and hashing.
const MEMBER_BYTES_PER_S: usize = 64 << 20;
const ANONYMOUS_BYTES_PER_S: usize = 2 << 20;

/// The rate of requests other than reads from a suspended bank, an operator or a node. The first
/// moves no money, and execution checks the signatures inside the others on its one thread.
const RESTRICTED_BYTES_PER_S: usize = 64 << 10;

/// The time per second for which one bank's old ids may keep every node reading its disk. A bank that
/// uses all of 13 entry nodes then takes half of the thread that prepares blocks.
const OLD_ID_US_PER_S: usize = 40_000;

/// A connection that has had unread requests for longer is behind.
const MAX_TURN_DELAY_MS: usize = 250;

/// The time in which a thread that serves banks gives each of its ready connections a turn.
const MAX_THREAD_DELAY_MS: usize = 50;

/// Beyond this time from a request's arrival to its receipt, clients would resend most requests.
const MAX_RECEIPT_DELAY_MS: usize = 300;

/// The outcomes that may wait for f+1 replies. A block counts as at least one. The first blocks
/// after a stall hold up to all lanes' budgets, and dropping them would have all of that resent.
const MAX_UNCERTIFIED_OUTCOME_COUNT: usize = 1 << 20;

const MAX_RECENT_OUTCOME_COUNT: usize = 1 << 18;

/// The queueing delays that the stages reach in an overload. They serve monitoring only.
const MAX_ADMISSION_DELAY_MS: usize = 50;
const MAX_CERTIFICATION_DELAY_MS: usize = 100;
const MAX_EXECUTION_DELAY_MS: usize = 100;

/// What one bank may ask of this node. Each rate allows a burst of one second's worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BankLimits {
    /// Signed requests that carry transfers or decisions on two-phase transfers, however many.
    pub writes_per_s: NonZeroU32,
    /// Other signed requests, most of which are ordered reads.
    pub reads_per_s: NonZeroU32,
    /// Unordered queries: status, history pages and evidence.
    pub queries_per_s: NonZeroU32,
    /// A further connection closes the bank's oldest one.
    pub connection_count: NonZeroU32,
}

impl Default for BankLimits {
    fn default() -> Self {
        const {
            Self {
                writes_per_s: NonZeroU32::new(250_000).unwrap(),
                reads_per_s: NonZeroU32::new(5_000).unwrap(),
                queries_per_s: NonZeroU32::new(200).unwrap(),
                connection_count: NonZeroU32::new(32).unwrap(),
            }
        }
    }
}

/// The current delay of each stage of the pipeline, as the usage of a limit.
#[derive(Clone)]
pub struct QueueDelays {
    /// The wait for a signature check. The driver sets it.
    pub admission_ms: Limit,
    /// The wait for 2f+1 acks. The service takes it from the core's status.
    pub certification_ms: Limit,
    /// The wait for execution. The driver sets it.
    pub execution_ms: Limit,
}

impl QueueDelays {
    /// `create_limit` receives the name and the capacity of each limit.
    pub fn new(create_limit: impl Fn(&'static str, usize) -> Limit) -> Self {
        Self {
            admission_ms: create_limit("admission_delay_ms", MAX_ADMISSION_DELAY_MS),
            certification_ms: create_limit("certification_delay_ms", MAX_CERTIFICATION_DELAY_MS),
            execution_ms: create_limit("execution_delay_ms", MAX_EXECUTION_DELAY_MS),
        }
    }
}

/// The limits of one node. Clones share their usage. Metrics carry no per-bank label, so a per-bank
/// limit shows the usage of the member that was served last.
#[derive(Clone)]
pub struct ServiceLimits {
    pub(crate) member_bytes: Limit,
    pub(crate) anonymous_bytes: Limit,
    pub(crate) restricted_bytes: Limit,
    pub(crate) writes: Limit,
    pub(crate) reads: Limit,
    pub(crate) queries: Limit,
    pub(crate) old_id_us: Limit,
    pub(crate) turn_delay_ms: Limit,
    pub(crate) thread_delay_ms: Limit,
    pub(crate) receipt_delay_ms: Limit,
    /// Its usage is the sum over all shards.
    pub(crate) pending_bytes: Limit,
    /// Its usage is what the master's lag adds to the capacity of `pending_bytes`.
    pub(crate) lag_allowance_bytes: Limit,
    /// Its usage is the current size of the lane's admission window.
    pub(crate) window_bytes: Limit,
    /// The requests that wait for room in that window.
    pub(crate) queued_bytes: Limit,
    pub(crate) uncertified_outcomes: Limit,
    pub(crate) recent_outcomes: Limit,
    pub(crate) queue_delays: QueueDelays,
}

impl ServiceLimits {
    /// `max_pending_bytes` is the budget of the node's lane. `machine_scale` multiplies the limits that
    /// protect the processors and the memory of a small machine. `create_limit` receives the name and the
    /// capacity of each limit.
    pub fn new(
        bank_limits: BankLimits,
        max_pending_bytes: usize,
        machine_scale: NonZeroUsize,
        queue_delays: QueueDelays,
        create_limit: impl Fn(&'static str, usize) -> Limit,
    ) -> Self {
        let create_rate = |name, rate: NonZeroU32| create_limit(name, rate.get() as usize);
        let create_scaled =
            |name, capacity: usize| create_limit(name, capacity * machine_scale.get());
        Self {
            member_bytes: create_scaled("bank_bytes_per_s", MEMBER_BYTES_PER_S),
            anonymous_bytes: create_limit("anonymous_bytes_per_s", ANONYMOUS_BYTES_PER_S),
            restricted_bytes: create_limit("restricted_bytes_per_s", RESTRICTED_BYTES_PER_S),
            writes: create_rate("bank_writes_per_s", bank_limits.writes_per_s),
            reads: create_rate("bank_reads_per_s", bank_limits.reads_per_s),
            queries: create_rate("bank_queries_per_s", bank_limits.queries_per_s),
            old_id_us: create_limit("bank_old_id_us_per_s", OLD_ID_US_PER_S),
            turn_delay_ms: create_limit("session_delay_ms", MAX_TURN_DELAY_MS),
            thread_delay_ms: create_limit("client_thread_delay_ms", MAX_THREAD_DELAY_MS),
            receipt_delay_ms: create_limit("receipt_delay_ms", MAX_RECEIPT_DELAY_MS),
            pending_bytes: create_limit("pending_bytes", max_pending_bytes),
            lag_allowance_bytes: create_limit(
                "lag_allowance_bytes",
                MAX_ALLOWANCE_MULTIPLE * max_pending_bytes,
            ),
            window_bytes: create_limit("admission_window_bytes", max_pending_bytes),
            queued_bytes: create_limit("admission_queue_bytes", max_pending_bytes),
            uncertified_outcomes: create_limit(
                "uncertified_outcomes",
                MAX_UNCERTIFIED_OUTCOME_COUNT,
            ),
            recent_outcomes: create_scaled("recent_outcomes", MAX_RECENT_OUTCOME_COUNT),
            queue_delays,
        }
    }

    /// Takes the time that a thread that serves banks has needed for a turn of each task.
    pub fn record_thread_delay(&self, delay: Duration) {
        let delay_ms = delay.as_millis() as usize;
        self.thread_delay_ms.set_usage(delay_ms);
        if delay_ms > self.thread_delay_ms.capacity() {
            self.thread_delay_ms.record_hit();
        }
    }

    /// Returns what a pong says if the node is available: `Overloaded` while its receipts are slow.
    pub fn check_receipt_delay(&self) -> Option<Refusal> {
        let delay_ms = self.receipt_delay_ms.usage() + 2 * self.thread_delay_ms.usage();
        (delay_ms > self.receipt_delay_ms.capacity()).then_some(Refusal::Overloaded)
    }
}
