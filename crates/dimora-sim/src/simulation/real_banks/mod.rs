//! The path of a request through the production [`dimora_dispatch`] and [`dimora_service`].
//!
//! It replaces the banks of `clients.rs` if `SimulationConfig::real_banks` is set. Operators' commands
//! and the probes of the progress check still go straight to the core.

mod bank_state;
mod client;
mod connection;
mod frames;
mod service;
mod service_state;
mod verification_rounds;
mod verifier;

pub(super) use self::bank_state::{BankState, BankStep};
pub(super) use self::service_state::{NodeService, ServiceTask};
use super::Simulation;
use crate::violation::CheckResult;

impl Simulation {
    pub(super) fn run_bank_step(&mut self, step: BankStep) -> CheckResult {
        match step {
            BankStep::Tick { client_index } => self.tick_client(client_index),
            BankStep::Retry(digest) => self.submit_to_client(digest),
            BankStep::Receive(connection, frame) => self.receive_frame(connection, frame),
            BankStep::Retransmit(connection, direction) => {
                self.transmit_frames(connection, direction);
                Ok(())
            }
        }
    }
}
