//! Ledger time under errors of the nodes' clocks.

mod clock_errors;
mod true_time;
