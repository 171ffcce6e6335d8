//! Four nodes over real TLS on loopback that share one in-memory ledger, and lie on request.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_client::{Client, ClientConfig, ClusterContext, read_wall_clock};
use dimora_ledger::testing::{TestCluster, build_test_status, derive_test_key};
use dimora_ledger::{Ledger, MemoryStore};
use dimora_transport::{Acceptor, TransportError};
use dimora_types::*;
use tokio::net::{TcpListener, TcpStream};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// A rejection, under the certificate of the true outcome.
    AlteredOutcome,
    /// A rejection, under a certificate with f+1 signatures of the liar alone.
    SelfCertified,
    /// The true outcome, under a certificate with invalid signatures.
    BrokenSignatures,
    /// The valid receipt of the previous request.
    StaleReceipt,
    /// The true receipt, twice in one message.
    RepeatedReceipt,
    /// History with another reference, which no balance reveals.
    AlteredHistory,
    /// A refusal of every history query.
    ConcealedHistory,
    /// No answer to a history query.
    IgnoredHistory,
    /// An update of the cluster file that only the liar has signed.
    ForgedUpdate,
    /// No updates, and a rejection that the liar has signed with its own key and node 1's first key.
    RevokedSigner,
    /// Like `RevokedSigner`, but with an update under this number that those two keys have signed.
    ForkedUpdate(u64),
    /// In place of the first update, one that changes a bank's key, and then the second, under the first keys.
    ForkedBankKey,
    /// The true updates, after an invalid one with a number that every file has passed.
    PrefixedUpdates,
    /// No lie, but a connection gets one update per second, and no answer before the last.
    SlowUpdates,
    /// No lie, but this many queries for updates close their connection.
    InterruptedUpdates(u32),
    /// No lie, but this many queries for updates are refused.
    RefusedUpdates(u32),
    /// No lie, but the node has only this many of the true updates.
    LaggingUpdates(usize),
    /// No answer to a query for updates.
    IgnoredUpdates,
    /// No lie, but every request is refused for its kind.
    RateLimited,
    /// No lie, but every connection is closed.
    Unreachable,
    /// `NotReady` for every history query.
    LaggingHistory,
    /// `NotReady` for the entries up to this one.
    DamagedHistory(u64),
    /// No answer to a history query for more entries than this.
    SlowHistory(u32),
    /// No lie, but the blocks up to this entry are pruned. Every third entry outlasts its block,
    /// like an acceptance.
    PrunedHistory(u64),
    /// No lie, but the node was restored from a snapshot, and has neither the entries nor their times.
    RestoredHistory,
    /// No lie, but the node has lost the entries from the first sequence number to the second for good.
    LostHistory(u64, u64),
    /// No lie, but the node lacks entries 1 to 10 and 20 to 25, and bounds them all by entry 26.
    LateBound,
    /// Like `LateBound`, but the entry that follows each loss bounds it.
    TwoLosses,
    /// No lie, but of the entries 1 to 25 the node has only this one, and bounds the others by entry 26.
    OneKeptEntry(u64),
}

struct State {
    ledger: Ledger,
    store: MemoryStore,
    receipts: Vec<Receipt>,
    blocks: Vec<Block>,
    /// The requests of the same block before the one whose receipt is lost, and of later blocks.
    lost_receipt_neighbours: Option<[Vec<Arc<SignedRequest>>; 2]>,
    lies: [Option<Lie>; 4],
    updates: Vec<ClusterUpdate>,
    /// The number of true updates that precede a forked one.
    fork_index: usize,
    sent_update_count: usize,
    ignored_query_count: usize,
    history_query_counts: [usize; 4],
    poll_counts: [usize; 4],
    /// By node, the further queries for an entry's time that are refused as overloaded.
    overload_counts: [usize; 4],
    clock_lead: Duration,
    connection_keys: [Option<SecretKey>; 4],
}

pub struct MockCluster {
    pub cluster: TestCluster,
    clock_lag: Mutex<Duration>,
    certified_clock_lead: Mutex<Duration>,
    state: Mutex<State>,
}

impl MockCluster {
    pub async fn start() -> Arc<Self> {
        Self::start_with_banks(3).await
    }

    /// The cluster id depends on `bank_count`, and not on the ports.
    pub async fn start_with_banks(bank_count: u32) -> Arc<Self> {
        let mut spec = TestCluster::build_spec(4, bank_count);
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
            receipts: Vec::new(),
            blocks: Vec::new(),
            lost_receipt_neighbours: None,
            lies: [None; 4],
            updates: Vec::new(),
            fork_index: 0,
            sent_update_count: 0,
            ignored_query_count: 0,
            poll_counts: [0; 4],
            history_query_counts: [0; 4],
            overload_counts: [0; 4],
            clock_lead: Duration::ZERO,
            connection_keys: Default::default(),
        });
        let mock = Arc::new(Self {
            cluster,
            clock_lag: Mutex::default(),
            certified_clock_lead: Mutex::default(),
            state,
        });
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

    pub fn set_lie(&self, node_index: usize, lie: Lie) {
        self.state.lock().unwrap().lies[node_index] = Some(lie);
    }

    pub fn clear_lie(&self, node_index: usize) {
        self.state.lock().unwrap().lies[node_index] = None;
    }

    /// Sets how far the clocks of all nodes are ahead.
    pub fn set_clock_lead(&self, lead: Duration) {
        self.state.lock().unwrap().clock_lead = lead;
    }

    /// Sets how far the clocks of all nodes are behind. Unlike a lead, that shows in receipts.
    pub fn set_clock_lag(&self, lag: Duration) {
        *self.clock_lag.lock().unwrap() = lag;
    }

    /// Like [`Self::set_clock_lead`], but `lead` also shows in receipts.
    pub fn set_certified_clock_lead(&self, lead: Duration) {
        *self.certified_clock_lead.lock().unwrap() = lead;
    }

    fn read_clock(&self) -> Timestamp {
        read_wall_clock()
            .saturating_add(*self.certified_clock_lead.lock().unwrap())
            .saturating_sub(*self.clock_lag.lock().unwrap())
    }

    pub fn get_height(&self) -> Height {
        self.state.lock().unwrap().blocks.len() as Height
    }

    /// Returns all nodes to their state after block `height`, as copied directories do.
    pub fn roll_back(&self, height: Height) {
        let state = &mut *self.state.lock().unwrap();
        state.blocks.truncate(height as usize);
        state.receipts.retain(|receipt| receipt.height() <= height);
        state.ledger = Ledger::new(&self.cluster.file);
        state.store = MemoryStore::default();
        for block in &state.blocks {
            state.ledger.execute_block(&mut state.store, block).unwrap();
        }
    }

    /// Executes `requests` in one block, without a client.
    pub fn execute_requests(&self, requests: Vec<Arc<SignedRequest>>) -> Vec<Outcome> {
        self.execute_block(&mut self.state.lock().unwrap(), requests)
    }

    /// Counts the updates that all correct nodes together have sent.
    pub fn count_sent_updates(&self) -> usize {
        self.state.lock().unwrap().sent_update_count
    }

    pub fn count_ignored_queries(&self) -> usize {
        self.state.lock().unwrap().ignored_query_count
    }

    /// The connection breaks after the next transfers have executed, and all nodes forget the receipt.
    pub fn lose_next_receipt(&self) {
        self.lose_next_receipt_between(Vec::new(), Vec::new());
    }

    /// `earlier` execute before those transfers in the same block, and `later` before any resend.
    pub fn lose_next_receipt_between(
        &self,
        earlier: Vec<Arc<SignedRequest>>,
        later: Vec<Arc<SignedRequest>>,
    ) {
        self.state.lock().unwrap().lost_receipt_neighbours = Some([earlier, later]);
    }

    pub fn refuse_entry_time_queries(&self, count: usize) {
        self.state.lock().unwrap().overload_counts = [count; 4];
    }

    pub fn refuse_entry_time_queries_at(&self, node_index: usize, count: usize) {
        self.state.lock().unwrap().overload_counts[node_index] = count;
    }

    pub fn count_polls(&self) -> usize {
        self.state.lock().unwrap().poll_counts.iter().sum()
    }

    pub fn count_history_queries(&self, node_index: usize) -> usize {
        self.state.lock().unwrap().history_query_counts[node_index]
    }

    /// Adds an update that new connections receive. The mock's ledger does not execute it.
    pub fn add_update(&self, action: AdminAction) {
        let updates = &mut self.state.lock().unwrap().updates;
        let (sequence, signers) = (updates.len() as u64 + 1, [NodeId(2), NodeId(3)]);
        updates.push(self.build_update(updates.last(), sequence, action, signers));
    }

    /// A forked update continues the updates so far.
    pub fn set_fork_index(&self) {
        let state = &mut *self.state.lock().unwrap();
        state.fork_index = state.updates.len();
    }

    /// The node accepts connections under `key` from now on, and still signs with its first one.
    pub fn set_connection_key(&self, node: NodeId, key: SecretKey) {
        self.state.lock().unwrap().connection_keys[node.index()] = Some(key);
    }

    fn build_update(
        &self,
        previous: Option<&ClusterUpdate>,
        sequence: u64,
        action: AdminAction,
        signers: [NodeId; 2],
    ) -> ClusterUpdate {
        let (cluster_id, previous) = (
            self.cluster.file.cluster_id(),
            previous.map(|it| &it.command),
        );
        let request = self.cluster.sign_command(sequence, action);
        let Operation::Admin(command) = request.decode_operation() else {
            unreachable!("the request holds a command");
        };
        let mut receipt = UpdateReceipt {
            previous: previous.map_or(*cluster_id, SignedCommand::compute_digest),
            height: 1,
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
        let mut state = self.state.lock().unwrap();
        if state.lies[node.index()] == Some(Lie::ForgedUpdate) {
            let action = AdminAction::SuspendBank { bank: BankId(2) };
            return vec![self.build_update(None, 1, action, [node, node])];
        }
        if state.lies[node.index()] == Some(Lie::ForkedBankKey) {
            let (bank, public_key) = (BankId(1), SecretKey::from_seed([7; 32]).public_key());
            let (action, signers) = (
                AdminAction::SetBankKey { bank, public_key },
                [node, NodeId(1)],
            );
            let first = self.build_update(None, 1, action, signers);
            let action = state.updates[1].command.action.clone();
            let second = self.build_update(Some(&first), 2, action, signers);
            return [first, second]
                .into_iter()
                .skip(after_sequence as usize)
                .collect();
        }
        if state.lies[node.index()] == Some(Lie::PrefixedUpdates) && after_sequence == 0 {
            let action = state.updates[1].command.action.clone();
            let prefix = self.build_update(None, 0, action, [node, node]);
            return [prefix].into_iter().chain(state.updates.clone()).collect();
        }
        if let Some(Lie::ForkedUpdate(sequence)) = state.lies[node.index()] {
            let address = "127.0.0.1:1".parse().unwrap();
            let action = AdminAction::SetNodeAddress { node, address };
            let previous = state.updates[..state.fork_index].last();
            let update = self.build_update(previous, sequence, action, [node, NodeId(1)]);
            return Vec::from_iter((after_sequence < sequence).then_some(update));
        }
        if state.lies[node.index()] == Some(Lie::RevokedSigner) {
            return Vec::new();
        }
        if let Some(Lie::LaggingUpdates(count)) = state.lies[node.index()] {
            let updates = state.updates[..count].iter();
            return updates.skip(after_sequence as usize).cloned().collect();
        }
        state.sent_update_count += state.updates.len().saturating_sub(after_sequence as usize);
        (state.updates.iter().skip(after_sequence as usize).cloned()).collect()
    }

    fn ignore_query(&self, node: NodeId, query: &NodeQuery) -> bool {
        let mut state = self.state.lock().unwrap();
        let is_ignored = match (state.lies[node.index()], query) {
            (Some(Lie::SlowHistory(count)), NodeQuery::History(range)) => range.entry_count > count,
            (Some(Lie::IgnoredUpdates), NodeQuery::Updates { .. }) => true,
            (_, NodeQuery::Status | NodeQuery::Updates { .. }) => false,
            (lie, _) => lie == Some(Lie::IgnoredHistory),
        };
        state.ignored_query_count += usize::from(is_ignored);
        is_ignored
    }

    fn refuse_updates(&self, node: NodeId) -> bool {
        let lie = &mut self.state.lock().unwrap().lies[node.index()];
        let Some(Lie::RefusedUpdates(remaining_count @ 1..)) = lie else {
            return false;
        };
        *remaining_count -= 1;
        true
    }

    fn interrupt_updates(&self, node: NodeId) -> bool {
        let lie = &mut self.state.lock().unwrap().lies[node.index()];
        let Some(Lie::InterruptedUpdates(remaining_count @ 1..)) = lie else {
            return false;
        };
        *remaining_count -= 1;
        true
    }

    /// Returns a client whose entry node is node 0.
    pub fn create_client(&self, bank: u32) -> Client {
        self.create_client_with(bank, ClientConfig::default())
    }

    pub fn create_client_with(&self, bank: u32, config: ClientConfig) -> Client {
        self.create_client_in(ClusterContext::new(self.cluster.file.clone()), bank, config)
    }

    pub fn create_client_in(
        &self,
        context: Arc<ClusterContext>,
        bank: u32,
        config: ClientConfig,
    ) -> Client {
        let key = derive_test_key(Submitter::Bank(BankId(bank)));
        let config = ClientConfig {
            entry_node: Some(NodeId(0)),
            ..config
        };
        Client::new(context, key, config).unwrap()
    }

    async fn serve(self: Arc<Self>, node: NodeId, socket: TcpStream) -> Result<(), TransportError> {
        if self.state.lock().unwrap().lies[node.index()] == Some(Lie::Unreachable) {
            return Ok(());
        }
        let key = self.state.lock().unwrap().connection_keys[node.index()].clone();
        let key = Arc::new(key.unwrap_or_else(|| derive_test_key(Submitter::Node(node))));
        let acceptor = Acceptor::new(*self.cluster.file.cluster_id(), key);
        let incoming = acceptor.accept(socket, async {}).await?;
        let mut connection = incoming.admit(MAX_CLIENT_MESSAGE_BYTES).await?;
        loop {
            let response = match connection.reader.read_message().await? {
                ClientMessage::Submit { request, .. } if self.lose_receipt(node, &request) => {
                    return Ok(());
                }
                ClientMessage::Submit { request, .. }
                    if self.state.lock().unwrap().lies[node.index()] == Some(Lie::RateLimited) =>
                {
                    NodeMessage::Refusal {
                        request_digest: request.digest(),
                        refusal: Refusal::RateLimited,
                    }
                }
                ClientMessage::Submit { request, .. } => self.answer_request(node, request),
                ClientMessage::Query { query, .. } if self.ignore_query(node, &query) => continue,
                ClientMessage::Query {
                    id,
                    query: NodeQuery::Status,
                } => NodeMessage::Answer {
                    id,
                    result: Ok(Answer::Status(Box::new(build_test_status(
                        node,
                        read_wall_clock(),
                    )))),
                },
                ClientMessage::Query {
                    id,
                    query:
                        NodeQuery::EntryTime {
                            bank,
                            currency,
                            sequence,
                        },
                } => NodeMessage::Answer {
                    id,
                    result: self.read_entry_time(node, (bank, currency), sequence),
                },
                ClientMessage::Query {
                    id,
                    query: NodeQuery::History(range),
                } => NodeMessage::Answer {
                    id,
                    result: self.read_history(node, range),
                },
                ClientMessage::Query {
                    id,
                    query: NodeQuery::NewEntries(poll),
                } => NodeMessage::Answer {
                    id,
                    result: self.answer_poll(node, &poll),
                },
                ClientMessage::Query {
                    id,
                    query:
                        NodeQuery::BusinessDays {
                            first_height,
                            last_height,
                        },
                } => {
                    let starts = self.state.lock().unwrap().ledger.calendar().list_days();
                    let starts = dimora_types::select_days(&starts, first_height, last_height);
                    let result = Ok(Answer::BusinessDays(starts.to_vec()));
                    NodeMessage::Answer { id, result }
                }
                ClientMessage::Query {
                    id,
                    query: NodeQuery::Reply { height },
                } => NodeMessage::Answer {
                    id,
                    result: self.sign_reply(node, height),
                },
                ClientMessage::Query {
                    query: NodeQuery::Updates { .. },
                    ..
                } if self.interrupt_updates(node) => return Ok(()),
                ClientMessage::Query {
                    id,
                    query: NodeQuery::Updates { .. },
                } if self.refuse_updates(node) => NodeMessage::Answer {
                    id,
                    result: Err(Refusal::NotReady),
                },
                ClientMessage::Query {
                    id,
                    query: NodeQuery::Updates { after_sequence, .. },
                } => NodeMessage::Answer {
                    id,
                    result: Ok(Answer::Updates(self.list_updates(node, after_sequence))),
                },
                ClientMessage::FollowUpdates { after_sequence }
                    if self.state.lock().unwrap().lies[node.index()] == Some(Lie::SlowUpdates) =>
                {
                    for update in self.list_updates(node, after_sequence) {
                        tokio::time::sleep(Duration::from_secs(1)).await;
                        let page = NodeMessage::Updates(vec![update]);
                        connection.writer.write_message(&page).await?;
                    }
                    continue;
                }
                ClientMessage::FollowUpdates { after_sequence } => {
                    match self.list_updates(node, after_sequence) {
                        updates if updates.is_empty() => continue,
                        updates => NodeMessage::Updates(updates),
                    }
                }
                ClientMessage::Barrier { offset } => NodeMessage::Barrier { offset },
                _ => NodeMessage::Pong { refusal: None },
            };
            connection.writer.write_message(&response).await?;
        }
    }

    fn lose_receipt(&self, node: NodeId, request: &Arc<SignedRequest>) -> bool {
        let state = &mut *self.state.lock().unwrap();
        let neighbours = state
            .lost_receipt_neighbours
            .take_if(|_| request.item_count() > 0);
        let Some([mut requests, later]) = neighbours else {
            return false;
        };
        requests.push(request.clone());
        self.execute_block(state, requests);
        for request in later {
            self.execute_request(state, node, request);
        }
        state.receipts.clear();
        true
    }

    fn execute_block(&self, state: &mut State, requests: Vec<Arc<SignedRequest>>) -> Vec<Outcome> {
        let time = self.read_clock().saturating_add(state.clock_lead);
        let block = self
            .cluster
            .build_block(state.blocks.last(), time, requests);
        let outcomes = state.ledger.execute_block(&mut state.store, &block);
        state.blocks.push(block);
        outcomes.unwrap()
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
            height: 1,
            is_duplicate: false,
            is_replay: false,
        };
        match state.lies[node.index()] {
            Some(Lie::AlteredOutcome) => proof.outcome = Outcome::Transfers(vec![rejection]),
            Some(Lie::SelfCertified) => {
                proof.outcome = Outcome::Transfers(vec![rejection]);
                certificate = self.certify(certificate.header.height, &proof, [node, node]);
            }
            Some(Lie::RevokedSigner | Lie::ForkedUpdate(_)) => {
                proof.outcome = Outcome::Transfers(vec![rejection]);
                certificate = self.certify(certificate.header.height, &proof, [node, NodeId(1)]);
            }
            Some(Lie::BrokenSignatures) => {
                Arc::make_mut(&mut certificate).replies[0].signature.0[0] ^= 1;
            }
            Some(Lie::RepeatedReceipt) => {
                return NodeMessage::Receipts {
                    certificate,
                    proofs: vec![proof; 2],
                };
            }
            Some(Lie::StaleReceipt) => Receipt { certificate, proof } = state.receipts[0].clone(),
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
        let outcome = self.execute_block(state, vec![request]).remove(0);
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
        let certificate =
            self.certify(state.blocks.len() as Height, &proof, [NodeId(2), NodeId(3)]);
        let receipt = Receipt { certificate, proof };
        state.receipts.push(receipt.clone());
        receipt
    }

    fn certify(
        &self,
        height: Height,
        proof: &OutcomeProof,
        signers: [NodeId; 2],
    ) -> Arc<BlockCertificate> {
        let header = BlockHeader {
            height,
            time: self.read_clock(),
            chain_hash: Digest([1; 32]),
            state_hash: Digest([2; 32]),
            outcome_root: hash_outcome(&proof.request_digest, proof.lane, &proof.outcome),
        };
        let replies = signers.map(|node| {
            let key = derive_test_key(Submitter::Node(node));
            let reply = Signed::sign(header, node, &key, self.cluster.file.cluster_id());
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

    fn sign_reply(&self, node: NodeId, height: Height) -> Result<Answer, Refusal> {
        let state = self.state.lock().unwrap();
        match state.lies[node.index()] {
            Some(Lie::LaggingHistory) => return Err(Refusal::NotReady),
            // Each entry has its own block in those tests.
            Some(Lie::PrunedHistory(last)) if height <= last => return Err(Refusal::Pruned),
            _ => {}
        }
        let receipt = state.receipts.iter().find(|it| it.height() == height);
        let header = receipt.ok_or(Refusal::Pruned)?.certificate.header;
        let key = derive_test_key(Submitter::Node(node));
        let reply = Signed::sign(header, node, &key, self.cluster.file.cluster_id());
        Ok(Answer::Reply(reply.into()))
    }

    fn read_entry_time(
        &self,
        node: NodeId,
        account: (BankId, Currency),
        sequence: u64,
    ) -> Result<Answer, Refusal> {
        let mut state = self.state.lock().unwrap();
        if let Some(count) = state.overload_counts[node.index()].checked_sub(1) {
            state.overload_counts[node.index()] = count;
            return Err(Refusal::Overloaded);
        }
        let sequence = match state.lies[node.index()] {
            Some(Lie::PrunedHistory(last)) if is_pruned(sequence, last) => last + 1,
            Some(Lie::TwoLosses) if sequence <= 10 => 11,
            Some(Lie::OneKeptEntry(kept)) if sequence != kept => sequence.max(26),
            Some(Lie::LateBound | Lie::TwoLosses) if has_late_bound(sequence) => 26,
            Some(Lie::LostHistory(first, last)) if (first..=last).contains(&sequence) => last + 1,
            Some(Lie::RestoredHistory) => return Err(Refusal::Pruned),
            _ => sequence,
        };
        Ok(Answer::EntryTime(
            state.store.entries[&account][sequence as usize - 1].time,
        ))
    }

    /// Answers at once, as if the wait had ended.
    fn answer_poll(&self, node: NodeId, poll: &EntryPoll) -> Result<Answer, Refusal> {
        let mut state = self.state.lock().unwrap();
        state.poll_counts[node.index()] += 1;
        let lie = state.lies[node.index()];
        let accounts = state.ledger.get_accounts(poll.bank).to_vec();
        drop(state);
        let build_tail = |account: AccountState| {
            let first_sequence = poll.get_known_count(account.currency).max(1);
            let entry_count = (account.entry_count + 1).saturating_sub(first_sequence);
            let range = HistoryRange {
                bank: poll.bank,
                currency: account.currency,
                first_sequence,
                entry_count: entry_count as u32,
            };
            let is_sent = (1..=MAX_POLL_ENTRY_COUNT as u64).contains(&entry_count);
            let mut entries = match is_sent.then(|| self.read_entries(node, range)) {
                Some(Ok(Answer::History(entries))) => entries,
                _ => Vec::new(),
            };
            let entry_count = match lie {
                Some(Lie::ConcealedHistory) => 0,
                Some(Lie::AlteredHistory) => {
                    (entries.iter_mut()).for_each(|it| it.reference = "forged".parse().unwrap());
                    account.entry_count + 1
                }
                _ => account.entry_count,
            };
            AccountTail {
                currency: account.currency,
                entry_count,
                entries,
            }
        };
        let tails: Vec<_> = accounts.into_iter().map(build_tail).collect();
        // A liar lists each account twice, in the hope of counting as two nodes.
        let copy_count = 1 + usize::from(lie == Some(Lie::AlteredHistory));
        Ok(Answer::NewEntries(vec![tails; copy_count].concat()))
    }

    fn read_history(&self, node: NodeId, range: HistoryRange) -> Result<Answer, Refusal> {
        self.state.lock().unwrap().history_query_counts[node.index()] += 1;
        self.read_entries(node, range)
    }

    fn read_entries(&self, node: NodeId, range: HistoryRange) -> Result<Answer, Refusal> {
        let state = self.state.lock().unwrap();
        let all_entries = state
            .store
            .entries
            .get(&(range.bank, range.currency))
            .ok_or(Refusal::NotReady)?;
        let start = range.first_sequence as usize - 1;
        let entries = all_entries.get(start..start + range.entry_count as usize);
        let mut entries = entries.ok_or(Refusal::NotReady)?.to_vec();
        match state.lies[node.index()] {
            Some(Lie::AlteredHistory) => entries[0].reference = "forged".parse().unwrap(),
            Some(Lie::ConcealedHistory) => return Err(Refusal::NotAuthorized),
            Some(Lie::RestoredHistory) => return Err(Refusal::Pruned),
            Some(Lie::OneKeptEntry(kept))
                if (entries.iter()).any(|it| it.sequence <= 25 && it.sequence != kept) =>
            {
                return Err(Refusal::Pruned);
            }
            Some(Lie::LateBound | Lie::TwoLosses)
                if entries.iter().any(|it| has_late_bound(it.sequence)) =>
            {
                return Err(Refusal::Pruned);
            }
            Some(Lie::LostHistory(first, last))
                if (entries.iter()).any(|it| (first..=last).contains(&it.sequence)) =>
            {
                return Err(Refusal::Pruned);
            }
            Some(Lie::LaggingHistory) => return Err(Refusal::NotReady),
            Some(Lie::DamagedHistory(last)) if range.first_sequence <= last => {
                return Err(Refusal::NotReady);
            }
            Some(Lie::PrunedHistory(last_sequence))
                if entries
                    .iter()
                    .any(|it| is_pruned(it.sequence, last_sequence)) =>
            {
                return Err(Refusal::Pruned);
            }
            _ => {}
        }
        Ok(Answer::History(entries))
    }
}

fn has_late_bound(sequence: u64) -> bool {
    matches!(sequence, 1..=10 | 20..=25)
}

fn is_pruned(sequence: u64, last_sequence: u64) -> bool {
    sequence <= last_sequence && !sequence.is_multiple_of(3)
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
