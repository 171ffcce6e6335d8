//! The client's state machine: which node gets which request, and when.
//!
//! It has no clock, socket, thread or randomness of its own, so the library and a simulator can
//! drive the same code. A driver repeats three steps:
//!
//! 1. It passes one input to a `handle_*` method of [`Dispatcher`], with the time since its start.
//! 2. It carries out what [`Dispatcher::poll_effect`] returns, until that is `None`.
//! 3. It schedules [`Dispatcher::handle_tick`] for [`Dispatcher::poll_deadline`].
//!
//! The driver verifies each receipt before it passes it in, and passes in nothing from a connection
//! after the [`Effect::Close`] of it.

mod backlog;
mod byte_window;
mod config;
mod congestion;
mod dispatcher;
mod effect;
mod entry;
mod error;
mod health;
mod holders;
mod inputs;
mod monitor;
mod moves;
mod node_set;
mod overload;
mod parked;
mod pending;
mod pings;
mod probe;
mod queries;
mod rate_limits;
mod relay;
mod request_class;
mod resend;
mod resend_delay;
mod retries;
mod router;
mod scheduling_delay;
mod send_window;
mod silence;
mod spread;
mod statistics;
#[cfg(test)]
mod tests;
mod upload_queue;
mod upload_rates;
mod uploads;

pub use byte_window::{ByteWindow, MIN_LINK_BYTES_PER_S, WindowShare};
pub use config::DispatchConfig;
pub use dispatcher::Dispatcher;
pub use effect::{CallId, Effect};
pub use error::{DispatchError, NodeFailure, NodeFailures, find_most_common, sanitize_text};
pub use pending::LARGE_REQUEST_BYTES;
pub use queries::MAX_QUERY_COUNT;
pub use statistics::{ClientStatistics, SlowNodeReport};
