//! The path of a request through the production [`dimora_dispatch`] and [`dimora_service`].
//!
//! It replaces the banks of `clients.rs` if `SimulationConfig::real_banks` is set. Operators' commands
//! and the probes of the progress check still go straight to the core.

mod client;
mod connection;
mod service;
mod verifier;

use std::collections::BTreeMap;

use dimora_service::ConnectionId;
use dimora_types::{Digest, PublicKey};

use self::client::BankClient;
use self::connection::{Connection, Direction, NodeFrame};
pub(super) use self::service::{NodeService, ServiceTask};
use super::Simulation;
use crate::violation::CheckResult;

/// The banks' side. Each process has the nodes' side in its [`NodeService`].
#[derive(Default)]
pub(super) struct BankState {
    clients: Vec<BankClient>,
    /// A bank starts a new client when its key is replaced.
    client_indexes: BTreeMap<PublicKey, usize>,
    /// The connections that their clients have not closed.
    connections: BTreeMap<ConnectionId, Connection>,
    connection_count: u64,
    pub are_offline: bool,
}

pub(super) enum BankStep {
    Tick {
        client_index: usize,
    },
    /// The bank's program submits a request again after a retryable error.
    Retry(Digest),
    Receive(ConnectionId, NodeFrame),
    Retransmit(ConnectionId, Direction),
}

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
