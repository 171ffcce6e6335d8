//! A cluster on loopback ports that the system chooses, and a raw client connection.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClusterContext, FoundingRound, read_wall_clock};
use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_node::{Hooks, Node, NodeConfig};
use dimora_transport::{
    Acceptor, Channel, ConnectFuture, Connection, Connector, Dialer, Endpoint, TcpConnector,
    TransportError, VersionRange,
};
use dimora_types::{
    Amount, Answer, BankId, ClientMessage, ClusterSpec, Currency, MAX_CLIENT_MESSAGE_BYTES,
    MAX_PEER_MESSAGE_BYTES, NodeId, NodeMessage, NodeQuery, Operation, Receipt, Refusal,
    RetentionRule, SecretKey, SignedRequest, Submitter, Transfer, TransferId,
};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::core_reports::CoreReports;

pub const NODE_COUNT: u8 = 4;

/// It only ends a test that hangs. No test asserts a speed.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Connects to the address at which a node listens at present.
#[derive(Default)]
struct AddressBook(Mutex<HashMap<NodeId, SocketAddr>>);

impl Connector for AddressBook {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        let address = self
            .0
            .lock()
            .unwrap()
            .get(&endpoint.node)
            .map(SocketAddr::to_string);
        Box::pin(async move {
            let address = address.ok_or(io::ErrorKind::ConnectionRefused)?;
            TcpConnector
                .connect(
                    &Endpoint {
                        address,
                        ..endpoint.clone()
                    },
                    channel,
                )
                .await
        })
    }
}

pub struct Cluster {
    pub spec: TestCluster,
    nodes: HashMap<u8, Node>,
    core_reports: HashMap<u8, Arc<CoreReports>>,
    addresses: Arc<AddressBook>,
    directory: TempDir,
}

impl Cluster {
    /// Starts no node.
    pub fn create() -> Self {
        // Each test chooses which nodes prune, and how much.
        let retention = RetentionRule {
            keep_log_mib: Some(0),
            ..RetentionRule::default()
        };
        Self {
            spec: TestCluster::from_spec(ClusterSpec {
                retention: Some(retention),
                ..TestCluster::build_spec(NODE_COUNT, 3)
            }),
            nodes: HashMap::new(),
            core_reports: HashMap::new(),
            addresses: Arc::default(),
            directory: TempDir::new().unwrap(),
        }
    }

    pub async fn start() -> Self {
        Self::start_with(|_, _, _| {}).await
    }

    /// Starts every node after `customize` has seen its index, configuration and hooks.
    pub async fn start_with(customize: impl Fn(u8, &mut NodeConfig, &mut Hooks)) -> Self {
        let mut cluster = Self::create();
        for index in 0..NODE_COUNT {
            cluster.start_node_with(index, |config, hooks| customize(index, config, hooks));
        }
        cluster.found_ledger().await;
        cluster.wait_until_ready().await;
        cluster
    }

    pub fn build_config(&self, index: u8) -> NodeConfig {
        let path = self.directory.path().join(format!("node-{index}"));
        let key = get_node_key(index);
        let mut config = NodeConfig::new(Arc::new(self.spec.file.clone()), key, path).unwrap();
        // The default depends on the machine, and the tests must cover one shard and several.
        config.client_thread_count = NonZeroUsize::new([3, 1][usize::from(index % 2)]).unwrap();
        config.http_address = Some("127.0.0.1:0".parse().unwrap());
        config
    }

    pub fn start_node(&mut self, index: u8) {
        self.start_node_with(index, |_, _| {});
    }

    pub fn start_node_with(
        &mut self,
        index: u8,
        customize: impl FnOnce(&mut NodeConfig, &mut Hooks),
    ) {
        let mut config = self.build_config(index);
        let mut hooks = Hooks {
            connector: self.addresses.clone(),
            ..Hooks::default()
        };
        customize(&mut config, &mut hooks);
        (self.core_reports).insert(index, CoreReports::attach(&mut hooks));
        let node = Node::start(config, hooks).unwrap();
        self.addresses
            .0
            .lock()
            .unwrap()
            .insert(NodeId(index), node.listen_address());
        self.nodes.insert(index, node);
    }

    pub fn take_node(&mut self, index: u8) -> Node {
        self.addresses.0.lock().unwrap().remove(&NodeId(index));
        self.nodes.remove(&index).unwrap()
    }

    pub fn stop_node(&mut self, index: u8) {
        self.take_node(index).stop().unwrap();
    }

    pub fn get_node(&self, index: u8) -> &Node {
        &self.nodes[&index]
    }

    /// Returns a round that asks only the running nodes.
    pub fn create_founding_round(&self) -> FoundingRound {
        let mut round = FoundingRound::new(self.spec.file.clone()).unwrap();
        round.client_config.connector = self.addresses.clone();
        round.ignored_nodes = (0..NODE_COUNT)
            .filter(|index| !self.nodes.contains_key(index))
            .map(NodeId)
            .collect();
        round
    }

    pub async fn found_ledger(&self) {
        let round = self.create_founding_round();
        round.found_ledger(&get_operator_keys()).await.unwrap();
    }

    /// Waits until every running node votes and sees all the others vote. A node without its journal
    /// needs about 1,050 blocks, at the disk's speed, so the limit is in blocks while they advance.
    pub async fn wait_until_ready(&self) {
        const STEP_BLOCK_COUNT: u64 = 128;
        const MAX_STEP_COUNT: u64 = 24;
        let list_statuses = || self.nodes.values().map(Node::get_status);
        let get_height = || list_statuses().map(|it| it.block_height).min().unwrap_or(0);
        for _ in 0..MAX_STEP_COUNT {
            let (step_height, mut is_ready) = (get_height() + STEP_BLOCK_COUNT, false);
            wait_until("every running node votes", async || {
                is_ready = list_statuses().all(|status| {
                    status.get_own_service().is_some_and(|it| it.is_voting())
                        && status.voting_node_count as usize == self.nodes.len()
                });
                is_ready || get_height() >= step_height
            })
            .await;
            if is_ready {
                return;
            }
        }
        panic!("a node does not vote after {MAX_STEP_COUNT} times {STEP_BLOCK_COUNT} blocks");
    }

    pub fn create_client(&self, bank: u32) -> Client {
        self.create_client_with_key(get_bank_key(bank))
    }

    pub fn create_client_with_key(&self, key: SecretKey) -> Client {
        let config = ClientConfig {
            connector: self.addresses.clone(),
            timeout: TEST_TIMEOUT,
            unavailable_timeout: None,
            ..ClientConfig::default()
        };
        Client::new(ClusterContext::new(self.spec.file.clone()), key, config).unwrap()
    }

    pub async fn dial(
        &self,
        index: u8,
        key: SecretKey,
        channel: Channel,
    ) -> Result<Connection, TransportError> {
        (self.dial_with_versions(index, key, channel, VersionRange::get_supported(channel))).await
    }

    async fn dial_with_versions(
        &self,
        index: u8,
        key: SecretKey,
        channel: Channel,
        versions: VersionRange,
    ) -> Result<Connection, TransportError> {
        let node_key = get_node_key(index).public_key();
        let endpoint = Endpoint {
            node: NodeId(index),
            address: String::new(),
            key: node_key,
        };
        let dialer = Dialer::new(
            *self.spec.file.cluster_id(),
            Arc::new(key),
            self.addresses.clone(),
        );
        dialer
            .with_versions(versions)
            .connect(&endpoint, channel, MAX_CLIENT_MESSAGE_BYTES)
            .await
    }

    pub fn get_connector(&self) -> Arc<dyn Connector> {
        self.addresses.clone()
    }

    /// Listens as the stopped node `index`, and returns the bulk connection of the node `source_index`.
    pub async fn accept_bulk_link(&self, index: u8, source_index: u8) -> Connection {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (self.addresses.0.lock().unwrap()).insert(NodeId(index), address);
        let acceptor = Acceptor::new(*self.spec.file.cluster_id(), Arc::new(get_node_key(index)));
        let source = (get_node_key(source_index).public_key(), Channel::Bulk);
        loop {
            let (socket, _) = listener.accept().await.unwrap();
            if let Ok(incoming) = acceptor.accept(socket, async {}).await
                && (incoming.key, incoming.channel) == source
            {
                return incoming.admit(MAX_PEER_MESSAGE_BYTES).await.unwrap();
            }
        }
    }

    pub async fn connect(&self, index: u8, key: SecretKey) -> RawClient {
        self.connect_with_versions(index, key, VersionRange::CLIENT)
            .await
    }

    pub async fn connect_with_versions(
        &self,
        index: u8,
        key: SecretKey,
        versions: VersionRange,
    ) -> RawClient {
        let connection = self
            .dial_with_versions(index, key, Channel::Client, versions)
            .await
            .unwrap();
        let reports = self.core_reports[&index].clone();
        RawClient(connection, self.addresses.clone(), reports)
    }

    pub fn sign_transfer(&self, payer: u32, payee: u32) -> Arc<SignedRequest> {
        let operation = Operation::Transfers(vec![create_transfer(payee, 1)]);
        self.spec
            .sign_request(Submitter::Bank(BankId(payer)), &operation)
    }
}

/// Returns as many keys as a founding or a command needs.
pub fn get_operator_keys() -> [SecretKey; 2] {
    [0, 1].map(|index| derive_test_key(Submitter::Operator(index)))
}

pub fn get_node_key(index: u8) -> SecretKey {
    derive_test_key(Submitter::Node(NodeId(index)))
}

pub fn get_bank_key(bank: u32) -> SecretKey {
    derive_test_key(Submitter::Bank(BankId(bank)))
}

pub fn create_transfer(payee: u32, minor_units: u64) -> Transfer {
    let (id, amount) = (TransferId::generate(), Amount(minor_units));
    Transfer::new(id, BankId(payee), amount, Currency::EUR, read_wall_clock())
}

pub async fn wait_until(description: &str, mut is_satisfied: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !is_satisfied().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TEST_TIMEOUT, poll)
        .await
        .unwrap_or_else(|_| panic!("timeout before {description}"));
}

/// Speaks the client protocol to one node, without the library's checks and retries.
pub struct RawClient(pub Connection, Arc<AddressBook>, Arc<CoreReports>);

impl RawClient {
    pub async fn receive(&mut self) -> Result<NodeMessage, TransportError> {
        timeout(TEST_TIMEOUT, self.0.reader.read_message())
            .await
            .expect("timeout before a response")
    }

    pub async fn send_request(&mut self, request: Arc<SignedRequest>) {
        let message = ClientMessage::Submit {
            request,
            is_resend: false,
        };
        self.0.writer.write_message(&message).await.unwrap();
    }

    /// Returns the answer to the only request that is outstanding.
    pub async fn receive_receipt(&mut self) -> Result<Receipt, Refusal> {
        match self.receive().await.unwrap() {
            NodeMessage::Receipts {
                certificate,
                mut proofs,
            } => {
                assert_eq!(proofs.len(), 1);
                Ok(Receipt {
                    certificate,
                    proof: proofs.remove(0),
                })
            }
            NodeMessage::Refusal { refusal, .. } => Err(refusal),
            other => panic!("expected a receipt or a refusal, received {other:?}"),
        }
    }

    /// After a pause of this process a node rightly refuses, until it has heard its running peers
    /// again. Only that refusal is repeated, and only if the core has reported the shortage.
    pub async fn submit(&mut self, request: Arc<SignedRequest>) -> Result<Receipt, Refusal> {
        let mut answer = None;
        wait_until("the node hears its running peers", async || {
            let status_count = self.2.count_statuses();
            self.send_request(request.clone()).await;
            let running_count = self.1.0.lock().unwrap().len() as u32;
            !matches!(answer.insert(self.receive_receipt().await),
                Err(Refusal::NoQuorum { voting_node_count, .. })
                    if running_count > 1 && *voting_node_count < running_count
                        && self.2.has_shortage_since(status_count))
        })
        .await;
        answer.unwrap()
    }

    pub async fn query(&mut self, query: NodeQuery) -> Result<Answer, Refusal> {
        self.0
            .writer
            .write_message(&ClientMessage::Query { id: 7, query })
            .await
            .unwrap();
        match self.receive().await.unwrap() {
            NodeMessage::Answer { id: 7, result } => result,
            other => panic!("expected answer 7, received {other:?}"),
        }
    }
}
