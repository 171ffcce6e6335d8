//! Writes the results of an import to the report file, standard output and standard error.

use anyhow::Result;
use dimora_client::ClientErrorKind;
use dimora_gateway::export::{ReportBuilder, ReportFormat};
use dimora_gateway::import::{FileFormat, Instruction};
use dimora_gateway::report::{StatusCounts, TransferReport};
use dimora_types::{Timestamp, UnknownReason};

use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::output::{Output, format_time, print_diagnostic, print_line, print_text};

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
        }
    }

    pub fn add_results(&mut self, results: &[(Instruction, TransferReport)]) -> Result<()> {
        for (instruction, report) in results {
            let is_old = report.reason == Some(UnknownReason::CreatedTooLongAgo.as_str());
            self.old_transfer_count += u64::from(is_old);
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
        self.write_reports(|builder| {
            results
                .iter()
                .for_each(|(instruction, report)| builder.add_transfer(instruction, report));
        })
    }

    pub fn finish_report(
        mut self,
        counts: &StatusCounts,
        retry_deadline: Timestamp,
    ) -> CommandResult {
        self.write_reports(|builder| builder.finish_report(counts))?;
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
        if duplicate > conflict && self.format == FileFormat::Iso20022 {
            print_diagnostic(
                "The ledger compares no customer details. If a duplicate reuses the UETR of another \
                 customer's payment, its creditor was not paid.",
            );
        }
        if conflict > 0 {
            print_diagnostic(
                "An id in conflict belongs to an earlier transfer with other details. Do not pay \
                 it again: `dimora transfer show ID` prints that transfer.",
            );
        }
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
        if unknown > self.old_transfer_count {
            print_retry_advice(retry_deadline);
        }
        Ok(match (rejected, conflict, unknown) {
            (0, 0, 0) => ExitStatus::Success,
            (_, 0, 0) => ExitStatus::Rejected,
            (_, _, 0) => ExitStatus::Conflict,
            _ => ExitStatus::Unknown,
        })
    }

    fn write_reports(&mut self, extend: impl Fn(&mut ReportBuilder)) -> Result<()> {
        if let Some((builder, file)) = &mut self.file {
            extend(builder);
            file.append(builder.take_output().as_bytes())?;
        }
        if let Some(builder) = &mut self.stdout {
            extend(builder);
            print_text(builder.take_output())?;
        }
        Ok(())
    }
}

pub fn print_retry_advice(deadline: Timestamp) {
    print_diagnostic(format_args!(
        "Run the same command again before {}: it pays each transfer at most once.",
        format_time(deadline)
    ));
}
