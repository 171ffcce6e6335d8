//! Tests of the account state machine through its public interface.

mod admin;
mod aliases;
mod authorization;
mod cosigners;
mod deduplication;
mod evidence;
mod final_commands;
mod fixture;
mod history;
mod linked;
mod model;
mod model_timeline;
mod node_keys;
mod properties;
mod quotas;
mod snapshot;
mod time;
mod transfers;
mod true_time;
mod two_phase;
mod upgrade;
