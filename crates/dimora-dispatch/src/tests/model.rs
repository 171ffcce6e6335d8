//! A model of a cluster in virtual time, for one dispatcher.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::testing::TestCluster;
use dimora_types::{
    Amount, BankId, BlockCertificate, BlockHeader, ClientMessage, Currency, Digest, MerklePath,
    NodeId, Operation, Outcome, OutcomeProof, Query, Receipt, Refusal, Signature, SignedRequest,
    Submitter, Timestamp, Transfer, TransferId, UnsignedRequest,
};

use crate::config::DispatchConfig;
use crate::dispatcher::Dispatcher;
use crate::effect::{CallId, Effect};
use crate::error::{DispatchError, NodeFailure};

const STEP: Duration = Duration::from_millis(10);
/// Three round trips to the farthest region.
const HANDSHAKE_TIME: Duration = Duration::from_millis(260);
pub const REFUSAL_TIME: Duration = Duration::from_millis(40);
const TASK_COUNT_PER_ROUND_TRIP: u32 = 4;
pub const LATENCY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq)]
pub enum Mode {
    Correct,
    Down,
    /// Keeps its connections open and sends nothing.
    Paused,
    /// Orders nothing, but delivers the receipts of what other nodes order.
    Censoring,
    /// Orders a request only once another node has it, and just ahead of that node.
    OrderingSamples,
    /// Orders a request only if it arrives together with a correct node's copy, as a sample does.
    TakingTurns,
    Delaying(Duration),
    /// Adds this much to each request, and returns each barrier only together with the receipts.
    DelayingBarriers(Duration),
    DelayingPongs(Duration),
    WithholdingReceipts,
    /// Holds requests until just before the resend delay, and then closes the connection.
    DisconnectingLate,
    Refusing(Refusal),
    /// Refuses each request, and then sends a pong that no ping has asked for.
    RefusingWithPong,
    /// Reads up to the first request, and no further.
    StallingUploads,
    /// Holds this many requests, and refuses the others as overloaded.
    Limited(usize),
    /// Admits this many requests per step of 10 ms. Unless that is 0, it refuses a queue beyond 300 ms.
    Admitting(usize),
}

enum Message {
    Handshake,
    Submit(Digest),
    /// A request beyond the limit on its kind.
    LimitedSubmit(Digest),
    Ping,
    Barrier(u64),
}

type RateLimit = Box<dyn FnMut(NodeId, &SignedRequest, Duration) -> bool>;

pub struct Model {
    pub dispatcher: Dispatcher,
    pub modes: Vec<Mode>,
    pub is_stalled: bool,
    /// Node 0 does not order this request.
    pub censored_request: Option<Digest>,
    /// From a request's arrival at a correct node to its receipt.
    pub latency: Duration,
    /// The first this many nodes report congestion in their pongs.
    pub congested_node_count: usize,
    /// How long each of the client's tasks waits for the CPU.
    pub scheduling_delay: Duration,
    /// All connections share the uplink equally.
    pub uplink_bytes_per_s: Option<usize>,
    /// What has crossed a limited uplink.
    pub uploaded_bytes: usize,
    /// Returns true if a node refuses a request for its kind.
    pub is_rate_limited: RateLimit,
    pub submit_count: usize,
    pub ping_count: usize,
    pub connect_count: usize,
    /// The wait and the result of each completed request.
    pub results: Vec<(Duration, Result<Receipt, DispatchError>)>,
    /// In the order of completion.
    pub completed_calls: Vec<CallId>,
    cluster: TestCluster,
    pub now: Duration,
    request_count: u128,
    /// Per node: `None` if there is no connection, else the unanswered messages.
    inboxes: Vec<Option<Vec<(Duration, Message)>>>,
    /// Per node: the messages on the uplink, each with its remaining bytes.
    uploads: Vec<VecDeque<(usize, Message)>>,
    /// When each request executes, and on which lane.
    executions: BTreeMap<Digest, (Duration, NodeId)>,
    /// When each call was submitted, by [`CallId`].
    submission_times: Vec<Duration>,
}

impl Model {
    /// The dispatcher ranks the 13 nodes by index.
    pub fn new(config: DispatchConfig) -> Self {
        Self::with_node_count(config, 13)
    }

    pub fn with_node_count(config: DispatchConfig, node_count: u8) -> Self {
        let cluster = TestCluster::new(node_count, 1);
        let committee = cluster.file.committee();
        Self {
            dispatcher: Dispatcher::new(committee, committee.nodes().collect(), config, 1),
            modes: vec![Mode::Correct; node_count.into()],
            is_stalled: false,
            censored_request: None,
            latency: LATENCY,
            congested_node_count: 0,
            scheduling_delay: Duration::ZERO,
            uplink_bytes_per_s: None,
            uploaded_bytes: 0,
            is_rate_limited: Box::new(|_, _, _| false),
            submit_count: 0,
            ping_count: 0,
            connect_count: 0,
            results: Vec::new(),
            completed_calls: Vec::new(),
            cluster,
            now: Duration::ZERO,
            request_count: 0,
            inboxes: (0..node_count).map(|_| None).collect(),
            uploads: (0..node_count).map(|_| VecDeque::new()).collect(),
            executions: BTreeMap::new(),
            submission_times: Vec::new(),
        }
    }

    pub fn count_connections(&self) -> usize {
        self.inboxes.iter().flatten().count()
    }

    pub fn get_longest_wait(&self) -> Duration {
        self.results.iter().map(|(wait, _)| *wait).max().unwrap()
    }

    pub fn count_receipts(&self) -> usize {
        self.results
            .iter()
            .filter(|(_, result)| result.is_ok())
            .count()
    }

    pub fn count_executions(&self) -> usize {
        self.executions.len()
    }

    pub fn create_request(&mut self) -> Arc<SignedRequest> {
        self.request_count += 1;
        let nonce = self.request_count.to_le_bytes();
        let operation = Operation::Query {
            nonce,
            query: Query::Accounts,
        };
        self.cluster
            .sign_request(Submitter::Bank(BankId(1)), &operation)
    }

    /// Returns a request of about 160 bytes per transfer.
    pub fn create_bulk_request(&mut self, transfer_count: usize) -> Arc<SignedRequest> {
        self.request_count += 1;
        let id = TransferId(self.request_count.to_le_bytes());
        let transfer = Transfer {
            reference: "x".repeat(120).parse().unwrap(),
            ..Transfer::new(id, BankId(2), Amount(1), Currency::EUR, Timestamp(0))
        };
        let operation = Operation::Transfers(vec![transfer; transfer_count]);
        (self.cluster).sign_request(Submitter::Bank(BankId(1)), &operation)
    }

    /// Returns the transfers of `request` under a new nonce.
    pub fn sign_again(&mut self, request: &SignedRequest) -> Arc<SignedRequest> {
        self.request_count += 1;
        let request = UnsignedRequest::with_nonce(
            request.submitter(),
            request.public_key(),
            (self.request_count as u64).to_le_bytes(),
            &request.decode_operation(),
        );
        Arc::new(request.unwrap().with_signature(Signature([0; 64])))
    }

    pub fn submit(&mut self, request: Arc<SignedRequest>) -> CallId {
        let call = CallId(self.submission_times.len());
        self.submission_times.push(self.now);
        self.dispatcher.handle_submit(call, request, self.now);
        self.apply_effects();
        call
    }

    /// Submits `request_count` requests evenly over `duration_ms`.
    pub fn run(&mut self, duration_ms: u64, request_count: u64) {
        let step_count = duration_ms / STEP.as_millis() as u64;
        for step in 0..step_count {
            let count_due = |step: u64| (step * request_count).div_ceil(step_count);
            for _ in count_due(step)..count_due(step + 1) {
                let request = self.create_request();
                self.submit(request);
            }
            self.now += STEP;
            self.step_uplink();
            (0..self.modes.len() as u8).for_each(|index| self.step_node(NodeId(index)));
            if self
                .dispatcher
                .poll_deadline()
                .is_some_and(|deadline| deadline + self.scheduling_delay <= self.now)
            {
                self.dispatcher.handle_tick(self.scheduling_delay, self.now);
                self.apply_effects();
            }
        }
    }

    fn step_uplink(&mut self) {
        let step_bytes = self.uplink_bytes_per_s.unwrap_or(0) * STEP.as_millis() as usize / 1000;
        let busy_count = self.uploads.iter().filter(|it| !it.is_empty()).count();
        let connections = self.uploads.iter_mut().zip(&mut self.inboxes);
        for ((uploads, inbox), mode) in connections.zip(&self.modes) {
            if let Mode::Admitting(request_count) = mode {
                let requests = uploads.iter_mut().filter(|it| it.0 > 0);
                requests.take(*request_count).for_each(|it| it.0 = 0);
            }
            if let Some((byte_count, _)) = uploads.front_mut() {
                let sent_bytes = (step_bytes / busy_count).min(*byte_count);
                *byte_count -= sent_bytes;
                self.uploaded_bytes += sent_bytes;
            }
            while let Some((_, message)) = uploads.pop_front_if(|it| it.0 == 0) {
                inbox.as_mut().unwrap().push((self.now, message));
            }
        }
    }

    fn step_node(&mut self, node: NodeId) {
        let (mode, now) = (self.modes[node.index()].clone(), self.now);
        let Some(inbox) = &mut self.inboxes[node.index()] else {
            return;
        };
        let dispatcher = &mut self.dispatcher;
        let is_handshaking = matches!(inbox.first(), Some((_, Message::Handshake)));
        let is_late = inbox
            .first()
            .is_some_and(|(time, _)| now >= *time + Duration::from_millis(450));
        let is_reached = inbox.first().is_none_or(|(time, _)| now >= *time);
        if mode == Mode::Down && is_reached || mode == Mode::DisconnectingLate && is_late {
            dispatcher.handle_disconnected(node, NodeFailure::Unreachable("down".into()), now);
        } else if is_handshaking && mode != Mode::Paused && now >= inbox[0].0 + HANDSHAKE_TIME {
            inbox.remove(0);
            inbox
                .iter_mut()
                .for_each(|(received_at, _)| *received_at = now);
            dispatcher.handle_connected(node, now);
        } else if !is_handshaking && !matches!(mode, Mode::Paused | Mode::DisconnectingLate) {
            if let Mode::Admitting(request_count @ 1..) = mode {
                let mut free_count = 30 * request_count;
                self.uploads[node.index()].retain(|(_, message)| match message {
                    Message::Submit(digest) if free_count == 0 => {
                        dispatcher.handle_refusal(node, *digest, Refusal::Overloaded, now);
                        false
                    }
                    _ => {
                        free_count -= usize::from(matches!(message, Message::Submit(_)));
                        true
                    }
                });
            }
            if let Mode::Limited(limit) = mode {
                let is_barrier = |(_, it): &mut (_, Message)| matches!(it, Message::Barrier(_));
                let barriers: Vec<_> = inbox.extract_if(.., is_barrier).collect();
                let excess = inbox.split_off(limit.min(inbox.len()));
                inbox.extend(barriers);
                for (_, message) in excess {
                    match message {
                        Message::Submit(digest) => {
                            dispatcher.handle_refusal(node, digest, Refusal::Overloaded, now);
                        }
                        _ => dispatcher.handle_pong(node, None, now),
                    }
                }
            }
            let mut is_stalled = false;
            inbox.retain(|(received_at, message)| match (message, &mode) {
                _ if now < *received_at || is_stalled => true,
                (Message::LimitedSubmit(digest), _) => {
                    dispatcher.handle_refusal(node, *digest, Refusal::RateLimited, now);
                    false
                }
                (Message::Submit(_), Mode::StallingUploads) => {
                    is_stalled = true;
                    true
                }
                (_, Mode::Refusing(_)) if now < *received_at + REFUSAL_TIME => true,
                (Message::Submit(digest), Mode::RefusingWithPong) => {
                    dispatcher.handle_refusal(node, *digest, Refusal::Overloaded, now);
                    dispatcher.handle_pong(node, None, now);
                    false
                }
                (Message::Submit(digest), Mode::Refusing(refusal)) => {
                    dispatcher.handle_refusal(node, *digest, refusal.clone(), now);
                    false
                }
                (Message::Submit(digest), _) => {
                    let delay = if let Mode::Delaying(delay) | Mode::DelayingBarriers(delay) = mode
                    {
                        delay
                    } else {
                        Duration::ZERO
                    };
                    if mode == Mode::OrderingSamples {
                        self.executions
                            .entry(*digest)
                            .and_modify(|(_, lane)| *lane = node);
                    } else if mode == Mode::TakingTurns {
                        if let Some((time, lane)) = self.executions.get_mut(digest)
                            && *time == *received_at + self.latency
                        {
                            *lane = node.min(*lane);
                        }
                    } else if mode != Mode::Censoring
                        && (node, self.censored_request) != (NodeId(0), Some(*digest))
                    {
                        let execution = (*received_at + delay + self.latency, node);
                        let earliest = self.executions.entry(*digest).or_insert(execution);
                        *earliest = execution.min(*earliest);
                    }
                    let is_delivering = !self.is_stalled && mode != Mode::WithholdingReceipts;
                    let execution = self.executions.get(digest).filter(|(time, _)| *time <= now);
                    let Some((_, lane)) = execution.filter(|_| is_delivering) else {
                        return true;
                    };
                    dispatcher.handle_receipts(node, vec![build_receipt(*digest, *lane)], now);
                    false
                }
                (
                    Message::Barrier(_),
                    Mode::Refusing(Refusal::NoQuorum { .. } | Refusal::NotReady),
                ) => true,
                (Message::Barrier(_), Mode::DelayingBarriers(delay))
                    if now < *received_at + *delay + self.latency =>
                {
                    true
                }
                (Message::Ping, Mode::DelayingPongs(delay)) if now < *received_at + *delay => true,
                (Message::Barrier(offset), _) => {
                    dispatcher.handle_barrier(node, *offset, now);
                    false
                }
                (_, Mode::Refusing(refusal @ (Refusal::NoQuorum { .. } | Refusal::NotReady))) => {
                    dispatcher.handle_pong(node, Some(refusal.clone()), now);
                    false
                }
                _ => {
                    let is_congested = node.index() < self.congested_node_count;
                    dispatcher.handle_pong(node, is_congested.then_some(Refusal::Overloaded), now);
                    false
                }
            });
        }
        self.apply_effects();
    }

    fn apply_effects(&mut self) {
        let received_at = self.now + self.scheduling_delay * TASK_COUNT_PER_ROUND_TRIP;
        while let Some(effect) = self.dispatcher.poll_effect() {
            match effect {
                Effect::Connect(node) => {
                    self.connect_count += 1;
                    self.inboxes[node.index()] = Some(vec![(received_at, Message::Handshake)]);
                }
                Effect::Close(node) => {
                    self.inboxes[node.index()] = None;
                    self.uploads[node.index()].clear();
                }
                Effect::Send(node, message) => {
                    let (byte_count, message) = match message {
                        ClientMessage::Submit { request, .. }
                            if (self.is_rate_limited)(node, &request, self.now) =>
                        {
                            (
                                request.encoded_len(),
                                Message::LimitedSubmit(request.digest()),
                            )
                        }
                        ClientMessage::Submit { request, .. } => {
                            (request.encoded_len(), Message::Submit(request.digest()))
                        }
                        ClientMessage::Barrier { offset } => (0, Message::Barrier(offset)),
                        _ => (0, Message::Ping),
                    };
                    self.submit_count += usize::from(matches!(message, Message::Submit(_)));
                    self.ping_count += usize::from(matches!(message, Message::Ping));
                    let is_queued = matches!(self.modes[node.index()], Mode::Admitting(_));
                    if is_queued || self.uplink_bytes_per_s.is_some() {
                        self.uploads[node.index()].push_back((byte_count, message));
                        continue;
                    }
                    self.inboxes[node.index()]
                        .as_mut()
                        .unwrap()
                        .push((received_at, message));
                }
                Effect::Complete(call, result) => {
                    let wait = self.now - self.submission_times[call.0];
                    self.completed_calls.push(call);
                    self.results.push((wait, result));
                }
                Effect::Answer(..) => unreachable!("the model sends no query"),
                Effect::SignProbe => {
                    let request = self.create_request();
                    self.dispatcher.handle_signed_probe(request, self.now);
                }
            }
        }
    }
}

/// The dispatcher does not verify receipts, so this one has no signatures.
fn build_receipt(request_digest: Digest, lane: NodeId) -> Receipt {
    let zero = Digest::default();
    let header = BlockHeader {
        height: 1,
        time: Timestamp(0),
        chain_hash: zero,
        state_hash: zero,
        outcome_root: zero,
    };
    let path = MerklePath {
        index: 0,
        siblings: Vec::new(),
    };
    Receipt {
        certificate: Arc::new(BlockCertificate {
            header,
            replies: Vec::new(),
        }),
        proof: OutcomeProof {
            request_digest,
            lane,
            outcome: Outcome::Accounts(Vec::new()),
            path,
        },
    }
}
