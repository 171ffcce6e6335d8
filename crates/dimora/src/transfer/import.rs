//! `dimora transfer import`: checks a whole payment file, then pays it.

use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_client::{Client, read_wall_clock};
use dimora_gateway::banks::BankResolver;
use dimora_gateway::import::{
    DecimalSeparator, Encoding, ImportOptions, Instruction, PaymentFile, Submission,
};
use dimora_types::{Currency, Timestamp, convert_to_ms};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use super::import_report::Reporter;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::options::{ClientOptions, DryRunClientOptions};
use crate::output::{Output, format_time, print_diagnostic, print_line, print_text};
use crate::signals::wait_for_termination;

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
    /// The encoding of a file without a byte order mark, such as windows-1252 [default: UTF-8]
    #[arg(long)]
    encoding: Option<Encoding>,
    /// Pay a file that is older than the id window, even though it may have been paid before
    #[arg(long)]
    allow_old_file: bool,
    #[command(flatten)]
    client: DryRunClientOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        let context = || format!("cannot import {}", self.file.display());
        let input = File::open(&self.file).with_context(context)?;
        match &self.client.0 {
            Some(options) => self.pay_file(input, options, output).await,
            None => print_instructions(self.check_file(input).with_context(context)?, output),
        }
    }

    fn check_file(&self, input: File) -> Result<PaymentFile> {
        let &Self {
            encoding,
            decimal_separator,
            currency,
            ..
        } = self;
        let options = ImportOptions {
            encoding,
            decimal_separator,
            currency,
        };
        let progress = start_progress(
            input.metadata()?.len(),
            "Checking {wide_bar} {bytes}/{total_bytes}",
        )?;
        Ok(PaymentFile::read(progress.wrap_read(input), &options)?)
    }

    async fn pay_file(
        &self,
        input: File,
        options: &ClientOptions,
        output: Output,
    ) -> CommandResult {
        let context = || format!("nothing was sent from {}", self.file.display());
        let (client, _) = options.create_bank_client()?;
        let metadata = input.metadata()?;
        let created_at = self
            .get_creation_time(&metadata, &client)
            .with_context(context)?;
        let file = self.check_file(input).with_context(context)?;
        let report_file = self
            .report
            .as_deref()
            .map(|path| create_report_file(path, &metadata));
        let mut reporter = Reporter::new(file.format(), report_file.transpose()?, output);
        let transfer_count = file.transfer_count();
        let submission = Submission::prepare(&BankResolver::new(client), file, created_at).await;
        let mut submission = submission.with_context(context)?;

        let progress = start_progress(
            transfer_count,
            "Paying {wide_bar} {human_pos}/{human_len}, {eta} left",
        )?;
        let send_all = async {
            while let Some(results) = submission.send_next_requests().await? {
                progress.suspend(|| reporter.add_results(&results))?;
                progress.inc(results.len() as u64);
            }
            progress.finish_and_clear();
            reporter.finish_report(submission.counts())
        };
        let result = tokio::select! {
            // The signal handlers are installed before anything is sent.
            biased;
            _ = wait_for_termination() => Err(anyhow::anyhow!("interrupted")),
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
            ExitStatus::Unknown
        });
        if status == ExitStatus::Unknown {
            print_diagnostic("Run the same command again: it pays each transfer at most once.");
        }
        Ok(status)
    }

    /// The ledger forgets an id after the id window. A transfer is dated by its file, so that an
    /// old file can never be paid a second time by accident.
    fn get_creation_time(&self, metadata: &Metadata, client: &Client) -> Result<Timestamp> {
        let (now, window) = (read_wall_clock(), client.cluster().id_window());
        if self.allow_old_file || !metadata.is_file() {
            return Ok(now);
        }
        let since_epoch = metadata.modified()?.duration_since(SystemTime::UNIX_EPOCH);
        let modified_at = Timestamp(convert_to_ms(since_epoch.unwrap_or_default())).min(now);
        ensure!(
            now.duration_since(modified_at) < window,
            "it was last modified at {}, and the ledger detects a repeated id only for {}; if the \
             statement shows that the file is unpaid, pass --allow-old-file",
            format_time(modified_at),
            humantime::format_duration(window)
        );
        Ok(modified_at)
    }
}

fn create_report_file(path: &Path, input: &Metadata) -> Result<OutputFile> {
    let is_input = path
        .metadata()
        .is_ok_and(|other| (other.dev(), other.ino()) == (input.dev(), input.ino()));
    ensure!(
        !is_input,
        "--report {} would overwrite the payment file",
        path.display()
    );
    OutputFile::create(path)
}

/// The bar is drawn only if standard error is a terminal.
fn start_progress(length: u64, template: &str) -> Result<ProgressBar> {
    let bar = ProgressBar::new(length).with_finish(ProgressFinish::AndClear);
    Ok(bar.with_style(ProgressStyle::with_template(template)?))
}

fn print_instructions(file: PaymentFile, output: Output) -> CommandResult {
    let transfer_count = file.transfer_count();
    for (instruction, number) in file.into_instructions()?.zip(1..) {
        let Instruction {
            id,
            payee,
            amount,
            currency,
            reference,
            ..
        } = instruction?;
        let amount = amount.format(currency);
        if output.is_json {
            let item = json!({ "id": id, "payee": payee, "amount": amount, "currency": currency, "reference": reference });
            let opening = if number == 1 { "[" } else { "" };
            let closing = if number == transfer_count { "]" } else { "," };
            print_text(format!("{opening}{item}{closing}\n"))?;
        } else {
            print_line(format!(
                "{id} {payee:<12} {amount:>14} {currency} {reference:?}"
            ))?;
        }
    }
    if !output.is_json {
        print_line(format_args!(
            "Valid transfers: {transfer_count}. Nothing was sent, and payees were not looked up."
        ))?;
    }
    Ok(ExitStatus::Success)
}
