//! Open-loop load through the client library, with one client and one key per bank.
//!
//! The banks are divided among generator processes, because a thread serves a limited rate and a
//! process has a limited number of file descriptors. A generator has one thread that signs, unless
//! the load is presigned, and one for everything else.

mod arrivals;
mod bank;
#[cfg(test)]
mod bank_tests;
mod connector;
mod generator;
mod pool;
mod presign;
mod recorder;
mod requests;
mod schedule;
mod shards;
mod submitter;
#[cfg(test)]
mod tests;

pub use generator::run_generator;
pub use pool::{BankPlacement, GeneratorPool};
pub use presign::{check_presign_age, check_presign_memory};

/// Ends the generator on an error in a thread, task or callback that has no caller to return it to.
fn exit_on_error(result: anyhow::Result<()>) {
    if let Err(error) = result {
        eprintln!("error: cannot build a request: {error:#}");
        std::process::exit(2);
    }
}
