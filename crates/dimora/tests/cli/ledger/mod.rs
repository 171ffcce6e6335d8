//! The `dimora ledger` commands.

pub mod reports;
pub mod watch;
