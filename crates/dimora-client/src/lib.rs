//! A member bank's library for the Dimora ledger.
//!
//! The client trusts the cluster file and no single node. It verifies a receipt before it reports
//! an outcome, resends through other nodes, and moves away from a node that delays the bank.
//!
//! ```no_run
//! use dimora_client::{Client, ClientConfig, ClusterContext, read_wall_clock};
//! use dimora_types::{Amount, ClusterFile, Currency, SecretKey, Transfer, TransferId};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let cluster = ClusterFile::from_toml(&std::fs::read_to_string("cluster.toml")?)?;
//! let key = SecretKey::from_text(&std::fs::read_to_string("bank-1.key")?)?;
//! let client = Client::new(ClusterContext::new(cluster), key, ClientConfig::default())?;
//!
//! let payee = client.find_bank("bank-2").await?.ok_or("bank-2 is not a member")?;
//! let amount = Amount::parse_positive("12.50", Currency::EUR)?;
//! // Store the id before the first attempt. It is what makes a retry safe.
//! let id = TransferId::generate();
//! let transfer = Transfer::new(id, payee.id, amount, Currency::EUR, read_wall_clock());
//!
//! let result = loop {
//!     match client.send_transfer(transfer.clone()).await {
//!         Err(error) if error.is_retryable() => eprintln!("the outcome is unknown: {error}"),
//!         result => break result?,
//!     }
//!     tokio::time::sleep(std::time::Duration::from_secs(1)).await;
//! };
//! println!("{} in block {}", result.value.status.as_str(), result.value.height);
//! std::fs::write("receipt.json", serde_json::to_vec(&result.to_receipt_file())?)?;
//! # Ok(()) }
//! ```
//!
#![doc = include_str!("overview.md")]

mod agreement;
mod block_position;
mod business_days;
mod client;
mod config;
mod connection;
mod context;
mod cursor;
mod details;
mod download_window;
mod entry_tail;
mod era_check;
mod error;
mod feed;
mod file_lock;
mod forks;
mod founding;
mod handshake;
mod history;
mod ledger_queries;
mod missing_entries;
mod node_queries;
mod operations;
mod outcome_stream;
mod outcome_watch;
mod parallel;
mod period;
mod pins;
mod query_size;
mod renewal;
mod selection_error;
mod send_queue;
mod session;
mod shared_tail;
mod signer;
mod statement;
mod stream_position;
mod time_search;
mod updates;
mod write_interval;

pub use client::{Client, Verified, read_wall_clock};
pub use config::ClientConfig;
pub use context::ClusterContext;
pub use cursor::{Cursor, InvalidCursor};
pub use details::{DetailsContent, DetailsKeyring, NoteCipher, Payment, UnreadableDetails};
pub use dimora_dispatch::{ClientStatistics, NodeFailure, NodeFailures, SlowNodeReport};
pub use error::{ClientError, ClientErrorKind};
pub use feed::{Credit, CreditFeed, FeedEvent};
pub use file_lock::lock_file;
pub use founding::{FoundingError, FoundingRound};
pub use operations::{TransferRecords, is_registered_alias};
pub use outcome_stream::DecidedBlock;
pub use outcome_watch::{OutcomeSubscription, OutcomeWatch, TransferOutcome};
pub use parallel::map_in_parallel;
pub use period::{EntrySelection, PeriodReader};
pub use renewal::needs_renewal;
pub use selection_error::SelectionError;
pub use signer::Signer;
pub use statement::{StatementPage, StatementReader};
pub use stream_position::StreamPosition;
