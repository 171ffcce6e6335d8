//! A node's service to the banks' clients.

pub mod account_queries;
mod client_threads;
mod connection_limits;
mod fair_shares;
mod key_updates;
mod late_replies;
mod ledger_queries;
mod receipt_paths;
mod service;
pub mod settlement;
