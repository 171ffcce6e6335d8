//! Open-loop load through the client library, with one client and one key per bank.
//!
//! The banks are divided among generator processes, because each may connect to every node and a
//! process has a limited number of file descriptors. A generator has one thread that signs and one
//! for everything else.

mod arrivals;
mod bank;
#[cfg(test)]
mod bank_tests;
mod connector;
mod generator;
mod pool;
mod recorder;
mod schedule;
#[cfg(test)]
mod tests;

pub use generator::run_generator;
pub use pool::{BankPlacement, GeneratorPool};
