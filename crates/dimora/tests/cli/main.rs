//! The `dimora` binary, run as a user runs it, with real node processes on loopback.

mod bad_input;
mod deployment;
mod fixture;
mod guide;
mod gateway;
mod gateway_fixture;
mod import;
mod outages;
mod payments;
mod watchdog;
