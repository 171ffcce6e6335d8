//! The answer to a payment file: the status of each of its transfers, in file order.

use dimora_types::{Timestamp, TransferId};

use super::csv::{append_row, escape_formula};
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
/// The length of the schema type `Max105Text`.
const MAX_INFORMATION_CHARACTERS: usize = 105;
const DUPLICATE_MESSAGE: &str = "this id was submitted before, and this submission moved no money";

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
            ReportFormat::Pacs002 => Output::Pacs002(XmlBuilder::start_message(
                "pacs.002.001.10",
                "FIToFIPmtStsRpt",
                created_at,
            )),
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
                xml.add_element("TxInfAndSts", |xml| {
                    add_transaction_status(xml, instruction, report)
                });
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

fn add_transaction_status(
    xml: &mut XmlBuilder,
    instruction: &Instruction,
    report: &TransferReport,
) {
    let original = &instruction.original;
    xml.add_element("OrgnlGrpInf", |xml| {
        xml.add_original_id("OrgnlMsgId", &original.message_id);
        xml.add_original_id("OrgnlMsgNmId", &original.message_name);
    });
    xml.add_original_id("OrgnlInstrId", &original.instruction_id);
    xml.add_original_id("OrgnlEndToEndId", &original.end_to_end_id);
    xml.add_original_id("OrgnlTxId", &original.transaction_id);
    if original.has_uetr {
        xml.add_uetr("OrgnlUETR", instruction.id);
    }
    let status_code = match (report.status, report.first_status) {
        (Status::Settled, _) => "ACSC",
        (Status::Pending, _) => "ACSP",
        (Status::Rejected, _) | (_, Some(Status::Rejected)) => "RJCT",
        // For a conflict a reader would book these details after ACSC, pay again after RJCT, and
        // book the amount as frozen after BLCK. A resend after PDNG pays nothing.
        (Status::Unknown | Status::Conflict, _) => "PDNG",
    };
    xml.add_text("TxSts", status_code);
    if let (Some(reason), Some(message)) = (report.reason, &report.message) {
        xml.add_element("StsRsnInf", |xml| {
            xml.add_text("Rsn/Cd", report.iso_reason.unwrap_or("NARR"));
            xml.add_text("AddtlInf", reason);
            xml.add_limited_text("AddtlInf", message, MAX_INFORMATION_CHARACTERS);
            if let Some(status) = report.first_status {
                xml.add_text("AddtlInf", &format!("first_status={}", status.as_str()));
            }
        });
    }
    if report.is_duplicate && report.status != Status::Conflict {
        xml.add_element("StsRsnInf", |xml| {
            xml.add_text("Rsn/Cd", "DUPL");
            xml.add_text("AddtlInf", "duplicate");
            xml.add_text("AddtlInf", DUPLICATE_MESSAGE);
        });
    }
    xml.add_text("ClrSysRef", &format_compact_id(instruction.id));
}
