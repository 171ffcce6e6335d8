//! The client's state machine: which node gets which request, and when. It performs no I/O and
//! takes the time as an argument, so the library and the simulator drive the same code.
//!
//! The driver passes in an input, applies [`Dispatcher::take_effects`], and calls
//! [`Dispatcher::handle_tick`] at [`Dispatcher::get_deadline`]. Every submission completes exactly
//! once, with a verified receipt or an error.

mod api;
mod config;
mod dispatcher;
mod error;
mod failover;
mod health;
mod inputs;
mod links;
mod lookups;
mod node_set;
mod overload;
mod pool;
mod probes;
mod queries;
mod recovery;
mod retries;
mod scheduling_delay;
mod selection;
mod slowdown;
mod statistics;
mod table;
#[cfg(test)]
mod tests;
mod timer;

pub use api::{AnswerCallback, Effect, Link, ReceiptCallback};
pub use config::DispatchConfig;
pub use dispatcher::Dispatcher;
pub use error::{
    ClientError, ClientErrorKind, NodeFailure, NodeFailures, find_most_common, sanitize_text,
};
pub use queries::MAX_QUERY_COUNT;
pub use statistics::{ClientStatistics, SlowNodeReport};
