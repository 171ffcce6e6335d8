//! A node's service to the banks' clients.

mod client_threads;
mod fair_shares;
mod late_replies;
mod ledger_queries;
mod receipt_paths;
pub mod service;
pub mod settlement;
