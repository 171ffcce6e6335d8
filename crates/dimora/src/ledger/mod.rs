//! `dimora ledger`: what the operators and their auditors read, from the nodes or from a directory.
//!
//! Each command starts from one certified extract of the state, and checks the rest against it.

mod commands;
mod entries;
mod figures;
mod format;
mod id_search;
mod period;
mod positions;
mod report;
mod source;
mod streamed_transfers;
mod transfer_row;
mod transfers;
mod watch;
mod watch_lines;

use clap::Subcommand;

pub use self::figures::format_minor_units;
pub use self::period::format_day;
#[cfg(test)]
pub use self::period::parse_day;
pub use self::positions::format_positions;
pub use self::report::PositionsReport;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::Output;

pub const EXAMPLE: &str = "\
Example:
  export DIMORA_CLUSTER=demo/cluster.toml
  dimora ledger positions --key demo/operators/operator-1.key
  dimora ledger positions --key demo/operators/operator-1.key --day 2027-01-07 --json > close.json
  dimora ledger transfers --data demo/node-0/data --bank bank-1 --format csv
  dimora ledger commands --data demo/node-0/data
  dimora ledger watch --key auditor.key --cursor 812:0:5f1c09e2a7b3d648";

#[derive(Subcommand)]
pub enum Command {
    /// Print every account at the latest certified block, or at a day's cut-off
    #[command(after_help = EXAMPLE)]
    Positions(positions::PositionsOptions),
    /// Search all banks' transfers by bank, id or date
    #[command(after_help = EXAMPLE)]
    Transfers(transfers::TransfersOptions),
    /// Print the administration log
    #[command(after_help = EXAMPLE)]
    Commands(commands::CommandsOptions),
    /// Stream every outcome as JSON lines, as an auditor or an operator
    #[command(after_help = EXAMPLE)]
    Watch(watch::WatchOptions),
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Positions(options) => options.print_positions(output).await?,
            Self::Transfers(options) => options.print_transfers(output).await?,
            Self::Commands(options) => options.print_commands(output).await?,
            Self::Watch(options) => options.print_outcomes().await?,
        }
        Ok(ExitStatus::Success)
    }
}
