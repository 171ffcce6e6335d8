//! Tests of the account state machine through its public interface.

mod admin;
mod authorization;
mod deduplication;
mod fixture;
mod linked;
mod model;
mod node_keys;
mod properties;
mod snapshot;
mod transfers;
mod two_phase;
