//! The state of the banks' side, and the steps that change it.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_dispatch::Dispatcher;
use dimora_service::ConnectionId;
use dimora_types::{BankId, ClientMessage, Digest, NodeId, PublicKey};

use super::frames::{ClientFrame, Direction, NodeFrame};

#[derive(Default)]
pub struct BankState {
    pub(super) clients: Vec<BankClient>,
    /// A bank starts a new client when its key is replaced.
    pub(super) client_indexes: BTreeMap<PublicKey, usize>,
    /// The connections that their clients have not closed.
    pub(super) connections: BTreeMap<ConnectionId, Connection>,
    pub(super) connection_count: u64,
    pub are_offline: bool,
}

pub enum BankStep {
    Tick {
        client_index: usize,
    },
    /// The bank's program submits a request again after a retryable error.
    Retry(Digest),
    Receive(ConnectionId, NodeFrame),
    Retransmit(ConnectionId, Direction),
}

pub struct BankClient {
    pub bank: BankId,
    pub key: PublicKey,
    pub(super) dispatcher: Dispatcher,
    /// By node.
    pub(super) connections: Vec<Option<ConnectionId>>,
    /// The request and the start of each call, by its id.
    pub(super) calls: Vec<(Digest, Duration)>,
    /// The time of the earliest scheduled [`BankStep::Tick`].
    pub(super) next_tick: Duration,
}

pub struct Connection {
    pub client_index: usize,
    pub bank: BankId,
    pub key: PublicKey,
    pub node: NodeId,
    pub(super) host: usize,
    pub(super) incarnation: u64,
    /// The messages that wait for the end of the handshake, or `None` after it.
    pub unsent_messages: Option<Vec<ClientMessage>>,
    pub(super) frames_to_node: Vec<ClientFrame>,
    pub(super) frames_to_client: Vec<NodeFrame>,
}
