//! The operators' commands.

mod aliases;
mod batches;
pub mod commands;
pub mod cosigners;
mod final_commands;
mod node_keys;
