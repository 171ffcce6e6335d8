//! Runs Dimora clusters under load, faults and attacks. `docs/testbed.md` is the manual.
//!
//! A run is one process tree. The runner ([`runner`]) fires the events and shapes the links between
//! nodes. Its children are the nodes ([`node`]) and the load generators ([`load`]). Afterwards
//! [`audit`] reads the ledger, [`checker`] compares it with the [`history`], and [`report`] sums up.

mod affinity;
mod audit;
mod checker;
mod child;
mod clock;
mod commands;
mod demo;
mod deployment;
mod fault_log;
mod history;
mod load;
mod local;
mod network;
mod node;
mod process_usage;
mod progress;
mod remote;
mod report;
mod runner;
mod scenario;
mod terms;
mod thread_usage;
mod trace;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Dimora clusters under load, faults and attacks, and checks what the banks were told.
///
/// Exit codes: 0 if every promise and expectation held, 1 if not, 2 if the run was not possible.
#[derive(Parser)]
#[command(
    version,
    after_help = "Example:\n  dimora-testbed run scenarios/reference.toml"
)]
enum Command {
    /// Shows 13 nodes replacing a slow primary and a censoring one, in about a minute
    #[command(after_help = "Example:\n  dimora-testbed demo")]
    Demo,
    /// Runs a scenario file and checks the history
    #[command(
        after_help = "Example:\n  dimora-testbed run scenarios/slow-master.toml --report report.json"
    )]
    Run(commands::RunArguments),
    /// Writes the keys and configuration of a scenario's cluster for separate machines
    #[command(
        after_help = "Example:\n  dimora-testbed prepare small.toml --dir cluster --addresses a:7400,b:7400,c:7400,d:7400"
    )]
    Prepare(commands::PrepareArguments),
    /// Runs one node of a prepared cluster, and records when each batch passes each phase
    #[command(
        after_help = "Example:\n  dimora-testbed trace --config cluster/node-0/node.toml --output node-0.trace"
    )]
    Trace(trace::TraceArguments),
    #[command(hide = true)]
    Node,
    #[command(hide = true)]
    Generator,
}

/// Returns false if a run had violations.
fn run_command(command: Command) -> Result<bool> {
    match command {
        Command::Demo => return demo::run_demo(),
        Command::Run(arguments) => return commands::run_file(&arguments),
        Command::Prepare(arguments) => commands::prepare_cluster(&arguments)?,
        Command::Trace(arguments) => trace::run_traced_node(&arguments)?,
        Command::Node => {
            child::bind_to_parent()?;
            node::run_node()?;
        }
        Command::Generator => {
            child::bind_to_parent()?;
            load::run_generator()?;
        }
    }
    Ok(true)
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
