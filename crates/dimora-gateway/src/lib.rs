//! Software that runs at a member bank, on top of `dimora-client`: the HTTP gateway, payment file
//! import, and the export of status reports and statements.

pub mod account;
pub mod banks;
pub mod details;
pub mod entry;
pub mod export;
pub mod feed;
pub mod http;
pub mod import;
pub mod outcome_wait;
pub mod report;
pub mod session;
pub mod time;
