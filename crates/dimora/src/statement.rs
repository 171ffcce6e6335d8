//! `dimora account statement`: one page as text or JSON, or a whole range as a file.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use dimora_client::{Cursor, EntrySelection};
use dimora_gateway::account::{Entry, StatementPage};
use dimora_gateway::banks::BankResolver;
use dimora_gateway::export::{StatementError, StatementExport, StatementFormat};
use dimora_gateway::time::parse_period_bound;
use dimora_types::{Currency, Timestamp};

use crate::exit::ExitStatus;
use crate::files::OutputFile;
use crate::options::ClientOptions;
use crate::output::{Output, print_line, print_text};

/// Print or export one account's entries, oldest first
#[derive(Args)]
#[command(after_help = "Example:
  dimora account statement --cluster demo/cluster.toml --key demo/banks/bank-1.key --after 100
  dimora account statement --cluster demo/cluster.toml --key demo/banks/bank-1.key \\
    --from 2027-01-07 --to 2027-01-08 --format camt053 --output statement.xml")]
pub struct Command {
    /// The account's currency
    #[arg(long, default_value = "EUR")]
    currency: Currency,
    /// Start after the entry with this sequence number
    #[arg(long, value_name = "SEQUENCE", default_value_t = 0)]
    after: u64,
    /// Start after the `cursor` of an earlier page, or of a credit. Unlike --after, it is refused
    /// in another history of the account
    #[arg(long)]
    cursor: Option<Cursor>,
    /// End with the entry with this sequence number
    #[arg(long, value_name = "SEQUENCE", conflicts_with = "to")]
    through: Option<u64>,
    /// Start at this date (UTC) or RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_period_bound)]
    from: Option<Timestamp>,
    /// End before this date (UTC) or RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_period_bound)]
    to: Option<Timestamp>,
    /// Print at most this many entries
    #[arg(
        long,
        value_name = "COUNT",
        default_value_t = 1000,
        conflicts_with = "format"
    )]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    limit: u32,
    /// Export every selected entry in this format
    #[arg(long)]
    format: Option<Format>,
    /// Write the export to this new file instead of standard output
    #[arg(long, value_name = "FILE", requires = "format")]
    output: Option<PathBuf>,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Csv,
    #[value(alias = "camt.053")]
    Camt053,
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        ensure!(
            !output.is_json || self.format.is_none(),
            "--json and --format exclude each other"
        );
        let (client, _) = self.client.create_bank_client().await?;
        let banks = BankResolver::new(self.client.create_keyring(client)?);
        let selection = EntrySelection {
            cursor: self.cursor.unwrap_or_default(),
            after: self.after,
            through: self.through,
            from: self.from,
            to: self.to,
        };
        let format = match self.format {
            Some(Format::Csv) => StatementFormat::Csv,
            Some(Format::Camt053) => StatementFormat::Camt053,
            None => {
                let page =
                    StatementPage::read(&banks, self.currency, &selection, self.limit as usize);
                return print_page(&page.await.map_err(StatementError::from)?, output);
            }
        };
        let mut file = self
            .output
            .as_deref()
            .map(OutputFile::create_private)
            .transpose()?;
        let export = StatementExport::open(&banks, self.currency, &selection, format).await;
        let mut export = export.map_err(|error| match error {
            StatementError::OpenPeriod { .. } => ExitStatus::Unknown.into_error(error),
            error => error.into(),
        })?;
        while let Some(text) = export.read_text().await? {
            match &mut file {
                Some(file) => file.append(text.as_bytes())?,
                None => print_text(text)?,
            }
        }
        file.map_or(Ok(()), |file| file.commit(&[]))
    }
}

fn print_page(page: &StatementPage, output: Output) -> Result<()> {
    if output.is_json {
        return output.print(page, "");
    }
    let StatementPage {
        currency,
        opening_balance,
        closing_balance,
        ..
    } = page;
    print_line(format_args!("Opening balance {opening_balance} {currency}"))?;
    page.entries
        .iter()
        .map(format_entry)
        .try_for_each(print_line)?;
    print_line(format_args!("Closing balance {closing_balance} {currency}"))?;
    if page.is_period_open {
        print_line("The period has not ended, so it may get more entries.")?;
    }
    if page.next_after.is_some() {
        print_line(format_args!("More follows: --cursor {}", page.cursor))?;
    }
    Ok(())
}

pub fn format_entry(entry: &Entry) -> String {
    let Entry {
        sequence,
        time,
        kind,
        direction,
        id,
        amount,
        currency,
        balance,
        ..
    } = entry;
    let counterparty = entry.counterparty.as_deref().unwrap_or("operators");
    let line = format!(
        "{sequence:>6} {time} {kind:<11} {direction:<6} {amount:>14} {currency} \
         {counterparty:<12} balance {balance} {id}"
    );
    let mut parts = vec![line];
    parts.extend((entry.text_id.as_ref()).map(|it| format!("(id {it:?})")));
    parts.extend(entry.text_id_error.map(|it| format!("(id: {it})")));
    // Another bank wrote this text, so it is quoted and escaped.
    parts.extend((!entry.reference.is_empty()).then(|| format!("{:?}", entry.reference)));
    parts.extend(entry.details_error.map(str::to_owned));
    parts.extend((entry.return_of.as_ref()).map(|it| format!("of {} {}", it.id, it.reason)));
    parts.extend(entry.reason.map(str::to_owned));
    parts.extend(entry.iso_reason.clone());
    parts.join(" ")
}
