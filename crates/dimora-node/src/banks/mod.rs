//! The service that banks, operators and anonymous observers connect to.

mod buffers;
mod disk_queries;
mod entry_watch;
mod ledger_queries;
mod member;
mod outbox;
mod queries;
mod quota;
mod service_driver;
mod session;

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use dimora_storage::{Executor, Reader};
use dimora_transport::Incoming;
use dimora_types::PublicKey;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub use entry_watch::EntryWatch;
pub use service_driver::ServiceDriver;

use self::buffers::{BufferAccount, MAX_BUFFER_BYTES};
use self::member::{Member, MemberLimits};
use self::queries::QueryService;
use self::quota::Quota;
use crate::config::NodeConfig;
use crate::core_inbox::CoreInbox;
use crate::hooks::ResponseFilter;
use crate::membership::Membership;
use crate::monitor::limit::Limit;
use crate::monitor::metrics::Metrics;
use crate::monitor::operator_status::OperatorStatus;
use crate::socket_budget::SocketBudget;

pub struct BankServer {
    membership: Arc<Membership>,
    metrics: Arc<Metrics>,
    driver: Arc<ServiceDriver>,
    queries: Arc<QueryService>,
    reader: Reader,
    response_filter: ResponseFilter,
    member_limits: MemberLimits,
    /// One entry per registered key that has connected.
    members: Mutex<HashMap<PublicKey, Arc<Member>>>,
    /// All unregistered keys share the limits of one member.
    anonymous_member: Arc<Member>,
    connections: Quota,
    buffers: Quota,
    outbox_limit: Limit,
}

impl BankServer {
    #[allow(
        clippy::too_many_arguments,
        reason = "each is a different part of the node"
    )]
    pub fn new(
        operator_status: &OperatorStatus,
        metrics: &Arc<Metrics>,
        core: &CoreInbox,
        config: &NodeConfig,
        driver: Arc<ServiceDriver>,
        reader: Reader,
        executor: Weak<Mutex<Executor>>,
        response_filter: ResponseFilter,
    ) -> Arc<Self> {
        let limits = &metrics.limits;
        let member_limits = MemberLimits::new(limits, config.bank_limits);
        let connection_count = SocketBudget::read(config.cluster.nodes().len()).client_count;
        Arc::new(Self {
            membership: operator_status.membership.clone(),
            metrics: metrics.clone(),
            driver: driver.clone(),
            queries: Arc::new(QueryService::new(
                operator_status,
                driver,
                core,
                config.key.clone(),
                reader.clone(),
                executor,
            )),
            reader,
            response_filter,
            members: Mutex::default(),
            anonymous_member: Arc::new(Member::new_anonymous(limits, &member_limits)),
            member_limits,
            connections: Quota::new(limits.create("client_connections", connection_count)),
            buffers: Quota::new(limits.create("client_buffer_bytes", MAX_BUFFER_BYTES)),
            outbox_limit: limits.create("client_outbox_messages", outbox::MAX_MESSAGE_COUNT),
        })
    }

    pub fn get_entry_watch(&self) -> Arc<EntryWatch> {
        self.queries.entry_watch.clone()
    }

    pub async fn serve_connection(self: Arc<Self>, incoming: Incoming) {
        let key = incoming.key;
        let owner = self.membership.directory.read().identify(&key);
        let (holder, close_signal) = (owner.map(|_| key), CancellationToken::new());
        let member = self.get_member(&key);
        let slot = member.connections.insert();
        let _lease = self.connections.acquire(holder, 1, &close_signal);
        let buffers = BufferAccount::new(self.buffers.clone(), holder, close_signal.clone());
        let session =
            close_signal.run_until_cancelled(session::run(&self, &member, incoming, buffers));
        if let Some(Some(Err(error))) = slot.run_until_evicted(session).await
            && error.is_notable()
        {
            let client = owner.map_or("anonymous".to_owned(), |owner| owner.to_string());
            tracing::warn!(client, %error, "closed a client's connection");
        }
    }

    /// Returns the member that owns `key` in the ledger's current state.
    fn get_member(&self, key: &PublicKey) -> Arc<Member> {
        if self.membership.directory.read().identify(key).is_none() {
            return self.anonymous_member.clone();
        }
        let create = || Arc::new(Member::new(&self.member_limits));
        self.members
            .lock()
            .entry(*key)
            .or_insert_with(create)
            .clone()
    }
}
