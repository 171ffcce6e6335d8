//! A Dimora node: the threads, sockets and metrics around the I/O-free agreement core.
//!
//! | thread | work |
//! |---|---|
//! | `accept` | TLS handshakes, block serving, the HTTP endpoints |
//! | `banks` | client connections, receipts |
//! | `links` | outgoing peer connections |
//! | `verify` | batched checks of the banks' signatures |
//! | `core` | the core, incoming peer connections |
//! | `commit` | group commits, and the votes that wait for them |
//! | `execute` | the ledger and its indexes |
//! | `maintain` | archiving, pruning, the scrub and its repairs |
//!
//! A transfer passes through `banks::session`, `pipeline::verifier`, `pipeline::driver`,
//! `pipeline::committer`, `pipeline::executor` and `banks::service_driver`, in that order.

mod banks;
mod config;
mod config_file;
mod connection_pool;
mod core_inbox;
mod core_priority;
mod core_status;
mod cpu_budget;
mod cpu_time;
mod error;
mod hooks;
mod lifecycle;
mod listener;
mod maintenance;
mod membership;
mod monitor;
mod node;
mod peers;
mod pipeline;
mod process;
mod socket;
mod socket_budget;
mod updates;

pub use config::{ConfigError, LogFormat, NodeConfig, PeerTransport};
pub use config_file::{NodeFile, StorageTable};
pub use dimora_service::BankLimits;
pub use error::NodeError;
pub use hooks::{DiskWrapper, Hooks, ResponseFilter, WallClock};
pub use monitor::logging::{LogGuard, start_logging};
pub use node::Node;
pub use process::run;
pub use socket_budget::{get_open_file_limit, raise_open_file_limit};
pub use updates::load_updates;
