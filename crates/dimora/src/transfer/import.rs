//! `dimora transfer import`: checks a whole payment file, then pays it.

use std::fs::{File, Metadata};
use std::io::Seek as _;
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_client::{Client, read_wall_clock};
use dimora_gateway::banks::BankResolver;
use dimora_gateway::business_days::OpenDay;
use dimora_gateway::export::is_status_report;
use dimora_gateway::import::{
    DecimalSeparator, Encoding, ImportError, ImportOptions, PaymentFile, Submission,
};
use dimora_gateway::redating::MAX_RETAINED_LEAD;
use dimora_gateway::time::parse_time;
use dimora_types::{Currency, Day, Timestamp, convert_to_ms};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use super::dry_run::print_instructions;
use super::import_report::{OLD_TRANSFER_ADVICE, Reporter, print_retry_advice};
use crate::duration::format_duration;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::options::{ClientOptions, DryRunClientOptions};
use crate::output::{Output, format_time, print_diagnostic};
use crate::signals::{force_exit_after_interruption, wait_for_interruption};

/// Pay a CSV, pacs.008 or pacs.009 file; running it again pays only what is missing
#[derive(Args)]
#[command(after_help = "Example:
  dimora transfer import payments.csv --dry-run
  dimora transfer import payments.csv --cluster demo/cluster.toml --key demo/banks/bank-1.key

CSV has the columns id, payee, amount, currency and reference.")]
pub struct Command {
    file: PathBuf,
    /// Write each transfer's status here: CSV for CSV, pacs.002 for XML [default: pacs.002 goes to
    /// standard output]
    #[arg(long, value_name = "FILE", conflicts_with = "dry_run")]
    report: Option<PathBuf>,
    /// The currency of CSV rows that have none
    #[arg(long)]
    currency: Option<Currency>,
    /// `point` or `comma`, for CSV amounts that are ambiguous without it
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// The encoding of a file without a byte order mark, such as windows-1252 [default: the one
    /// in an XML declaration, or UTF-8]
    #[arg(long)]
    encoding: Option<Encoding>,
    /// A CSV column or an element of an XML envelope that cannot change a payment; may be repeated
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// When the file was first sent. Without it, the ledger keeps undated ids for good
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    created_at: Option<Timestamp>,
    /// Pay transfers that are dated before the id window. Any that was paid under that date is paid again
    #[arg(long)]
    allow_old_file: bool,
    /// Pay new CSV ids that a spreadsheet would convert, such as dates. A converted copy may pay again
    #[arg(long)]
    allow_ambiguous_ids: bool,
    #[command(flatten)]
    client: DryRunClientOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        let context = || format!("cannot import {}", self.file.display());
        let input = File::open(&self.file).with_context(context)?;
        match &self.client.0 {
            Some(options) => self.pay_file(input, options, output).await,
            None => {
                print_instructions(self.check_file(&input, None).with_context(context)?, output)
            }
        }
    }

    fn check_file(&self, input: &File, open_day: Option<Day>) -> Result<PaymentFile> {
        let options = ImportOptions {
            encoding: self.encoding,
            decimal_separator: self.decimal_separator,
            currency: self.currency,
            ignored_columns: self.ignore_column.clone(),
            created_at: self.created_at,
            allow_old_file: self.allow_old_file,
            allow_ambiguous_ids: self.allow_ambiguous_ids,
            open_day,
        };
        let progress = start_progress(
            input.metadata()?.len(),
            "Checking {wide_bar} {bytes}/{total_bytes}",
        )?;
        Ok(PaymentFile::read(progress.wrap_read(input), &options)?)
    }

    /// Reads the open business day only if a date needs it, or if `input` cannot be read twice.
    async fn check_file_with_ledger(
        &self,
        mut input: &File,
        client: &Client,
    ) -> Result<PaymentFile> {
        if input.metadata()?.is_file() {
            match self.check_file(input, None) {
                Err(error)
                    if error
                        .downcast_ref()
                        .is_some_and(ImportError::is_future_date) =>
                {
                    input.rewind()?;
                }
                result => return result,
            }
        }
        // Without an answer, only a date that has not begun in UTC is refused.
        let open_day = OpenDay::default().read_day(client).await;
        self.check_file(input, open_day.unwrap_or_default())
    }

    async fn pay_file(
        &self,
        input: File,
        options: &ClientOptions,
        output: Output,
    ) -> CommandResult {
        let context = || format!("nothing was sent from {}", self.file.display());
        let (client, _) = options.create_bank_client().await?;
        let metadata = input.metadata()?;
        let (started_at, id_window) = (read_wall_clock(), client.cluster().id_window());
        let file = (self.check_file_with_ledger(&input, &client).await).with_context(context)?;
        let modified_at =
            (self.get_modification_time(&metadata, &file, id_window)).with_context(context)?;
        let report_file = self.report.as_deref().map(|path| {
            OutputFile::create_private_successor(path, |text| {
                is_status_report(text, file.first_id())
            })
        });
        let mut reporter = Reporter::new(file.format(), report_file.transpose()?, output);
        let (transfer_count, ignored_columns) =
            (file.transfer_count(), file.ignored_columns().to_vec());
        let default_time = modified_at.unwrap_or(started_at);
        let prepare_submission = async {
            force_exit_after_interruption(ExitStatus::Unknown)?;
            let banks = BankResolver::new(options.create_keyring(client)?);
            anyhow::Ok(Submission::prepare(&banks, file, default_time).await?)
        };
        // Both waits poll one future, so that no signal is lost between them.
        let mut interruption = pin!(wait_for_interruption());
        let mut submission = tokio::select! {
            // The signal handlers are installed before anything is sent.
            biased;
            _ = &mut interruption => {
                print_diagnostic(format_args!("error: {}: interrupted", context()));
                return Ok(ExitStatus::Unknown);
            }
            result = prepare_submission => result.with_context(context)?,
        };

        if !ignored_columns.is_empty() {
            print_diagnostic(format_args!("Ignored columns: {ignored_columns:?}"));
        }
        let progress = start_progress(
            transfer_count,
            "Paying {wide_bar} {human_pos}/{human_len}, {eta} left",
        )?;
        let send_all = async {
            while let Some(results) = submission.send_next_requests().await? {
                progress.inc(results.len() as u64);
                reporter.add_results(&results, &progress).await?;
            }
            progress.finish_and_clear();
            reporter.finish_report(submission.counts(), id_window).await
        };
        let result = tokio::select! {
            biased;
            _ = interruption => Err(anyhow::anyhow!("interrupted")),
            result = send_all => result,
        };
        // Finishing moves the bar to its end, so the position is read first.
        let answered_count = progress.position();
        progress.finish_and_clear();
        // Part of the file may be paid by now, so no failure is reported as bad input.
        let status = result.unwrap_or_else(|error| {
            print_diagnostic(format_args!(
                "error: {error:#} after {answered_count} of {transfer_count} transfers"
            ));
            print_retry_advice(id_window);
            ExitStatus::Unknown
        });
        Ok(status)
    }

    /// Returns the time of the file's last modification. It is the creation time of an undated
    /// transfer, because the ledger forgets the id of one that was paid before rule version 4.
    fn get_modification_time(
        &self,
        metadata: &Metadata,
        file: &PaymentFile,
        id_window: Duration,
    ) -> Result<Option<Timestamp>> {
        if self.allow_old_file || !metadata.is_file() || file.has_all_dates() {
            return Ok(None);
        }
        let since_epoch = metadata.modified()?.duration_since(SystemTime::UNIX_EPOCH);
        let modified_at = Timestamp(convert_to_ms(since_epoch.unwrap_or_default()));
        let now = read_wall_clock();
        ensure!(
            now.duration_since(modified_at) < id_window,
            "it was last modified at {}, and the ledger detects a repeated id only for {}; \
             {OLD_TRANSFER_ADVICE}",
            format_time(modified_at),
            format_duration(id_window)
        );
        if modified_at.duration_since(now) <= MAX_RETAINED_LEAD {
            return Ok(Some(modified_at));
        }
        ensure!(
            self.created_at.is_some() || !file.has_undated_transfer(),
            "its modification time {} is in the future, so it cannot date the transfers; \
             pass --created-at with the time when the file was first sent",
            format_time(modified_at)
        );
        Ok(None)
    }
}

/// The bar is drawn only if standard error is a terminal.
fn start_progress(length: u64, template: &str) -> Result<ProgressBar> {
    let bar = ProgressBar::new(length).with_finish(ProgressFinish::AndClear);
    Ok(bar.with_style(ProgressStyle::with_template(template)?))
}
