//! `dimora account statement`: one page as text or JSON, or a whole range as a file.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use dimora_gateway::account::StatementPage;
use dimora_gateway::entry::Entry;
use dimora_gateway::export::{
    DEFAULT_PAGE_SIZE, EntrySelection, PageRequest, StatementExport, StatementFormat,
};
use dimora_gateway::time::parse_time;
use dimora_types::{Currency, Timestamp};

use crate::files::OutputFile;
use crate::options::ClientOptions;
use crate::output::{Output, print_diagnostic, print_line, print_text};
use crate::session::SecretOptions;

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
    /// Start at this date (UTC) or RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<Timestamp>,
    /// End before this date (UTC) or RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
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
    /// The most entries in one camt.053 file; page 2 of --output NAME.xml is NAME.2.xml
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_PAGE_SIZE, requires = "format")]
    page_size: NonZeroU32,
    #[command(flatten)]
    secret: SecretOptions,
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
        let session = self.secret.create_session(client, &self.client.key)?;
        let selection = EntrySelection {
            after: self.after,
            from: self.from,
            to: self.to,
        };
        let format = match self.format {
            Some(Format::Csv) => StatementFormat::Csv,
            Some(Format::Camt053) => StatementFormat::Camt053,
            None => {
                let page =
                    StatementPage::read(&session, self.currency, selection, self.limit as usize);
                return print_page(&page.await?, output);
            }
        };
        let mut page = PageRequest {
            size: self.page_size,
            cursor: None,
        };
        // No page appears unless all have been read.
        let mut files = Vec::new();
        loop {
            let path = self.output.as_deref().map(|path| get_page_path(path, page));
            let mut file = path
                .as_deref()
                .map(OutputFile::create_private)
                .transpose()?;
            let mut export =
                StatementExport::open(&session, self.currency, selection, format, page).await?;
            ensure!(
                file.is_some() || export.next_page.is_none(),
                "the statement has over {} entries; pass --output for one file per page, or a greater --page-size",
                page.size
            );
            while let Some(text) = export.read_text().await? {
                match &mut file {
                    Some(file) => file.append(text.as_bytes())?,
                    None => print_text(text)?,
                }
            }
            files.extend(file);
            page.cursor = export.next_page;
            if page.cursor.is_none() {
                break;
            }
        }
        let page_count = files.len();
        files.into_iter().try_for_each(|file| file.commit(&[]))?;
        if page_count > 1 {
            print_diagnostic(format_args!("Wrote {page_count} files, one per page."));
        }
        Ok(())
    }
}

fn get_page_path(path: &Path, page: PageRequest) -> PathBuf {
    let Some(cursor) = page.cursor else {
        return path.to_owned();
    };
    (path.with_extension(cursor.number.to_string()))
        .with_added_extension(path.extension().unwrap_or_default())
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
    page.next_after.map_or(Ok(()), |after| {
        print_line(format_args!("More follows: --after {after}"))
    })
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
    let mut line = format!(
        "{sequence:>6} {time} {kind:<11} {direction:<6} {amount:>14} {currency} \
         {counterparty:<12} balance {balance} {id}"
    );
    if let Some(expires_at) = &entry.expires_at {
        line += &format!(" until {expires_at}");
    }
    if let Some((reason, code)) = entry.reason.zip(entry.iso_reason) {
        line += &format!(" {reason} ({code})");
    }
    if let Some(original) = &entry.return_of {
        line += &format!(" returns {} ({})", original.id, original.reason);
    }
    // Another bank wrote these texts, so they are quoted and escaped.
    if !entry.reference.is_empty() {
        line += &format!(" {:?}", entry.reference);
    }
    if let Some(details) = &entry.details {
        let json = String::from_utf8_lossy(&details.to_bytes()).into_owned();
        let parts: Vec<_> = json
            .split('"')
            .map(|part| part.escape_debug().to_string())
            .collect();
        line += &format!(" {}", parts.join("\""));
    }
    line.extend(entry.details_error.map(|error| format!(" {error}")));
    line
}
