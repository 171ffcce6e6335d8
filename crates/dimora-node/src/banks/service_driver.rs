//! Drives the bank service with the node's clock, and routes its effects.
//!
//! Sessions call it directly. The core thread only sends to a channel, so it never waits for them.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_service::{
    BankService, ConnectionId, Gauge, QueryEvent, QueryId, QueryKind, ServiceEffect, ServiceInput,
};
use dimora_types::{ClientMessage, NodeMessage, PublicKey, Refusal, SignedRequest};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;
use tokio::time::{interval, sleep_until};
use tokio_util::sync::CancellationToken;

use super::outbox::Outbox;
use crate::core_inbox::CoreInbox;
use crate::monitor::limit::Limit;
use crate::monitor::metrics::Metrics;
use crate::pipeline::VerificationQueue;

const METRICS_INTERVAL: Duration = Duration::from_millis(100);

pub struct ServiceDriver {
    state: Mutex<State>,
    /// Locked until what was received has been handled, which keeps the core's order.
    core_inputs: Mutex<UnboundedReceiver<ServiceInput>>,
    started_at: Instant,
    verifier: Arc<VerificationQueue>,
    core: CoreInbox,
    metrics: Arc<Metrics>,
    /// One for each gauge of the service.
    limits: Vec<Limit>,
}

struct State {
    service: BankService,
    outboxes: HashMap<ConnectionId, Outbox>,
    connection_count: u64,
    queries: HashMap<QueryId, OpenQuery>,
    query_count: u64,
    /// The longest wait for a receipt since the metrics were last updated.
    max_wait: Duration,
}

/// One session's access to the service. Dropping it disconnects.
pub struct ServiceConnection<'a> {
    driver: &'a ServiceDriver,
    pub id: ConnectionId,
}

struct OpenQuery {
    /// Starts the read that waits for its turn. The thread that ends the previous read calls it, since
    /// a detour through the sessions' thread would take longer than most reads.
    start_read: Option<Box<dyn FnOnce() + Send>>,
    cancellation: CancellationToken,
}

/// One query's entry in the service's query queue. Dropping it closes the query.
pub struct QueryTicket {
    driver: Arc<ServiceDriver>,
    id: QueryId,
}

impl ServiceDriver {
    pub fn new(
        service: BankService,
        core_inputs: UnboundedReceiver<ServiceInput>,
        verifier: Arc<VerificationQueue>,
        core: CoreInbox,
        metrics: Arc<Metrics>,
    ) -> Self {
        let create_limit = |gauge: Gauge| metrics.limits.create(gauge.name, gauge.capacity);
        Self {
            limits: service
                .list_gauges()
                .into_iter()
                .map(create_limit)
                .collect(),
            state: Mutex::new(State {
                service,
                outboxes: HashMap::new(),
                connection_count: 0,
                queries: HashMap::new(),
                query_count: 0,
                max_wait: Duration::ZERO,
            }),
            core_inputs: Mutex::new(core_inputs),
            started_at: Instant::now(),
            verifier,
            core,
            metrics,
        }
    }

    pub fn connect(&self, key: PublicKey, outbox: Outbox) -> ServiceConnection<'_> {
        let id = {
            let mut state = self.state.lock();
            state.connection_count += 1;
            let id = ConnectionId(state.connection_count);
            state.outboxes.insert(id, outbox);
            id
        };
        self.handle_inputs([ServiceInput::Connected(id, key)]);
        ServiceConnection { driver: self, id }
    }

    /// The service cancels `cancellation` if it refuses the query, which can be in this call.
    pub fn open_query(
        self: &Arc<Self>,
        connection: ConnectionId,
        kind: QueryKind,
        cancellation: CancellationToken,
    ) -> QueryTicket {
        let query = OpenQuery {
            start_read: None,
            cancellation,
        };
        let id = {
            let mut state = self.state.lock();
            state.query_count += 1;
            let id = QueryId(state.query_count);
            state.queries.insert(id, query);
            id
        };
        self.handle_inputs([ServiceInput::QueryOpened(connection, id, kind)]);
        QueryTicket {
            driver: self.clone(),
            id,
        }
    }

    /// Each turn empties `core_inputs`, and costs far less than producing them did.
    pub async fn run(self: Arc<Self>) {
        let (mut received, mut metrics_timer) = (Vec::new(), interval(METRICS_INTERVAL));
        loop {
            let deadline = self.started_at + self.state.lock().service.get_deadline();
            let handled_count = poll_fn(|context| {
                let mut inputs = self.core_inputs.lock();
                let count = inputs.poll_recv_many(context, &mut received, usize::MAX);
                if count.is_ready() {
                    self.handle_inputs(received.drain(..));
                }
                count
            });
            tokio::select! {
                count = handled_count => if count == 0 { return } else { continue },
                () = sleep_until(deadline.into()) => {}
                _ = metrics_timer.tick() => self.update_metrics(),
            }
            self.handle_inputs([]);
        }
    }

    fn update_metrics(&self) {
        let mut state = self.state.lock();
        for (limit, gauge) in self.limits.iter().zip(state.service.list_gauges()) {
            limit.set_usage(gauge.usage);
            limit.set_hit_count(gauge.hit_count);
        }
        let pending_wait = state.service.find_max_wait(self.started_at.elapsed());
        let max_wait = std::mem::take(&mut state.max_wait).max(pending_wait);
        self.metrics.service.record_wait(max_wait);
    }

    fn handle_inputs(&self, inputs: impl IntoIterator<Item = ServiceInput>) {
        let mut guard = self.state.lock();
        let (state, mut reads) = (&mut *guard, Vec::new());
        let now = self.started_at.elapsed();
        for input in inputs {
            state.service.handle_input(input, now);
        }
        while let Some(effect) = state.service.poll_effect(now) {
            match effect {
                ServiceEffect::Send(connection, message) => {
                    if let NodeMessage::Refusal { refusal, .. } = &message {
                        self.metrics.refusals.record(refusal);
                    }
                    if let Some(outbox) = state.outboxes.get(&connection) {
                        outbox.push(message);
                    }
                }
                ServiceEffect::Verify(submission) => self.verifier.push_submission(submission),
                ServiceEffect::Core(input) => self.core.send_input(input),
                ServiceEffect::StartRead(id) => {
                    let query = state.queries.get_mut(&id);
                    reads.extend(query.and_then(|it| it.start_read.take()));
                }
                ServiceEffect::RefuseQuery(id) => {
                    if let Some(query) = state.queries.get(&id) {
                        query.cancellation.cancel();
                    }
                }
                ServiceEffect::Answered(wait) => {
                    self.metrics.receipt_seconds.observe(wait.as_secs_f64());
                    state.max_wait = state.max_wait.max(wait);
                }
            }
        }
        // Starting a read can drop its ticket, which takes the lock.
        drop(guard);
        reads.into_iter().for_each(|start_read| start_read());
    }
}

impl ServiceConnection<'_> {
    /// Handles the core's inputs first, so that a node that reports itself ready accepts `message`.
    pub fn handle_message(&self, message: ClientMessage) {
        let mut core_inputs = self.driver.core_inputs.lock();
        let earlier = (0..core_inputs.len()).map_while(|_| core_inputs.try_recv().ok());
        self.driver
            .handle_inputs(earlier.chain([ServiceInput::Message(self.id, message)]));
    }

    pub fn refuse_request(&self, request: Arc<SignedRequest>, refusal: Refusal) {
        let input = ServiceInput::RefusedOnArrival(self.id, request, refusal);
        self.driver.handle_inputs([input]);
    }
}

impl Drop for ServiceConnection<'_> {
    fn drop(&mut self) {
        self.driver.state.lock().outboxes.remove(&self.id);
        self.driver
            .handle_inputs([ServiceInput::Disconnected(self.id)]);
    }
}

impl QueryTicket {
    /// Runs `read` on a blocking thread, in a turn of `work` history entries. Returns `None` if the
    /// node is stopping.
    pub async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        work: u64,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let (ticket, runtime) = (Arc::downgrade(self), Handle::current());
        let start_read = move || {
            // A running read cannot be cancelled, so it keeps the ticket until it ends.
            let Some(ticket) = ticket.upgrade() else {
                return;
            };
            runtime.spawn_blocking(move || {
                let result = read();
                ticket.report_event(QueryEvent::ReadFinished);
                sender.send(result).ok()
            });
        };
        self.driver
            .state
            .lock()
            .queries
            .get_mut(&self.id)?
            .start_read = Some(Box::new(start_read));
        self.report_event(QueryEvent::ReadRequested { work });
        receiver.await.ok()
    }

    fn report_event(&self, event: QueryEvent) {
        self.driver
            .handle_inputs([ServiceInput::Query(self.id, event)]);
    }
}

impl Drop for QueryTicket {
    fn drop(&mut self) {
        self.driver.state.lock().queries.remove(&self.id);
        self.report_event(QueryEvent::Closed);
    }
}
