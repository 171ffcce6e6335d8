//! `dimora account`: a bank's balances, statements and incoming credits, all verified.

use std::time::Duration;

use clap::{Args, Subcommand};
use dimora_client::Cursor;
use dimora_gateway::account::{Account, AccountList, Entry};
use dimora_gateway::banks::BankResolver;
use dimora_gateway::feed::{EntryFeed, EntryFeedEvent, select_filter};
use serde::Serialize;

use crate::details_key;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::ClientOptions;
use crate::output::{Output, print_diagnostic};
use crate::statement::{self, format_entry};

pub const BALANCE_EXAMPLE: &str =
    "Example:\n  dimora account balance --cluster demo/cluster.toml --key demo/banks/bank-1.key";

const WATCH_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum Command {
    /// Print the balance of each account
    #[command(after_help = BALANCE_EXAMPLE)]
    Balance(ClientOptions),
    Statement(statement::Command),
    /// Print incoming credits as they arrive, each with the cursor to resume from
    #[command(after_help = "Example:
  dimora account watch --cluster demo/cluster.toml --key demo/banks/bank-2.key --cursor \"$cursor\"")]
    Watch(WatchOptions),
    DetailsKey(details_key::Command),
}

#[derive(Args)]
pub struct WatchOptions {
    /// Resume after this cursor, as a line has printed it; `start` replays every credit
    #[arg(long, default_value = "start")]
    cursor: Cursor,
    /// Skip the credits that have arrived so far
    #[arg(long, conflicts_with = "cursor")]
    from_now: bool,
    /// Exit after this many credits
    #[arg(long, value_name = "COUNT")]
    count: Option<u64>,
    /// Also print the first cursor, and each cursor that has passed only debits. Use it if the nodes
    /// prune, since an earlier cursor stops working once they prune those debits
    #[arg(long)]
    all_cursors: bool,
    /// Also print the entries in which this bank is the payer, such as the outcome of an instant payment
    #[arg(long)]
    debits: bool,
    #[command(flatten)]
    client: ClientOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Balance(options) => print_balances(&options, output).await?,
            Self::Statement(command) => command.run(output).await?,
            Self::DetailsKey(command) => command.run(output).await?,
            Self::Watch(options) => watch_credits(options, output).await?,
        }
        Ok(ExitStatus::Success)
    }
}

async fn print_balances(options: &ClientOptions, output: Output) -> anyhow::Result<()> {
    let AccountList {
        accounts,
        is_suspended,
        ..
    } = AccountList::read(&options.create_bank_client().await?.0).await?;
    let format_row = |[currency, balance, reserved, limit, available]: [&str; 5]| {
        format!("{currency:<8} {balance:>20} {reserved:>16} {limit:>16} {available:>20}")
    };
    let mut lines = vec![format_row([
        "currency",
        "balance",
        "reserved",
        "credit limit",
        "available",
    ])];
    lines.extend(accounts.iter().map(|account| {
        let Account {
            currency,
            balance,
            reserved,
            credit_limit,
            available,
            ..
        } = account;
        format_row([currency, balance, reserved, credit_limit, available])
    }));
    if is_suspended {
        lines
            .push("The operators have suspended this bank: it can neither pay nor be paid.".into());
    }
    output.print(&accounts, lines.join("\n"))
}

async fn watch_credits(options: WatchOptions, output: Output) -> anyhow::Result<()> {
    let (client, _) = options.client.create_bank_client().await?;
    let cursor = if options.from_now {
        client.get_latest_cursor().await?
    } else {
        options.cursor
    };
    let print_cursor = |cursor: &Cursor| match options.all_cursors {
        true => output.print(
            &serde_json::json!({ "kind": "cursor", "cursor": cursor.to_string() }),
            format_args!("cursor {cursor}"),
        ),
        false => Ok(()),
    };
    print_cursor(&cursor)?;
    let banks = BankResolver::new(options.client.create_keyring(client)?);
    let mut feed = EntryFeed::new(
        banks,
        cursor,
        select_filter(options.debits),
        None,
        Entry::from,
    );
    let mut credit_count = 0;
    while options.count.is_none_or(|count| credit_count < count) {
        match feed.read_event().await {
            Ok(EntryFeedEvent::Entry(entry, cursor)) => {
                let cursor = cursor.to_string();
                let text = format!("{} cursor {cursor}", format_entry(&entry));
                output.print(&CreditReport { entry, cursor }, text)?;
                credit_count += 1;
            }
            Ok(EntryFeedEvent::Cursor(cursor)) => print_cursor(&cursor)?,
            Ok(EntryFeedEvent::Deadline) => break,
            Err(error) if error.is_retryable() => {
                print_diagnostic(format_args!("warning: {error}; retrying"));
                tokio::time::sleep(WATCH_RETRY_DELAY).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

#[derive(Serialize)]
struct CreditReport {
    #[serde(flatten)]
    entry: Entry,
    cursor: String,
}
