//! Software that runs at a member bank, on top of `dimora-client`: the HTTP gateway, payment file
//! import, and the export of status reports and statements.

pub mod account;
pub mod banks;
pub mod business_days;
mod delivered;
pub mod details;
mod entry_search;
pub mod export;
pub mod feed;
pub mod guards;
pub mod http;
mod id_note;
mod identity;
pub mod import;
mod message_id;
pub mod redating;
pub mod report;
pub mod resolved_entry;
mod spool;
pub mod time;
pub mod two_phase;
mod unicode;
