//! The `dimora` binary, run as a user runs it, with real node processes on loopback.

mod administration;
mod bad_input;
mod cluster_file;
mod deduplication;
mod deployment;
mod fixture;
mod gateway;
mod guide;
mod import;
mod iso20022;
mod ledger;
mod monitoring;
mod outages;
mod payments;
mod procedures;
mod resume;
mod secrets;
mod slow_link;
mod statements;
mod storage;
mod watchdog;
