//! Files that the bank receives: status reports, account statements and incoming messages.

mod csv;
mod details_writer;
mod incoming;
mod remittance;
mod statement;
mod statement_export;
mod status_report;
mod transaction_details;
mod transaction_status;
mod xml;

pub use csv::{append_row, escape_formula};
pub use incoming::{
    IncomingMessage, build_incoming_message, build_notification, has_incoming_message,
};
pub use statement::{StatementBuilder, StatementFormat, StatementSummary};
pub use statement_export::{StatementError, StatementExport};
pub use status_report::{ReportBuilder, ReportFormat, is_status_report};
pub(crate) use transaction_details::derive_credit_reference;
pub use transaction_status::{TransactionStatus, format_message_refusal, format_status_report};
