//! Software that runs at a member bank: payment file import, reports and statements.

pub mod export;
pub mod import;
pub mod report;
pub mod time;
