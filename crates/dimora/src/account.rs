//! `dimora account`: a bank's balances, statements and incoming credits, all verified.

use std::time::Duration;

use clap::{Args, Subcommand};
use dimora_client::{Client, Cursor};
use dimora_types::{
    AccountEntry, AccountState, Balance, Currency, Direction, Height, MAX_PAGE_ENTRY_COUNT,
    Reference, TransferId,
};
use serde::Serialize;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::ClientOptions;
use crate::output::{Output, format_bank, format_time, print_diagnostic, print_line};

pub const BALANCE_EXAMPLE: &str =
    "Example:\n  dimora account balance --cluster demo/cluster.toml --key demo/banks/bank-1.key";

const WATCH_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum Command {
    /// Print the balance of each account
    #[command(after_help = BALANCE_EXAMPLE)]
    Balance(ClientOptions),
    /// Print one account's entries, oldest first
    #[command(after_help = "Example:
  dimora account statement --cluster demo/cluster.toml --key demo/banks/bank-1.key --after 100")]
    Statement(StatementOptions),
    /// Print incoming credits as they arrive, each with the cursor to resume from
    #[command(after_help = "Example:
  dimora account watch --cluster demo/cluster.toml --key demo/banks/bank-2.key --cursor EUR:12")]
    Watch(WatchOptions),
}

#[derive(Args)]
pub struct StatementOptions {
    /// The account's currency
    #[arg(long, default_value = "EUR")]
    currency: Currency,
    /// Start after the entry with this sequence number
    #[arg(long, value_name = "SEQUENCE", default_value_t = 0)]
    after: u64,
    /// Print at most this many entries
    #[arg(long, value_name = "COUNT", default_value_t = 1000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    limit: u32,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Args)]
pub struct WatchOptions {
    /// Resume after this cursor; `start` replays every credit
    #[arg(long, default_value = "start")]
    cursor: Cursor,
    /// Skip the credits that have arrived so far
    #[arg(long, conflicts_with = "cursor")]
    from_now: bool,
    /// Exit after this many credits
    #[arg(long, value_name = "COUNT")]
    count: Option<u64>,
    #[command(flatten)]
    client: ClientOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Balance(options) => print_balances(&options, output).await?,
            Self::Statement(options) => print_statement(&options, output).await?,
            Self::Watch(options) => watch_credits(options, output).await?,
        }
        Ok(ExitStatus::Success)
    }
}

async fn print_balances(options: &ClientOptions, output: Output) -> anyhow::Result<()> {
    let accounts = options.create_bank_client()?.0.get_accounts().await?.value;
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
    let mut reports = Vec::new();
    for account in accounts {
        let AccountState {
            currency,
            reserved,
            credit_limit,
            entry_count,
            ..
        } = account;
        let balance = account.balance.format(currency);
        let [reserved, limit, available] = [reserved, credit_limit, account.compute_available()]
            .map(|amount| amount.format(currency));
        lines.push(format_row([
            currency.as_str(),
            &balance,
            &reserved,
            &limit,
            &available,
        ]));
        reports.push(json!({
            "currency": currency,
            "balance": balance,
            "reserved": reserved,
            "credit_limit": limit,
            "available": available,
            "entry_count": entry_count,
        }));
    }
    output.print(&reports, lines.join("\n"))
}

async fn print_statement(options: &StatementOptions, output: Output) -> anyhow::Result<()> {
    let (client, _) = options.client.create_bank_client()?;
    let (currency, limit) = (options.currency, options.limit as usize);
    let mut statement = client.open_statement(currency).await?;
    statement.seek_after(options.after)?;
    let mut entries = Vec::new();
    let mut opening_balance = None::<Balance>;
    let closing_balance = loop {
        let page = statement
            .read_page((limit - entries.len()).min(MAX_PAGE_ENTRY_COUNT))
            .await?;
        opening_balance.get_or_insert(page.opening_balance);
        entries.extend(
            page.entries
                .iter()
                .map(|entry| EntryReport::new(&client, entry)),
        );
        if statement.is_finished() || entries.len() == limit {
            break page.closing_balance;
        }
    };
    let opening_balance = opening_balance.unwrap_or(closing_balance).format(currency);
    let closing_balance = closing_balance.format(currency);
    let next_after = (!statement.is_finished()).then_some(statement.position());
    if output.is_json {
        let report = json!({
            "currency": currency,
            "height": statement.height(),
            "opening_balance": opening_balance,
            "closing_balance": closing_balance,
            "entries": entries,
            "next_after": next_after,
        });
        return print_line(report);
    }
    print_line(format_args!("Opening balance {opening_balance} {currency}"))?;
    entries.iter().try_for_each(print_line)?;
    print_line(format_args!("Closing balance {closing_balance} {currency}"))?;
    next_after.map_or(Ok(()), |after| {
        print_line(format_args!("More follows: --after {after}"))
    })
}

async fn watch_credits(options: WatchOptions, output: Output) -> anyhow::Result<()> {
    let (client, _) = options.client.create_bank_client()?;
    let cursor = if options.from_now {
        client.get_latest_cursor().await?
    } else {
        options.cursor
    };
    let mut feed = client.watch_credits(cursor);
    for _ in 0..options.count.unwrap_or(u64::MAX) {
        let credit = loop {
            match feed.read_credit().await {
                Err(error) if error.is_retryable() => {
                    print_diagnostic(format_args!("warning: {error}; retrying"));
                    tokio::time::sleep(WATCH_RETRY_DELAY).await;
                }
                result => break result?,
            }
        };
        let cursor = Some(credit.cursor.to_string());
        let report = EntryReport {
            cursor,
            ..EntryReport::new(&client, &credit.entry)
        };
        output.print(&report, &report)?;
    }
    Ok(())
}

#[derive(Serialize)]
struct EntryReport {
    sequence: u64,
    height: Height,
    time: String,
    kind: &'static str,
    direction: &'static str,
    counterparty: Option<String>,
    id: TransferId,
    amount: String,
    currency: Currency,
    balance: String,
    reference: Reference,
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
}

impl EntryReport {
    fn new(client: &Client, entry: &AccountEntry) -> Self {
        Self {
            sequence: entry.sequence,
            height: entry.height,
            time: format_time(entry.time),
            kind: entry.kind.as_str(),
            direction: match entry.direction {
                Direction::Debit => "debit",
                Direction::Credit => "credit",
            },
            counterparty: entry
                .counterparty
                .map(|bank| format_bank(client.cluster(), bank)),
            id: entry.id,
            amount: entry.amount.format(entry.currency),
            currency: entry.currency,
            balance: entry.balance.format(entry.currency),
            reference: entry.reference,
            cursor: None,
        }
    }
}

impl std::fmt::Display for EntryReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            sequence,
            time,
            kind,
            direction,
            id,
            amount,
            currency,
            balance,
            ..
        } = self;
        let counterparty = self.counterparty.as_deref().unwrap_or("operators");
        write!(
            formatter,
            "{sequence:>6} {time} {kind:<11} {direction:<6} {amount:>14} {currency} \
             {counterparty:<12} balance {balance} {id}"
        )?;
        if !self.reference.is_empty() {
            // Another bank wrote this text, so it is quoted and escaped.
            write!(formatter, " {:?}", self.reference.as_str())?;
        }
        self.cursor
            .as_ref()
            .map_or(Ok(()), |cursor| write!(formatter, " cursor {cursor}"))
    }
}
