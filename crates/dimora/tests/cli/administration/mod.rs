//! The operators' commands, and changes of the banks' and the nodes' keys.

mod bank_keys;
mod command_batches;
pub mod commands;
pub mod node_replacement;
pub mod quorum_checks;
mod receipt_renewal;
