//! The `dimora ledger` commands.

mod completeness;
mod cut_off;
mod interruptions;
pub mod reports;
pub mod watch;
