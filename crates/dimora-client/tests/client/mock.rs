//! Four nodes over real TLS on loopback that share one in-memory ledger, and misbehave on request.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClusterContext, read_wall_clock};
use dimora_ledger::testing::{TestCluster, derive_test_key};
use dimora_ledger::{Ledger, MemoryStore};
use dimora_transport::{Acceptor, TransportError};
use dimora_types::*;
use tokio::net::{TcpListener, TcpStream};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Misbehavior {
    /// A rejection, under the certificate of the true outcome.
    AlteredOutcome,
    /// A rejection, under a certificate with f+1 signatures of the hostile node alone.
    SelfCertified,
    /// The true outcome, under a certificate with invalid signatures.
    BrokenSignatures,
    /// The valid receipt of the previous request.
    StaleReceipt,
    /// The true receipt, twice in one message.
    RepeatedReceipt,
    /// History with another reference, which no balance reveals, invented entry counts, and details
    /// with an altered seal.
    AlteredHistory,
    /// In the answer to every poll, a copy of the bank's last EUR entry as its next one.
    InventedEntry,
    /// In the answer to `NewEntries`, the last EUR entry under every sequence number of two pages.
    RenumberedEntry,
    /// A refusal of every history query, and a claim that there are no entries.
    ConcealedHistory,
    /// No answer to a history query, and no entries in the answer to a poll.
    IgnoredHistory,
    /// `Refusal::NotReady` for every history query, from a correct node that lags.
    LaggingHistory,
    /// An update of the cluster file that only the hostile node has signed.
    ForgedUpdate,
    /// No updates, and a rejection that the hostile node has signed with its own key and node 1's first key.
    RevokedSigner,
    /// The history and the counts of era 0, from a correct node that has missed the resumption.
    EarlierEra,
    /// The same answers, from a node that claims to be in the new era.
    RolledBackHistory,
}

struct State {
    ledger: Ledger,
    store: MemoryStore,
    last_block: Option<Block>,
    receipts: Vec<Receipt>,
    /// One per block.
    requests: Vec<Arc<SignedRequest>>,
    misbehaviors: [Option<Misbehavior>; 4],
    updates: Vec<ClusterUpdate>,
    ignored_query_count: usize,
    clock_lead: Duration,
    era: Era,
    first_height: Height,
    /// The store at the end of era 0.
    rolled_back_store: MemoryStore,
}

impl State {
    fn get_store(&self, node: NodeId) -> &MemoryStore {
        match self.misbehaviors[node.index()] {
            Some(Misbehavior::EarlierEra | Misbehavior::RolledBackHistory) => {
                &self.rolled_back_store
            }
            _ => &self.store,
        }
    }
}

pub struct MockCluster {
    pub cluster: TestCluster,
    state: Mutex<State>,
}

impl MockCluster {
    pub async fn start() -> Arc<Self> {
        let mut spec = TestCluster::build_spec(4, 3);
        let mut listeners = Vec::new();
        for node in &mut spec.nodes {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            node.address = listener.local_addr().unwrap().to_string();
            listeners.push(listener);
        }
        let cluster = TestCluster::from_spec(spec);
        let state = Mutex::new(State {
            ledger: Ledger::new(&cluster.file),
            store: MemoryStore::default(),
            last_block: None,
            receipts: Vec::new(),
            requests: Vec::new(),
            misbehaviors: [None; 4],
            updates: Vec::new(),
            ignored_query_count: 0,
            clock_lead: Duration::ZERO,
            first_height: Height(1),
            era: Era::clone(cluster.file.committee().era()),
            rolled_back_store: MemoryStore::default(),
        });
        let mock = Arc::new(Self { cluster, state });
        for (listener, node) in listeners.into_iter().zip((0..).map(NodeId)) {
            let mock = mock.clone();
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    socket.set_nodelay(true).unwrap();
                    tokio::spawn(mock.clone().serve(node, socket));
                }
            });
        }
        mock
    }

    pub fn set_misbehavior(&self, node_index: usize, misbehavior: Misbehavior) {
        self.state.lock().unwrap().misbehaviors[node_index] = Some(misbehavior);
    }

    pub fn clear_misbehavior(&self, node_index: usize) {
        self.state.lock().unwrap().misbehaviors[node_index] = None;
    }

    /// Starts era 1, which keeps no block, and ends every misbehavior. Open connections close.
    pub fn resume_at_genesis(&self) {
        self.add_record(Height(0));
        self.roll_back_ledger();
    }

    /// Starts era 1, whose base is an uncertified block 1 with bank 1's `transfer`.
    pub fn resume_at_lock(&self, transfer: Transfer, is_complete: bool) {
        self.add_record_with(|record| {
            record.digests.push(Digest([1; 32]));
            record.is_complete = is_complete;
        });
        self.roll_back_ledger();
        let operation = Operation::Transfers(vec![transfer]);
        let request = (self.cluster).sign_request(Submitter::Bank(BankId(1)), &operation);
        self.execute_request(&mut self.state.lock().unwrap(), NodeId(0), request);
    }

    fn roll_back_ledger(&self) {
        let state = &mut *self.state.lock().unwrap();
        state.rolled_back_store = std::mem::take(&mut state.store);
        (state.ledger, state.last_block) = (Ledger::new(&self.cluster.file), None);
        (state.receipts, state.requests, state.misbehaviors) = Default::default();
    }

    /// Ends era 0 with a record, which replaces any earlier one. The ledger stays as it is.
    pub fn add_record(&self, base_height: Height) {
        self.add_record_with(|record| record.certified_height = base_height);
    }

    fn add_record_with(&self, set_base: impl FnOnce(&mut EraRecord)) {
        let (file, state) = (&self.cluster.file, &mut *self.state.lock().unwrap());
        let era = state.era.record.era + 1;
        let mut record = EraRecord {
            era,
            previous: *file.cluster_id(),
            previous_update: *file.cluster_id(),
            first_view: View(1),
            ..state.era.record.clone()
        };
        set_base(&mut record);
        let base_height = record.base_height();
        let request = (self.cluster).sign_command(era.into(), AdminAction::StartEra(record.into()));
        let Operation::Admin(command) = request.decode_operation() else {
            unreachable!("the request holds a command");
        };
        state.era = Era::from_command(&command).unwrap();
        let sign_start =
            |node| (state.era).sign_start(node, &derive_test_key(Submitter::Node(node)));
        let receipt = Some(UpdateReceipt {
            previous: *file.cluster_id(),
            height: base_height + 1,
            replies: file.committee().nodes().map(sign_start).collect(),
        });
        state.updates.push(ClusterUpdate { command, receipt });
    }

    /// Makes all nodes refuse the entries of the blocks below `first_height`.
    pub fn prune_history(&self, first_height: Height) {
        self.state.lock().unwrap().first_height = first_height;
    }

    fn get_era(&self, node: NodeId) -> u32 {
        let state = self.state.lock().unwrap();
        match state.misbehaviors[node.index()] {
            Some(Misbehavior::EarlierEra) => 0,
            _ => state.era.record.era,
        }
    }

    /// Sets how far the clocks of all nodes are ahead.
    pub fn set_clock_lead(&self, lead: Duration) {
        self.state.lock().unwrap().clock_lead = lead;
    }

    pub fn count_ignored_queries(&self) -> usize {
        self.state.lock().unwrap().ignored_query_count
    }

    /// Adds an update that new connections receive. The mock's ledger does not execute it.
    pub fn add_update(&self, action: AdminAction) {
        let updates = &mut self.state.lock().unwrap().updates;
        updates.push(self.build_update(updates.last(), action, [NodeId(2), NodeId(3)]));
    }

    fn build_update(
        &self,
        previous: Option<&ClusterUpdate>,
        action: AdminAction,
        signers: [NodeId; 2],
    ) -> ClusterUpdate {
        let (cluster_id, previous) = (
            self.cluster.file.cluster_id(),
            previous.map(|it| &it.command),
        );
        let request = self
            .cluster
            .sign_command(previous.map_or(1, |it| it.sequence + 1), action);
        let Operation::Admin(command) = request.decode_operation() else {
            unreachable!("the request holds a command");
        };
        let mut receipt = UpdateReceipt {
            previous: previous.map_or(*cluster_id, SignedCommand::compute_digest),
            height: Height(1),
            replies: Vec::new(),
        };
        let message = receipt.compute_signing_digest(cluster_id, &command);
        receipt.replies.extend(signers.map(|node| ReplySignature {
            node,
            signature: derive_test_key(Submitter::Node(node)).sign(&message),
        }));
        let receipt = Some(receipt);
        ClusterUpdate { command, receipt }
    }

    fn list_updates(&self, node: NodeId, after_sequence: u64) -> Vec<ClusterUpdate> {
        let state = self.state.lock().unwrap();
        if state.misbehaviors[node.index()] == Some(Misbehavior::ForgedUpdate) {
            let action = AdminAction::SuspendBank { bank: BankId(2) };
            return vec![self.build_update(None, action, [node, node])];
        }
        if let Some(Misbehavior::RevokedSigner | Misbehavior::EarlierEra) =
            state.misbehaviors[node.index()]
        {
            return Vec::new();
        }
        state.updates[after_sequence as usize..].to_vec()
    }

    fn ignore_query(&self, node: NodeId) -> bool {
        let mut state = self.state.lock().unwrap();
        let is_ignored = state.misbehaviors[node.index()] == Some(Misbehavior::IgnoredHistory);
        state.ignored_query_count += usize::from(is_ignored);
        is_ignored
    }

    /// Returns a client whose entry node is node 0.
    pub fn create_client(&self, bank: u32) -> Client {
        self.create_client_with(bank, ClientConfig::default())
    }

    pub fn create_client_with(&self, bank: u32, config: ClientConfig) -> Client {
        let key = derive_test_key(Submitter::Bank(BankId(bank)));
        let config = ClientConfig {
            entry_node: Some(NodeId(0)),
            ..config
        };
        Client::new(ClusterContext::new(self.cluster.file.clone()), key, config).unwrap()
    }

    async fn serve(self: Arc<Self>, node: NodeId, socket: TcpStream) -> Result<(), TransportError> {
        let key = Arc::new(derive_test_key(Submitter::Node(node)));
        let acceptor = Acceptor::new(*self.cluster.file.cluster_id(), key);
        let incoming = acceptor.accept(socket, async {}).await?;
        let mut connection = incoming.admit(MAX_CLIENT_MESSAGE_BYTES).await?;
        let era = self.get_era(node);
        loop {
            let message = connection.reader.read_message().await?;
            if self.get_era(node) != era {
                return Ok(());
            }
            let response = match message {
                ClientMessage::Submit { request, .. } => self.answer_request(node, request),
                ClientMessage::Query {
                    id,
                    query: NodeQuery::Status,
                } => NodeMessage::Answer {
                    id,
                    result: Ok(Answer::Status(Box::new(build_status(node)))),
                },
                ClientMessage::Query { query, .. }
                    if !query.is_long_poll() && self.ignore_query(node) =>
                {
                    continue;
                }
                ClientMessage::Query {
                    id,
                    query: NodeQuery::History(range),
                } => NodeMessage::Answer {
                    id,
                    result: self.read_history(node, range),
                },
                ClientMessage::Query {
                    id,
                    query: NodeQuery::EntryCounts { bank, .. } | NodeQuery::NewEntries { bank, .. },
                } if self.has_misbehavior(node, Misbehavior::InventedEntry) => {
                    NodeMessage::Answer {
                        id,
                        result: Ok(self.invent_entry(bank)),
                    }
                }
                ClientMessage::Query {
                    id,
                    query: NodeQuery::EntryCounts { bank, .. },
                } => NodeMessage::Answer {
                    id,
                    result: Ok(Answer::EntryCounts(self.read_entry_counts(node, bank))),
                },
                ClientMessage::Query {
                    id,
                    query:
                        NodeQuery::NewEntries {
                            bank, known_counts, ..
                        },
                } => NodeMessage::Answer {
                    id,
                    result: Ok(self.read_new_entries(node, bank, &known_counts)),
                },
                ClientMessage::Query {
                    id,
                    query: NodeQuery::Details(request),
                } => NodeMessage::Answer {
                    id,
                    result: Ok(self.read_details(node, &request)),
                },
                ClientMessage::Query {
                    id,
                    query:
                        NodeQuery::KeptEntryCount {
                            bank,
                            currency,
                            entry_count,
                            height,
                        },
                } => {
                    let state = self.state.lock().unwrap();
                    let entries = state.get_store(node).entries.get(&(bank, currency));
                    let count =
                        entries.map_or(0, |all| all.partition_point(|it| it.height <= height));
                    let result = Ok(Answer::KeptEntryCount(entry_count.min(count as u64)));
                    NodeMessage::Answer { id, result }
                }
                ClientMessage::FollowUpdates { after_sequence } => {
                    if era > 0 {
                        (connection.writer.write_message(&NodeMessage::Era(era))).await?;
                    }
                    match self.list_updates(node, after_sequence) {
                        updates if updates.is_empty() => continue,
                        updates => NodeMessage::Updates(updates),
                    }
                }
                ClientMessage::Lookup { id, tags } => NodeMessage::Stages {
                    id,
                    result: Ok(vec![dimora_types::RequestStage::Absent; tags.len()]),
                },
                _ => NodeMessage::Pong { refusal: None },
            };
            connection.writer.write_message(&response).await?;
        }
    }

    pub fn list_requests(&self) -> Vec<Arc<SignedRequest>> {
        self.state.lock().unwrap().requests.clone()
    }

    fn has_misbehavior(&self, node: NodeId, misbehavior: Misbehavior) -> bool {
        self.state.lock().unwrap().misbehaviors[node.index()] == Some(misbehavior)
    }

    fn invent_entry(&self, bank: BankId) -> Answer {
        let state = self.state.lock().unwrap();
        let entries = &state.store.entries[&(bank, Currency::EUR)];
        let mut entry = entries.last().unwrap().clone();
        entry.sequence += 1;
        Answer::NewEntries {
            counts: EntryCounts(vec![(entry.currency, entry.sequence)]),
            entries: vec![entry],
        }
    }

    fn read_new_entries(&self, node: NodeId, bank: BankId, known_counts: &EntryCounts) -> Answer {
        let (counts, mut entries) = (self.read_entry_counts(node, bank), Vec::new());
        let misbehavior = self.state.lock().unwrap().misbehaviors[node.index()];
        if misbehavior == Some(Misbehavior::IgnoredHistory) {
            return Answer::NewEntries { counts, entries };
        }
        if misbehavior == Some(Misbehavior::RenumberedEntry) {
            let state = self.state.lock().unwrap();
            let last_entry = state.store.entries[&(bank, Currency::EUR)].last().unwrap();
            let entry_count = 2 * MAX_PAGE_ENTRY_COUNT as u64;
            entries.extend((1..=entry_count).map(|sequence| AccountEntry {
                sequence,
                ..last_entry.clone()
            }));
            let counts = EntryCounts(vec![(Currency::EUR, entry_count)]);
            return Answer::NewEntries { counts, entries };
        }
        for &(currency, _) in &counts.0 {
            let known = known_counts.0.iter().find(|(other, _)| *other == currency);
            // After an invented count of `u64::MAX`, the node sends all its altered entries.
            for first_sequence in known.map_or(1, |(_, count)| count.wrapping_add(1).max(1))..1000 {
                let range = HistoryRange {
                    bank,
                    currency,
                    first_sequence,
                    entry_count: 1,
                };
                match self.read_history(node, range) {
                    Ok(Answer::History(page)) => entries.extend(page),
                    _ => break,
                }
            }
        }
        Answer::NewEntries { counts, entries }
    }

    fn read_entry_counts(&self, node: NodeId, bank: BankId) -> EntryCounts {
        let state = self.state.lock().unwrap();
        let get_count = |entry_count: usize| match state.misbehaviors[node.index()] {
            Some(Misbehavior::ConcealedHistory) => 0,
            Some(Misbehavior::AlteredHistory) => u64::MAX,
            _ => entry_count as u64,
        };
        let entries = &state.get_store(node).entries;
        let counts = state.ledger.get_accounts(bank).iter().map(|account| {
            let entry_count = entries.get(&(bank, account.currency)).map_or(0, Vec::len);
            (account.currency, get_count(entry_count))
        });
        EntryCounts(counts.collect())
    }

    fn read_details(&self, node: NodeId, request: &DetailsRequest) -> Answer {
        let state = self.state.lock().unwrap();
        let read = |position: &TransferPosition| {
            let mut transfers = state.requests[position.height.0 as usize - 1].transfers();
            let mut details = transfers.nth(position.transfer_index.into())?.details?;
            match state.misbehaviors[node.index()] {
                Some(Misbehavior::ConcealedHistory) => return None,
                Some(Misbehavior::AlteredHistory) => Arc::make_mut(&mut details).ciphertext[0] ^= 1,
                _ => {}
            }
            Some(details)
        };
        Answer::Details(request.positions.iter().map(read).collect())
    }

    fn answer_request(&self, node: NodeId, request: Arc<SignedRequest>) -> NodeMessage {
        let state = &mut *self.state.lock().unwrap();
        let known = state
            .receipts
            .iter()
            .find(|it| it.request_digest() == request.digest());
        let Receipt {
            mut certificate,
            mut proof,
        } = known
            .cloned()
            .unwrap_or_else(|| self.execute_request(state, node, request));
        let status = TransferStatus::Rejected(RejectReason::InsufficientFunds);
        let rejection = TransferResult {
            status,
            height: Height(1),
            is_duplicate: false,
        };
        match state.misbehaviors[node.index()] {
            Some(Misbehavior::AlteredOutcome) => {
                proof.outcome = Outcome::Transfers(vec![rejection])
            }
            Some(Misbehavior::SelfCertified) => {
                proof.outcome = Outcome::Transfers(vec![rejection]);
                certificate = certify(&state.era, certificate.header.height, &proof, [node, node]);
            }
            Some(Misbehavior::RevokedSigner) => {
                proof.outcome = Outcome::Transfers(vec![rejection]);
                certificate = certify(
                    &state.era,
                    certificate.header.height,
                    &proof,
                    [node, NodeId(1)],
                );
            }
            Some(Misbehavior::BrokenSignatures) => {
                Arc::make_mut(&mut certificate).replies[0].signature.0[0] ^= 1;
            }
            Some(Misbehavior::RepeatedReceipt) => {
                return NodeMessage::Receipts {
                    certificate,
                    proofs: vec![proof; 2],
                };
            }
            Some(Misbehavior::StaleReceipt) => {
                Receipt { certificate, proof } = state.receipts[0].clone()
            }
            _ => {}
        }
        NodeMessage::Receipts {
            certificate,
            proofs: vec![proof],
        }
    }

    fn execute_request(
        &self,
        state: &mut State,
        lane: NodeId,
        request: Arc<SignedRequest>,
    ) -> Receipt {
        let request_digest = request.digest();
        state.requests.push(request.clone());
        let block = self.cluster.build_block(
            state.last_block.as_ref(),
            read_wall_clock().saturating_add(state.clock_lead),
            vec![request],
        );
        let outcome = state
            .ledger
            .execute_block(&mut state.store, &block)
            .unwrap()
            .remove(0);
        let path = MerklePath {
            index: 0,
            siblings: Vec::new(),
        };
        let proof = OutcomeProof {
            request_digest,
            lane,
            outcome,
            path,
        };
        let certificate = certify(&state.era, block.height(), &proof, [NodeId(2), NodeId(3)]);
        let receipt = Receipt { certificate, proof };
        state.last_block = Some(block);
        state.receipts.push(receipt.clone());
        receipt
    }

    fn read_history(&self, node: NodeId, range: HistoryRange) -> Result<Answer, Refusal> {
        let state = self.state.lock().unwrap();
        let all_entries = state
            .get_store(node)
            .entries
            .get(&(range.bank, range.currency))
            .ok_or(Refusal::NotReady)?;
        let start = range.first_sequence as usize - 1;
        let entries = all_entries.get(start..start + range.entry_count as usize);
        let mut entries = entries.ok_or(Refusal::NotReady)?.to_vec();
        if entries[0].height < state.first_height {
            return Err(Refusal::Pruned);
        }
        match state.misbehaviors[node.index()] {
            Some(Misbehavior::AlteredHistory) => entries[0].reference = "forged".parse().unwrap(),
            Some(Misbehavior::ConcealedHistory) => return Err(Refusal::NotAuthorized),
            Some(Misbehavior::LaggingHistory) => return Err(Refusal::NotReady),
            _ => {}
        }
        Ok(Answer::History(entries))
    }
}

fn certify(
    era: &Era,
    height: Height,
    proof: &OutcomeProof,
    signers: [NodeId; 2],
) -> Arc<BlockCertificate> {
    let header = BlockHeader {
        height,
        time: read_wall_clock(),
        chain_hash: Digest([1; 32]),
        state_hash: Digest([2; 32]),
        outcome_root: hash_outcome(&proof.request_digest, proof.lane, &proof.outcome),
    };
    let replies = signers.map(|node| {
        let key = derive_test_key(Submitter::Node(node));
        let reply = Signed::sign(header, node, &key, &era.id);
        ReplySignature {
            node,
            signature: *reply.signature(),
        }
    });
    Arc::new(BlockCertificate {
        header,
        replies: replies.into(),
    })
}

fn build_status(node: NodeId) -> ReplicaStatus {
    ReplicaStatus {
        node,
        role: Role::Voting,
        view: View(0),
        master_primary: NodeId(0),
        block_height: Height(0),
        agreed_height: Height(0),
        ledger_time: read_wall_clock(),
        voting_node_count: 4,
        quorum: 3,
        recovering_lanes: Vec::new(),
        certification_baseline_ms: 0,
        certification_delay_ms: 0,
        instances: Vec::new(),
        nodes: Vec::new(),
        watchdog: WatchdogStatus::default(),
        is_measuring: true,
        problems: Vec::new(),
        links: Vec::new(),
    }
}

pub fn create_transfer(id: u128, payee: u32, amount: u64) -> Transfer {
    Transfer::new(
        id.into(),
        BankId(payee),
        Amount(amount),
        Currency::EUR,
        read_wall_clock(),
    )
}
