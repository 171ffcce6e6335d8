//! Writes the results of an import to the report file, standard output and standard error.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal as _};
use std::time::Duration;

use anyhow::Result;
use dimora_client::ClientErrorKind;
use dimora_gateway::export::{ReportBuilder, ReportFormat};
use dimora_gateway::import::{FileFormat, Instruction};
use dimora_gateway::report::{Status, StatusCounts, TransferReport};
use dimora_types::UnknownReason;
use indicatif::ProgressBar;
use tokio::sync::oneshot;

use super::advice::print_advice;
use crate::duration::format_duration;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::output::{Output, print_diagnostic, print_line, print_text};

/// Further transfers that have not settled appear only in the reports.
const MAX_DIAGNOSTIC_COUNT: usize = 10;

pub const OLD_TRANSFER_ADVICE: &str = "look for each such transfer in the statement, and send a \
    file of only those that it does not show, with --allow-old-file";

pub struct Reporter {
    format: FileFormat,
    file: Option<(ReportBuilder, OutputFile)>,
    stdout: Option<ReportBuilder>,
    diagnostic_count: usize,
    /// The unknown outcomes that no retry resolves, because they are dated before the id window.
    old_transfer_count: u64,
    is_refused: bool,
    reasons: BTreeSet<&'static str>,
    /// The unknown outcomes that the same command resolves.
    retryable_count: u64,
}

impl Reporter {
    pub fn new(format: FileFormat, file: Option<OutputFile>, output: Output) -> Self {
        let start_report = |format| ReportBuilder::new(format, dimora_client::read_wall_clock());
        let stdout_format = match (format, &file) {
            _ if output.is_json => Some(ReportFormat::Json),
            (FileFormat::Iso20022, None) => Some(ReportFormat::Pacs002),
            _ => None,
        };
        Self {
            format,
            file: file.map(|file| (start_report(format.into()), file)),
            stdout: stdout_format.map(start_report),
            diagnostic_count: 0,
            old_transfer_count: 0,
            is_refused: false,
            reasons: BTreeSet::new(),
            retryable_count: 0,
        }
    }

    pub async fn add_results(
        &mut self,
        results: &[(Instruction, TransferReport)],
        progress: &ProgressBar,
    ) -> Result<()> {
        progress.suspend(|| self.print_diagnostics(results));
        let text = self.extend_reports(|builder| {
            results
                .iter()
                .for_each(|(instruction, report)| builder.add_transfer(instruction, report));
        })?;
        match io::stdout().is_terminal() {
            true => progress.suspend(|| print_text(text)),
            false => print_on_thread(text).await,
        }
    }

    fn print_diagnostics(&mut self, results: &[(Instruction, TransferReport)]) {
        for (instruction, report) in results {
            let is_old = report.reason == Some(UnknownReason::CreatedTooLongAgo.as_str());
            self.old_transfer_count += u64::from(is_old);
            let needs_date = report.reason == Some(UnknownReason::DateRequired.as_str());
            self.retryable_count +=
                u64::from(report.status == Status::Unknown && !is_old && !needs_date);
            self.reasons.extend(report.reason);
            self.is_refused |= report.failure == Some(ClientErrorKind::Refused);
            if let (Some(reason), Some(message)) = (report.reason, &report.message)
                && self.diagnostic_count < MAX_DIAGNOSTIC_COUNT
            {
                self.diagnostic_count += 1;
                let (location, status) = (
                    self.format.get_location(instruction.position),
                    report.status.as_str(),
                );
                print_diagnostic(format_args!("{location}: {status} ({reason}): {message}"));
            }
        }
    }

    pub async fn finish_report(
        mut self,
        counts: &StatusCounts,
        id_window: Duration,
    ) -> CommandResult {
        print_on_thread(self.extend_reports(|builder| builder.finish_report(counts))?).await?;
        self.file.map_or(Ok(()), |(_, file)| file.commit(&[]))?;
        let StatusCounts {
            settled,
            rejected,
            unknown,
            conflict,
            duplicate,
            ..
        } = *counts;
        let mut summary = format!("{settled} settled, {rejected} rejected, {unknown} unknown");
        if conflict > 0 {
            summary += &format!(", {conflict} in conflict");
        }
        if duplicate > 0 {
            summary += &format!("; {duplicate} had been submitted before and were not paid again");
        }
        if self.stdout.is_some() {
            print_diagnostic(summary);
        } else {
            print_line(summary)?;
        }
        if rejected > 0 {
            print_diagnostic(
                "To pay a rejected transfer, give it a new id and send it in a file of its own. \
                 Keep the ids of all others.",
            );
        }
        self.reasons.into_iter().for_each(print_advice);
        if self.old_transfer_count > 0 {
            print_diagnostic(format_args!(
                "Transfers dated before the id window: {}. They were not paid now, and may have \
                 been paid then; {OLD_TRANSFER_ADVICE}.",
                self.old_transfer_count
            ));
        }
        if self.is_refused {
            print_diagnostic("A retry fails until the cause of the refusal is removed.");
        }
        if self.retryable_count > 0 {
            print_retry_advice(id_window);
        }
        Ok(match (rejected, conflict, unknown) {
            (0, 0, 0) => ExitStatus::Success,
            (_, 0, 0) => ExitStatus::Rejected,
            (_, _, 0) => ExitStatus::Conflict,
            _ => ExitStatus::Unknown,
        })
    }

    /// Writes to the report file, and returns the text for standard output.
    fn extend_reports(&mut self, extend: impl Fn(&mut ReportBuilder)) -> Result<String> {
        if let Some((builder, file)) = &mut self.file {
            extend(builder);
            file.append(builder.take_output().as_bytes())?;
        }
        Ok(self.stdout.as_mut().map_or_else(String::new, |builder| {
            extend(builder);
            builder.take_output()
        }))
    }
}

/// A full pipe blocks the write, which must hold up neither signals nor requests. The runtime would
/// wait at its shutdown for one of its own blocking threads.
async fn print_on_thread(text: String) -> Result<()> {
    if text.is_empty() {
        return Ok(());
    }
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().spawn(move || sender.send(print_text(text)))?;
    receiver.await?
}

pub fn print_retry_advice(id_window: Duration) {
    print_diagnostic(format_args!(
        "Run the same command again: it pays each transfer at most once. It pays none whose date \
         is over {} old by then.",
        format_duration(id_window)
    ));
}
