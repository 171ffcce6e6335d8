//! A node's service to banks: admission, the pending table, receipts and the query queue. It performs no
//! I/O and takes the time as an argument, so the node and the simulator drive the same code.
//!
//! Invariant: each connection that waits for an admitted request gets a receipt or a refusal.
//! A refusal is never an outcome: the request may still settle.

mod admission;
mod api;
mod config;
mod credit;
mod fair_queue;
mod fair_share;
mod gauge;
mod index;
mod lookups;
mod member;
mod pending;
mod query_queue;
mod receipts;
mod service;
mod window;

pub use api::{
    ConnectionId, QueryEvent, QueryId, QueryKind, ServiceEffect, ServiceInput, Submission,
    check_availability,
};
pub use config::{BankLimits, WorkLimits};
pub use gauge::Gauge;
pub use service::BankService;
