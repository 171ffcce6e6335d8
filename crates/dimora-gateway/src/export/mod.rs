//! Files that the bank receives: status reports and account statements.

mod csv;
mod statement;
mod statement_export;
mod status_report;
mod transaction_details;
mod xml;

pub use csv::{append_row, escape_formula};
pub use statement::{StatementBuilder, StatementFormat, StatementSummary};
pub use statement_export::{StatementError, StatementExport};
pub use status_report::{ReportBuilder, ReportFormat, is_status_report};
