//! Drives the dispatcher with real connections and a real clock.
//!
//! A client has one timer task and three tasks per connection, and none per request. Whoever has an
//! input locks the dispatcher and applies its effects. Callbacks run after the lock is released.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use crossbeam_utils::atomic::AtomicCell;
use dimora_dispatch::{CallId, DispatchError, Dispatcher, Effect, MAX_QUERY_COUNT, NodeFailure};
use dimora_transport::Dialer;
use dimora_types::{Answer, NodeId, NodeQuery, Query, Receipt, SignedRequest};
use slab::Slab;
use smallvec::SmallVec;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout_at};

use crate::config::ClientConfig;
use crate::connection::run_connection;
use crate::context::ClusterContext;
use crate::download_window::DownloadWindow;
use crate::error::ClientError;
use crate::query_size::QuerySize;
use crate::send_queue::SendQueue;
use crate::shared_tail::SharedTail;
use crate::signer::Identity;

pub(crate) type ReceiptCallback = Box<dyn FnOnce(Result<Receipt, ClientError>) + Send>;
pub(crate) type AnswerCallback = Box<dyn FnOnce(Result<Answer, NodeFailure>) + Send>;
type Submissions = SmallVec<[(Arc<SignedRequest>, ReceiptCallback); 1]>;

/// The requests that the dispatcher has yet to get. While there are any, the count is not zero.
#[derive(Default)]
struct SubmissionQueue {
    submissions: Submissions,
    /// The threads that have or await the dispatcher's lock, and will then take `submissions`.
    carrier_count: usize,
}

pub(crate) struct Session {
    pub context: Arc<ClusterContext>,
    pub identity: Identity,
    pub dialer: Dialer,
    pub timeout: Duration,
    pub connect_timeout: Duration,
    pub resend_delay: Duration,
    pub query_size: QuerySize,
    pub download_window: DownloadWindow,
    /// For how long the last agreed answer was arriving from f+1 nodes. It is zero on a fast link.
    pub last_link_time: AtomicCell<Duration>,
    pub entry_tail: SharedTail,
    /// The limit on the messages that wait for one connection. A node that exceeds it has stopped
    /// reading, and is disconnected.
    queue_capacity: usize,
    pub runtime: Handle,
    started_at: Instant,
    timer_wakeup: Notify,
    /// Both are padded, since all threads read the other fields.
    submissions: CachePadded<Mutex<SubmissionQueue>>,
    state: CachePadded<Mutex<State>>,
}

struct State {
    dispatcher: Dispatcher,
    /// By [`CallId`], like `answer_callbacks`.
    receipt_callbacks: Slab<ReceiptCallback>,
    answer_callbacks: Slab<AnswerCallback>,
    /// By node index.
    connections: Vec<Option<ConnectionHandle>>,
    next_serial: u64,
    /// When the timer task wakes by itself.
    timer_deadline: Option<Duration>,
}

/// The part of an effect that runs after the lock is released, since it can call the session.
enum DeferredAction {
    Complete(ReceiptCallback, Result<Receipt, DispatchError>),
    Answer(AnswerCallback, Result<Answer, NodeFailure>),
    SignProbe,
    Disconnect(ConnectionId),
}

/// Tells a connection from earlier ones to the same node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ConnectionId {
    pub node: NodeId,
    pub serial: u64,
}

struct ConnectionHandle {
    serial: u64,
    queue: Arc<SendQueue>,
    /// The number of messages that have ever entered `queue`.
    queued_count: usize,
    task: AbortHandle,
}

impl Drop for ConnectionHandle {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Session {
    pub fn new(context: Arc<ClusterContext>, identity: Identity, config: ClientConfig) -> Self {
        let cluster = context.cluster();
        let committee = cluster.committee();
        let ranking = context.rank_nodes(&config, &identity.public_key);
        let connector = config.connector.clone();
        let config = config.to_dispatch_config();
        Self {
            dialer: Dialer::new(
                *committee.cluster_id(),
                Arc::new(identity.clone()),
                connector,
            ),
            timeout: config.timeout,
            connect_timeout: config.connect_timeout,
            resend_delay: config.resend_delay,
            query_size: QuerySize::default(),
            download_window: DownloadWindow::default(),
            last_link_time: AtomicCell::default(),
            entry_tail: SharedTail::default(),
            queue_capacity: 2 * (config.max_pending_count.min(1 << 24) + MAX_QUERY_COUNT),
            runtime: Handle::current(),
            started_at: Instant::now(),
            timer_wakeup: Notify::new(),
            submissions: CachePadded::default(),
            state: CachePadded::new(Mutex::new(State {
                dispatcher: Dispatcher::new(committee, ranking, config, rand::random()),
                receipt_callbacks: Slab::new(),
                answer_callbacks: Slab::new(),
                connections: committee.nodes().map(|_| None).collect(),
                next_serial: 0,
                timer_deadline: None,
            })),
            identity,
            context,
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn inspect<T>(&self, read: impl FnOnce(&Dispatcher, Duration) -> T) -> T {
        read(&self.lock().dispatcher, self.started_at.elapsed())
    }

    pub fn update(self: &Arc<Self>, input: impl FnOnce(&mut Dispatcher, Duration)) {
        let mut state = self.lock();
        // A shutdown must end the calls that wait for a carrier too.
        let submissions = std::mem::take(&mut self.lock_submissions().submissions);
        self.pass_submissions(&mut state, submissions);
        self.apply_input(state, input);
    }

    /// Applies an input from a connection, unless the dispatcher has closed that connection.
    pub fn update_from(
        self: &Arc<Self>,
        id: ConnectionId,
        input: impl FnOnce(&mut Dispatcher, Duration),
    ) {
        // A message of receipts holds the lock for long, and submitting threads must not sleep on it.
        self.lock_submissions().carrier_count += 1;
        let mut state = self.lock();
        if state.connections[id.node.index()]
            .as_ref()
            .is_some_and(|it| it.serial == id.serial)
        {
            input(&mut state.dispatcher, self.started_at.elapsed());
        }
        self.carry_submissions(state);
    }

    /// `callback` gets the verified receipt or an error, exactly once.
    ///
    /// One thread at a time waits for the dispatcher, and passes it the requests that other threads
    /// have submitted meanwhile. Those return at once, and the dispatcher stays in one core's cache.
    pub fn submit_request(
        self: &Arc<Self>,
        request: Arc<SignedRequest>,
        callback: ReceiptCallback,
    ) {
        {
            let mut queue = self.lock_submissions();
            queue.submissions.push((request, callback));
            if queue.carrier_count > 0 {
                return;
            }
            queue.carrier_count = 1;
        }
        self.carry_submissions(self.lock());
    }

    /// Passes the queued submissions to the dispatcher, for a thread that has counted itself as a carrier.
    fn carry_submissions(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let submissions = {
            let mut queue = self.lock_submissions();
            queue.carrier_count -= 1;
            std::mem::take(&mut queue.submissions)
        };
        self.pass_submissions(&mut state, submissions);
        self.apply_effects(state);
    }

    fn pass_submissions(&self, state: &mut State, submissions: Submissions) {
        for (request, callback) in submissions {
            let now = self.started_at.elapsed();
            let call = CallId(state.receipt_callbacks.insert(callback));
            state.dispatcher.handle_submit(call, request, now);
        }
    }

    fn lock_submissions(&self) -> MutexGuard<'_, SubmissionQueue> {
        (self.submissions.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    pub fn send_query(self: &Arc<Self>, node: NodeId, query: NodeQuery, callback: AnswerCallback) {
        let mut state = self.lock();
        let call = CallId(state.answer_callbacks.insert(callback));
        self.apply_input(state, |dispatcher, now| {
            dispatcher.handle_query(call, node, query, now)
        });
    }

    fn apply_input(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, State>,
        input: impl FnOnce(&mut Dispatcher, Duration),
    ) {
        input(&mut state.dispatcher, self.started_at.elapsed());
        self.apply_effects(state);
    }

    fn apply_effects(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let mut actions = Vec::new();
        while let Some(effect) = state.dispatcher.poll_effect() {
            actions.extend(self.apply_effect(&mut state, effect));
        }
        if let Some(deadline) = state.dispatcher.poll_deadline()
            && state
                .timer_deadline
                .is_none_or(|scheduled| deadline < scheduled)
        {
            state.timer_deadline = Some(deadline);
            self.timer_wakeup.notify_one();
        }
        drop(state);

        for action in actions {
            match action {
                DeferredAction::Complete(callback, result) => callback(result.map_err(Into::into)),
                DeferredAction::Answer(callback, result) => callback(result),
                DeferredAction::SignProbe => self.sign_probe(),
                DeferredAction::Disconnect(id) => self.disconnect_overflowed(id),
            }
        }
    }

    fn apply_effect(self: &Arc<Self>, state: &mut State, effect: Effect) -> Option<DeferredAction> {
        match effect {
            Effect::Connect(node) => {
                self.spawn_connection(state, node);
                None
            }
            Effect::Close(node) => {
                state.connections[node.index()] = None;
                None
            }
            Effect::Send(node, message) => {
                let connection = state.connections[node.index()].as_mut()?;
                let unsent_count = connection.queued_count - connection.queue.get_sent_count();
                if unsent_count >= self.queue_capacity {
                    let serial = connection.serial;
                    return Some(DeferredAction::Disconnect(ConnectionId { node, serial }));
                }
                connection.queued_count += 1;
                connection.queue.push_message(message);
                None
            }
            Effect::Complete(call, result) => Some(DeferredAction::Complete(
                state.receipt_callbacks.remove(call.0),
                result,
            )),
            Effect::Answer(call, result) => Some(DeferredAction::Answer(
                state.answer_callbacks.remove(call.0),
                result,
            )),
            Effect::SignProbe => Some(DeferredAction::SignProbe),
        }
    }

    fn spawn_connection(self: &Arc<Self>, state: &mut State, node: NodeId) {
        state.next_serial += 1;
        let id = ConnectionId {
            node,
            serial: state.next_serial,
        };
        let queue = Arc::<SendQueue>::default();
        let task = self
            .runtime
            .spawn(run_connection(self.clone(), id, queue.clone()))
            .abort_handle();
        state.connections[node.index()] = Some(ConnectionHandle {
            serial: id.serial,
            queue,
            queued_count: 0,
            task,
        });
    }

    fn disconnect_overflowed(self: &Arc<Self>, id: ConnectionId) {
        let cause = format!("it has left {} messages unread", self.queue_capacity);
        self.update_from(id, |dispatcher, now| {
            dispatcher.handle_disconnected(id.node, NodeFailure::Unreachable(cause), now);
        });
    }

    fn sign_probe(self: &Arc<Self>) {
        match self.identity.sign_query(Query::Accounts) {
            Ok(request) => {
                self.update(|dispatcher, now| dispatcher.handle_signed_probe(request, now))
            }
            Err(error) => tracing::debug!(%error, "cannot sign a latency probe"),
        }
    }

    /// Runs until it is aborted.
    pub async fn run_timer(self: Arc<Self>) {
        loop {
            let deadline = {
                let mut state = self.lock();
                state.timer_deadline = state.dispatcher.poll_deadline();
                state.timer_deadline
            };
            let wakeup = self.timer_wakeup.notified();
            match deadline {
                None => wakeup.await,
                Some(deadline) => {
                    let due_at = deadline.max(self.started_at.elapsed());
                    if timeout_at(self.started_at + due_at, wakeup).await.is_err() {
                        self.update(|state, now| {
                            state.handle_tick(now.saturating_sub(due_at), now)
                        });
                    }
                }
            }
        }
    }
}
