//! The answer to a payment file: the status of each of its transfers, in file order.

use dimora_types::{Timestamp, TransferId};

use super::csv::{append_row, escape_formula};
use super::transaction_status::{TransactionStatus, add_transaction_status, start_status_report};
use super::xml::{XmlBuilder, format_compact_id};
use crate::import::{FileFormat, Instruction};
use crate::report::{Status, StatusCounts, TransferReport};

const CSV_COLUMNS: [&str; 11] = [
    "row",
    "original_id",
    "id",
    "payee",
    "amount",
    "currency",
    "status",
    "reason",
    "is_duplicate",
    "first_status",
    "message",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportFormat {
    Csv,
    /// pacs.002.001.10. It needs the identifiers of an ISO 20022 file.
    Pacs002,
    /// An object with `transfers` and `counts`.
    Json,
}

impl From<FileFormat> for ReportFormat {
    fn from(format: FileFormat) -> Self {
        match format {
            FileFormat::Csv => Self::Csv,
            FileFormat::Iso20022 => Self::Pacs002,
        }
    }
}

/// Returns true if `text` is the start of a CSV or pacs.002 report that includes `id`.
pub fn is_status_report(text: &str, id: TransferId) -> bool {
    if text.starts_with(&CSV_COLUMNS[..3].join(",")) {
        return text.contains(&id.to_string());
    }
    text.contains("<FIToFIPmtStsRpt>") && text.contains(&format_compact_id(id))
}

/// Builds a report in chunks, so that a report of any size can be streamed.
pub struct ReportBuilder(Output);

enum Output {
    Csv(String),
    Pacs002(XmlBuilder),
    Json {
        text: String,
        separator: &'static str,
    },
}

impl ReportBuilder {
    pub fn new(format: ReportFormat, created_at: Timestamp) -> Self {
        Self(match format {
            ReportFormat::Csv => Output::Csv(CSV_COLUMNS.join(",") + "\n"),
            ReportFormat::Pacs002 => Output::Pacs002(start_status_report(created_at)),
            ReportFormat::Json => Output::Json {
                text: "{\"transfers\":[".into(),
                separator: "",
            },
        })
    }

    pub fn add_transfer(&mut self, instruction: &Instruction, report: &TransferReport) {
        match &mut self.0 {
            Output::Csv(text) => add_csv_row(text, instruction, report),
            Output::Pacs002(xml) => {
                let status = TransactionStatus::from_report(report);
                add_transaction_status(xml, &instruction.original, &status);
            }
            Output::Json { text, separator } => {
                text.extend([std::mem::replace(separator, ","), &format_json(report)]);
            }
        }
    }

    pub fn finish_report(&mut self, counts: &StatusCounts) {
        match &mut self.0 {
            Output::Csv(_) => {}
            Output::Pacs002(xml) => xml.close_document(),
            Output::Json { text, .. } => {
                text.extend(["],\"counts\":", &format_json(counts), "}\n"]);
            }
        }
    }

    /// Removes and returns what has been built so far.
    pub fn take_output(&mut self) -> String {
        match &mut self.0 {
            Output::Csv(text) | Output::Json { text, .. } => std::mem::take(text),
            Output::Pacs002(xml) => xml.take_output(),
        }
    }
}

fn format_json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("a struct of strings and numbers is serializable")
}

fn add_csv_row(text: &mut String, instruction: &Instruction, report: &TransferReport) {
    let cells: [&str; CSV_COLUMNS.len()] = [
        &instruction.position.to_string(),
        &*escape_formula(&instruction.original.instruction_id),
        &instruction.id.to_string(),
        &escape_formula(instruction.payee.as_str()),
        &instruction.amount.format(instruction.currency),
        instruction.currency.as_str(),
        report.status.as_str(),
        report.reason.unwrap_or_default(),
        &report.is_duplicate.to_string(),
        report.first_status.map_or("", Status::as_str),
        &escape_formula(report.message.as_deref().unwrap_or_default()),
    ];
    append_row(text, &cells);
}
