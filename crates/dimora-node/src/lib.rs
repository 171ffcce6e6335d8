//! A Dimora node: the threads, sockets and metrics around the I/O-free agreement core.
//!
//! | thread | work |
//! |---|---|
//! | `accept` | TLS handshakes, block serving, the HTTP endpoints |
//! | `banks`, several | client connections and receipts |
//! | `verify`, several | batched checks of the banks' signatures |
//! | `core` | the core, and the peers' control connections |
//! | `links`, several | the peers' bulk connections |
//! | `commit` | group commits, and the votes that wait for them |
//! | `prepare`, `execute`, `seal` | the ledger and its indexes |
//! | `maintain` | archiving, pruning, the scrub and its repairs |
//!
//! A transfer passes through `banks::session`, `banks::shards`, `pipeline::verifier`,
//! `pipeline::driver`, `pipeline::committer`, `pipeline::executor` and `banks::receipts`, in that
//! order.

mod banks;
mod business_days;
mod catch_up_budget;
mod config;
mod config_file;
mod connection_pool;
mod context;
mod entry_watch;
mod error;
mod founding;
mod hooks;
mod ledger_marker;
mod lifecycle;
mod listener;
mod maintenance;
mod monitor;
mod node;
mod peers;
mod pipeline;
mod process;
mod socket;
mod socket_budget;
mod takeover;
mod updates;

pub use config::{BankLimits, LogFormat, NodeConfig};
pub use config_file::{ConfigError, NodeFile, StorageTable};
pub use error::NodeError;
pub use hooks::{DiskWrapper, Hooks, ResponseFilter, StateFilter, WallClock};
pub use monitor::logging::{LogGuard, start_logging};
pub use node::Node;
pub use process::{run, run_with_hooks};
pub use socket_budget::{get_open_file_limit, raise_open_file_limit};
pub use updates::{load_updates, store_updates};
