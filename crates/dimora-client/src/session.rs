//! Drives the dispatcher with real connections and a real clock.
//!
//! A client has one timer task and one task per connection, and none per request. Whoever has an
//! input locks the dispatcher and applies its effects. Callbacks run after the lock is released.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use dimora_transport::Dialer;
use dimora_types::{ClientMessage, NodeId, Query};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout_at};

use crate::config::ClientConfig;
use crate::connection::{ConnectionId, run_connection};
use crate::context::ClusterContext;
use crate::dispatch::{Dispatcher, Effect, MAX_QUERY_COUNT};
use crate::error::NodeFailure;
use crate::feed::HintTurn;
use crate::history::QuerySize;
use crate::signer::Identity;

pub(crate) struct Session {
    pub context: Arc<ClusterContext>,
    pub identity: Identity,
    pub dialer: Dialer,
    pub timeout: Duration,
    pub connect_timeout: Duration,
    pub query_size: QuerySize,
    pub hint_turn: HintTurn,
    /// The limit on the messages that wait for one connection. A node that exceeds it has stopped
    /// reading, and is disconnected.
    queue_capacity: usize,
    pub runtime: Handle,
    started_at: Instant,
    timer_wakeup: Notify,
    state: Mutex<State>,
}

struct State {
    dispatcher: Dispatcher,
    /// By node index.
    connections: Vec<Option<ConnectionHandle>>,
    next_serial: u64,
    /// When the timer task wakes by itself.
    timer_deadline: Option<Duration>,
}

struct ConnectionHandle {
    serial: u64,
    sender: mpsc::Sender<ClientMessage>,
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
        Self {
            dialer: Dialer::new(
                *committee.cluster_id(),
                Arc::new(identity.clone()),
                connector,
            ),
            timeout: config.timeout,
            connect_timeout: config.connect_timeout,
            query_size: QuerySize::default(),
            hint_turn: HintTurn::default(),
            queue_capacity: 2 * (config.max_pending_count.min(1 << 24) + MAX_QUERY_COUNT),
            runtime: Handle::current(),
            started_at: Instant::now(),
            timer_wakeup: Notify::new(),
            state: Mutex::new(State {
                dispatcher: Dispatcher::new(committee, ranking, config, rand::random()),
                connections: committee.nodes().map(|_| None).collect(),
                next_serial: 0,
                timer_deadline: None,
            }),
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
        self.apply_input(self.lock(), input);
    }

    /// Applies an input from a connection, unless the dispatcher has closed that connection.
    pub fn update_from(
        self: &Arc<Self>,
        id: ConnectionId,
        input: impl FnOnce(&mut Dispatcher, Duration),
    ) {
        let state = self.lock();
        if state.connections[id.node.index()]
            .as_ref()
            .is_some_and(|it| it.serial == id.serial)
        {
            self.apply_input(state, input);
        }
    }

    fn apply_input(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, State>,
        input: impl FnOnce(&mut Dispatcher, Duration),
    ) {
        let now = self.started_at.elapsed();
        input(&mut state.dispatcher, now);
        let mut effects = state.dispatcher.take_effects();
        let mut overflowed = Vec::new();
        effects
            .retain_mut(|effect| !self.apply_network_effect(&mut state, effect, &mut overflowed));
        if let Some(deadline) = state.dispatcher.get_deadline()
            && state
                .timer_deadline
                .is_none_or(|scheduled| deadline < scheduled)
        {
            state.timer_deadline = Some(deadline);
            self.timer_wakeup.notify_one();
        }
        drop(state);

        for effect in effects {
            match effect {
                Effect::Complete(callback, result) => callback(result),
                Effect::Answer(callback, result) => callback(result),
                Effect::SignProbe => self.sign_probe(),
                Effect::Connect(_) | Effect::Send(..) | Effect::Close(_) => {}
            }
        }
        for id in overflowed {
            self.disconnect_overflowed(id);
        }
    }

    /// Returns false for an effect that must wait until the lock is released.
    fn apply_network_effect(
        self: &Arc<Self>,
        state: &mut State,
        effect: &mut Effect,
        overflowed: &mut Vec<ConnectionId>,
    ) -> bool {
        match effect {
            Effect::Connect(node) => self.spawn_connection(state, *node),
            Effect::Close(node) => state.connections[node.index()] = None,
            Effect::Send(node, message) => {
                let message = std::mem::replace(message, ClientMessage::Ping);
                if let Some(handle) = &state.connections[node.index()]
                    && let Err(mpsc::error::TrySendError::Full(_)) = handle.sender.try_send(message)
                {
                    overflowed.push(ConnectionId {
                        node: *node,
                        serial: handle.serial,
                    });
                }
            }
            Effect::Complete(..) | Effect::Answer(..) | Effect::SignProbe => return false,
        }
        true
    }

    fn spawn_connection(self: &Arc<Self>, state: &mut State, node: NodeId) {
        state.next_serial += 1;
        let id = ConnectionId {
            node,
            serial: state.next_serial,
        };
        let (sender, receiver) = mpsc::channel(self.queue_capacity);
        let task = self
            .runtime
            .spawn(run_connection(self.clone(), id, receiver))
            .abort_handle();
        state.connections[node.index()] = Some(ConnectionHandle {
            serial: id.serial,
            sender,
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
            Ok(request) => self.update(|dispatcher, now| dispatcher.submit_probe(request, now)),
            Err(error) => tracing::debug!(%error, "cannot sign a latency probe"),
        }
    }

    /// Runs until it is aborted.
    pub async fn run_timer(self: Arc<Self>) {
        loop {
            let deadline = {
                let mut state = self.lock();
                state.timer_deadline = state.dispatcher.get_deadline();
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
