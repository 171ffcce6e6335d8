//! The service that banks, operators and anonymous observers connect to.
//!
//! This module has the sockets, buffers and queries. [`dimora_service`] decides on requests.

mod authorization;
mod buffers;
mod disk_queries;
mod key_change;
mod ledger_queries;
mod member;
mod outbox;
mod placement;
mod queries;
pub mod quota;
mod receipts;
mod session;
mod shards;
mod stream_queries;
mod turn;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use dimora_service::{ConnectionId, TrafficLimits};
use dimora_storage::Reader;
use dimora_transport::Incoming;
use dimora_types::{PublicKey, Submitter};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use receipts::ReceiptDispatcher;
pub use shards::Shards;

use self::buffers::{BufferAccount, MAX_BUFFER_BYTES};
use self::member::Member;
use self::queries::QueryService;
use self::quota::Quota;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::hooks::ResponseFilter;
use crate::monitor::limit::Limit;
use crate::pipeline::Inspector;
use crate::socket_budget::SocketBudget;

const MAX_ANONYMOUS_CONNECTION_COUNT: usize = 256;

pub struct BankService {
    context: Arc<Context>,
    shards: Arc<Shards>,
    queries: Arc<QueryService>,
    response_filter: ResponseFilter,
    member_connection_limit: Limit,
    /// One entry per registered key that has connected.
    members: Mutex<HashMap<PublicKey, Arc<Member>>>,
    /// All unregistered keys share the limits of one member.
    anonymous_member: Arc<Member>,
    /// Held while a large answer to an unregistered key waits for their common byte rate.
    anonymous_answer_turn: tokio::sync::Mutex<()>,
    connections: Quota,
    buffers: Quota,
    outbox_limit: Arc<Limit>,
    next_connection_id: AtomicU64,
}

impl BankService {
    pub fn new(
        context: &Arc<Context>,
        config: &NodeConfig,
        shards: Arc<Shards>,
        reader: Reader,
        inspector: Inspector,
        response_filter: ResponseFilter,
    ) -> Arc<Self> {
        let limits = &context.metrics.limits;
        let member_connection_count = config.bank_limits.connection_count.get() as usize;
        // Unregistered keys cost nothing to make, so they get only the first thread.
        let anonymous_member = Member::new(
            limits.create("anonymous_connections", MAX_ANONYMOUS_CONNECTION_COUNT),
            1,
            TrafficLimits::for_anonymous_keys(&shards.limits, Instant::now()),
        );
        let connection_count = SocketBudget::read(context.cluster.nodes().len()).client_count;
        Arc::new(Self {
            context: context.clone(),
            shards,
            queries: Arc::new(QueryService::new(
                context,
                config.key.clone(),
                reader,
                inspector,
            )),
            response_filter,
            members: Mutex::default(),
            anonymous_member: Arc::new(anonymous_member),
            anonymous_answer_turn: Default::default(),
            member_connection_limit: limits.create("bank_connections", member_connection_count),
            connections: Quota::new(limits.create("client_connections", connection_count)),
            buffers: Quota::new(limits.create("client_buffer_bytes", MAX_BUFFER_BYTES)),
            outbox_limit: limits
                .create("client_outbox_messages", outbox::MAX_MESSAGE_COUNT)
                .into(),
            next_connection_id: AtomicU64::default(),
        })
    }

    /// `permit` is held for as long as the connection is open.
    pub fn spawn_session(
        self: &Arc<Self>,
        incoming: Incoming,
        address: IpAddr,
        permit: OwnedSemaphorePermit,
    ) {
        let owner = self.context.directory.read().identify(&incoming.key);
        let member = self.get_member(&incoming.key);
        let shard_index = owner.map_or(0, |owner| self.shards.find_shard(owner));
        let assignment = member.placement.assign_thread(shard_index);
        let service = self.clone();
        self.shards.runtimes[assignment.thread_index].spawn(async move {
            let _assignment = assignment;
            service
                .serve_connection(incoming, address, owner, member, permit)
                .await;
        });
    }

    async fn serve_connection(
        self: Arc<Self>,
        incoming: Incoming,
        address: IpAddr,
        owner: Option<Submitter>,
        member: Arc<Member>,
        permit: OwnedSemaphorePermit,
    ) {
        let holder = Some(incoming.key).filter(|key| self.context.is_registered(key));
        let close_signal = CancellationToken::new();
        let slot = (member.connections).insert_from(holder.is_none().then_some(address));
        let _lease = self.connections.acquire(holder, 1, &close_signal);
        let buffers = BufferAccount::new(self.buffers.clone(), holder, close_signal.clone());
        // The session has its own task, so that its wake-ups do not poll the two signals.
        let session = AbortOnDropHandle::new(tokio::spawn(async move {
            let _permit = permit;
            session::run(&self, member, incoming, buffers).await
        }));
        let session = close_signal.run_until_cancelled(session);
        if let Some(Some(Ok(Err(error)))) = slot.run_until_evicted(session).await
            && error.is_notable()
        {
            let client = owner.map_or("anonymous".to_owned(), |owner| owner.to_string());
            tracing::warn!(client, %error, "closed a client's connection");
        }
    }

    fn create_connection_id(&self) -> ConnectionId {
        ConnectionId(self.next_connection_id.fetch_add(1, Ordering::Relaxed))
    }

    /// Returns the member that owns `key` in the ledger's current state.
    fn get_member(&self, key: &PublicKey) -> Arc<Member> {
        if !self.context.is_registered(key) {
            return self.anonymous_member.clone();
        }
        let create = || {
            let traffic = TrafficLimits::for_member(&self.shards.limits, Instant::now());
            Arc::new(Member::new(
                self.member_connection_limit.clone(),
                self.shards.runtimes.len(),
                traffic,
            ))
        };
        self.members
            .lock()
            .entry(*key)
            .or_insert_with(create)
            .clone()
    }
}
