//! A model of 13 nodes in virtual time, for one dispatcher.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use dimora_ledger::testing::TestCluster;
use dimora_types::{
    BankId, ClientMessage, NodeId, Operation, Query, Receipt, RequestTag, SignedRequest, Submitter,
};

use super::node::{Connection, Mode};
use crate::{ClientError, DispatchConfig, Dispatcher, Effect, Link};

const STEP: Duration = Duration::from_millis(10);
const TASK_COUNT_PER_ROUND_TRIP: u32 = 4;

pub struct Model {
    pub dispatcher: Dispatcher,
    pub modes: Vec<Mode>,
    pub is_stalled: bool,
    /// How long each of the client's tasks waits for the CPU.
    pub scheduling_delay: Duration,
    pub submit_count: usize,
    pub connect_count: usize,
    pub lookup_count: usize,
    /// The wait and the result of each completed request.
    pub results: Vec<(Duration, Result<Receipt, ClientError>)>,
    cluster: TestCluster,
    pub now: Duration,
    request_count: u128,
    pub connections: BTreeMap<Link, Connection>,
    /// When each request executes, and on which lane.
    pub executions: BTreeMap<RequestTag, (Duration, NodeId)>,
    completions: mpsc::Receiver<(Duration, Result<Receipt, ClientError>)>,
    completion_sender: mpsc::Sender<(Duration, Result<Receipt, ClientError>)>,
}

impl Model {
    /// The dispatcher ranks the nodes by index.
    pub fn new(config: DispatchConfig) -> Self {
        Self::with_ranking(config, &[])
    }

    /// The dispatcher ranks `first_nodes` before the others.
    pub fn with_ranking(config: DispatchConfig, first_nodes: &[NodeId]) -> Self {
        let cluster = TestCluster::new(13, 1);
        let committee = cluster.file.committee();
        let others = committee.nodes().filter(|node| !first_nodes.contains(node));
        let ranking = first_nodes.iter().copied().chain(others).collect();
        let (completion_sender, completions) = mpsc::channel();
        Self {
            dispatcher: Dispatcher::new(committee, ranking, config, 1),
            modes: vec![Mode::Correct; 13],
            is_stalled: false,
            scheduling_delay: Duration::ZERO,
            submit_count: 0,
            connect_count: 0,
            lookup_count: 0,
            results: Vec::new(),
            cluster,
            now: Duration::ZERO,
            request_count: 0,
            connections: BTreeMap::new(),
            executions: BTreeMap::new(),
            completions,
            completion_sender,
        }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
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

    pub fn submit(&mut self, request: Arc<SignedRequest>) {
        let (sender, now) = (self.completion_sender.clone(), self.now);
        let callback = Box::new(move |result| sender.send((now, result)).unwrap());
        self.dispatcher.submit(request, callback, now);
        self.apply_effects();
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
            for link in self.connections.keys().copied().collect::<Vec<_>>() {
                self.step_connection(link);
            }
            if self
                .dispatcher
                .get_deadline()
                .is_some_and(|deadline| deadline + self.scheduling_delay <= self.now)
            {
                self.dispatcher.handle_tick(self.scheduling_delay, self.now);
                self.apply_effects();
            }
        }
    }

    pub fn apply_effects(&mut self) {
        let received_at = self.now + self.scheduling_delay * TASK_COUNT_PER_ROUND_TRIP;
        for effect in self.dispatcher.take_effects() {
            match effect {
                Effect::Connect(link) => {
                    self.connect_count += 1;
                    self.connections.insert(link, Connection::new(received_at));
                }
                Effect::Close(link) => _ = self.connections.remove(&link),
                Effect::Send(link, message) => {
                    self.submit_count +=
                        usize::from(matches!(message, ClientMessage::Submit { .. }));
                    self.lookup_count +=
                        usize::from(matches!(message, ClientMessage::Lookup { .. }));
                    self.connections
                        .get_mut(&link)
                        .unwrap()
                        .push_message(message, received_at);
                }
                Effect::Complete(callback, result) => callback(result),
                Effect::Answer(callback, result) => callback(result),
            }
        }
        let completions = self.completions.try_iter();
        self.results
            .extend(completions.map(|(start, result)| (self.now - start, result)));
    }
}
