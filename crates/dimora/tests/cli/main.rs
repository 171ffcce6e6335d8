//! The `dimora` binary, run as a user runs it, with real node processes on loopback.

mod admin;
mod bad_input;
mod cluster_file;
mod deployment;
mod example_client;
mod fixture;
mod format_1;
mod gateway;
mod gateway_fixture;
mod gateway_limits;
mod gateway_streams;
mod guide;
mod import;
mod import_agents;
mod node_replacement;
mod open_files;
mod outages;
mod payments;
mod receipts;
mod repeats;
mod secrets;
mod statements;
mod status_page;
mod storage;
mod watchdog;
