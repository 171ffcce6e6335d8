//! The `dimora` command. Each command group has a module with a `Command` and its `run`.

mod account;
mod admin;
mod backup;
mod cluster;
mod details_key;
mod duration;
mod exit;
mod files;
mod founding;
mod gateway;
mod keygen;
mod ledger;
mod local;
mod node;
mod options;
mod output;
mod pkcs11;
mod receipt;
mod resume;
mod retention;
mod scratch;
mod signals;
mod statement;
mod status;
mod table;
mod token_thread;
mod transfer;
mod verify;
mod verify_ledger;
mod watchdog;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::exit::{CommandResult, ExitStatus};
use crate::output::{BrokenPipe, Output};

/// The exit code of a process that SIGPIPE ends.
const BROKEN_PIPE_EXIT_CODE: u8 = 141;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A settlement ledger that tolerates slow and hostile nodes.
#[derive(Parser)]
#[command(
    name = "dimora",
    version,
    after_help = "\
Example:
  dimora local start --dir demo
  dimora transfer send --cluster demo/cluster.toml --key demo/banks/bank-1.key --to bank-2 --amount 12.50

Exit codes:
  0 success, 1 rejected or verification failed, 2 bad usage or input,
  3 outcome unknown or cluster unavailable, 4 id in conflict: do not pay again"
)]
struct Arguments {
    /// Print the result as JSON
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "there is one value per process")]
enum Command {
    /// Run a whole cluster on this machine
    #[command(subcommand, after_help = "Example:\n  dimora local start --dir demo")]
    Local(local::Command),
    /// Send, look up and resolve transfers
    #[command(subcommand, after_help = transfer::SEND_EXAMPLE)]
    Transfer(transfer::Command),
    /// Read a bank's balances, statements and incoming credits
    #[command(subcommand, after_help = account::BALANCE_EXAMPLE)]
    Account(account::Command),
    Gateway(gateway::Command),
    Status(status::Command),
    /// List and explain the replacements of the master's primary
    #[command(subcommand, after_help = watchdog::HISTORY_EXAMPLE)]
    Watchdog(watchdog::Command),
    /// Check a file offline, against the cluster file
    #[command(subcommand, after_help = verify::RECEIPT_EXAMPLE)]
    Verify(verify::Command),
    /// Renew receipts after the revocation of a node's key
    #[command(subcommand, after_help = receipt::RENEW_EXAMPLE)]
    Receipt(receipt::Command),
    /// Register, fund and re-key banks, under the signatures of m of the k operators
    #[command(subcommand, after_help = admin::EXAMPLE)]
    Admin(admin::Command),
    /// Read all banks' positions and transfers, and the administration log, as an operator
    #[command(subcommand, after_help = ledger::EXAMPLE)]
    Ledger(ledger::Command),
    Keygen(keygen::Command),
    /// Assemble and inspect a cluster file, and found its ledger
    #[command(subcommand, after_help = cluster::INIT_EXAMPLE)]
    Cluster(cluster::Command),
    /// Found a ledger under the signatures of operators whose keys are offline
    #[command(subcommand, after_help = founding::EXAMPLE)]
    Founding(founding::Command),
    /// Configure and run one node
    #[command(subcommand, after_help = node::RUN_EXAMPLE)]
    Node(node::Command),
    /// Back up and restore a node's ledger
    #[command(subcommand, after_help = backup::CREATE_EXAMPLE)]
    Backup(backup::Command),
    /// Resume the ledger after the loss of more than f disks
    #[command(subcommand, after_help = resume::PLAN_EXAMPLE)]
    Resume(resume::Command),
}

impl Command {
    async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Local(command) => command.run(output).await,
            Self::Transfer(command) => command.run(output).await,
            Self::Account(command) => command.run(output).await,
            Self::Gateway(command) => command.run(output).await,
            Self::Status(command) => command.run(output).await,
            Self::Watchdog(command) => command.run(output).await,
            Self::Verify(command) => command.run(output).await,
            Self::Backup(command) => command.run(output).await,
            Self::Receipt(command) => command.run(output).await,
            Self::Admin(command) => command.run(output).await,
            Self::Ledger(command) => command.run(output).await,
            Self::Keygen(command) => command.run(output),
            Self::Resume(command) => command.run(output),
            Self::Cluster(command) => command.run(output).await,
            Self::Founding(command) => command.run(output).await,
            Self::Node(command) => command.run(output).await,
        }
    }
}

/// A command that needs more than one thread builds a runtime of its own.
#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let Arguments { json, command } = Arguments::parse();
    let status = match command.run(Output { is_json: json }).await {
        Ok(status) => status,
        Err(error) if error.is::<BrokenPipe>() => return ExitCode::from(BROKEN_PIPE_EXIT_CODE),
        Err(error) => {
            output::print_diagnostic(format_args!("error: {error:#}"));
            ExitStatus::from_error(&error)
        }
    };
    ExitCode::from(status as u8)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    fn assert_has_examples(command: &clap::Command) {
        let help = command
            .get_after_help()
            .map(ToString::to_string)
            .unwrap_or_default();
        assert!(
            help.contains("dimora "),
            "`{}` has no example",
            command.get_name()
        );
        command.get_subcommands().for_each(assert_has_examples);
    }

    #[test]
    fn every_command_has_an_example_in_its_help() {
        assert_has_examples(&Arguments::command());
        Arguments::command().debug_assert();
    }
}
