//! Files that the bank receives: status reports and account statements.

mod csv;
mod statement;
mod status_report;
mod xml;

pub use statement::{StatementBuilder, StatementFormat, StatementSummary};
pub use status_report::{ReportBuilder, ReportFormat};
