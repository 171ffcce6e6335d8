//! Files that the bank receives: status reports and account statements.

mod csv;
mod pagination;
mod statement;
mod statement_export;
mod statement_range;
mod status_report;
mod transaction_details;
mod xml;

pub use csv::{append_row, escape_formula};
pub use pagination::{DEFAULT_PAGE_SIZE, PageCursor, PageRequest};
pub use statement::{PageSummary, StatementBuilder, StatementFormat, StatementSummary};
pub use statement_export::StatementExport;
pub use statement_range::{EntrySelection, StatementError, StatementRange};
pub use status_report::{ReportBuilder, ReportFormat, is_status_report};
pub(crate) use transaction_details::hash_clearing_reference;
