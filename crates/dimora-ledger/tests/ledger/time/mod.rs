//! Ledger time under errors of the nodes' clocks.

mod clock_errors;
mod expiring_attempts;
pub mod fixture;
mod reservations;
mod true_time;
