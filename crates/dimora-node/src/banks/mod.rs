//! The service that banks, operators and anonymous observers connect to.
//!
//! Invariant: each connection that waits for an admitted request gets a receipt or a refusal.
//! A refusal is never an outcome: the request may still settle.

mod admission;
mod buffers;
mod disk_queries;
mod key_change;
mod ledger_queries;
mod member;
mod outbox;
mod pending;
mod queries;
pub mod quota;
mod receipts;
mod recent_receipts;
mod session;
mod share;
mod turn;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use dimora_storage::Reader;
use dimora_transport::Incoming;
use dimora_types::{PublicKey, SignedRequest};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

pub use receipts::ReceiptDispatcher;

use self::buffers::{BufferAccount, MAX_BUFFER_BYTES};
use self::member::{Member, MemberLimits};
use self::pending::PendingTable;
use self::queries::QueryService;
use self::quota::Quota;
use self::recent_receipts::{MAX_RECENT_OUTCOME_COUNT, RecentReceipts};
use crate::config::NodeConfig;
use crate::context::Context;
use crate::hooks::ResponseFilter;
use crate::monitor::limit::Limit;
use crate::pipeline::{Inspector, VerificationQueue};
use crate::socket_budget::SocketBudget;

const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// A request whose signature has not been checked yet.
pub struct Submission {
    pub request: Arc<SignedRequest>,
    pub is_resend: bool,
    pub member: Arc<Member>,
    /// Set if the member has recently sent an invalid signature.
    pub is_suspect: bool,
}

pub struct BankService {
    context: Arc<Context>,
    verifier: Arc<VerificationQueue>,
    pending: Arc<Mutex<PendingTable>>,
    recent_receipts: Arc<Mutex<RecentReceipts>>,
    queries: Arc<QueryService>,
    response_filter: ResponseFilter,
    member_limits: MemberLimits,
    /// One entry per registered key that has connected.
    members: Mutex<HashMap<PublicKey, Arc<Member>>>,
    /// All unregistered keys share the limits of one member.
    anonymous_member: Arc<Member>,
    connections: Quota,
    buffers: Quota,
    outbox_limit: Limit,
    turn_delay_ms: Limit,
}

impl BankService {
    pub fn new(
        context: &Arc<Context>,
        config: &NodeConfig,
        verifier: Arc<VerificationQueue>,
        reader: Reader,
        inspector: Inspector,
        response_filter: ResponseFilter,
    ) -> Arc<Self> {
        let limits = &context.metrics.limits;
        let member_limits = MemberLimits::new(limits, config.bank_limits);
        let pending_bytes = config.consensus.lane_budget_bytes;
        let connection_count = SocketBudget::read(context.cluster.nodes().len()).client_count;
        Arc::new(Self {
            context: context.clone(),
            verifier,
            pending: Arc::new(PendingTable::new(pending_bytes, &context.metrics).into()),
            recent_receipts: Arc::new(
                RecentReceipts::new(limits.create("recent_outcomes", MAX_RECENT_OUTCOME_COUNT))
                    .into(),
            ),
            queries: Arc::new(QueryService::new(
                context,
                config.key.clone(),
                reader,
                inspector,
            )),
            response_filter,
            members: Mutex::default(),
            anonymous_member: Arc::new(Member::new_anonymous(limits, &member_limits)),
            member_limits,
            connections: Quota::new(limits.create("client_connections", connection_count)),
            buffers: Quota::new(limits.create("client_buffer_bytes", MAX_BUFFER_BYTES)),
            outbox_limit: limits.create("client_outbox_messages", outbox::MAX_MESSAGE_COUNT),
            turn_delay_ms: limits.create("session_delay_ms", turn::MAX_TURN_DELAY_MS),
        })
    }

    pub fn spawn_receipt_dispatcher(&self, runtime: &Handle) -> ReceiptDispatcher {
        runtime.spawn(adjust_shares(self.context.clone(), self.pending.clone()));
        ReceiptDispatcher::spawn(
            runtime,
            &self.context,
            self.pending.clone(),
            self.recent_receipts.clone(),
        )
    }

    pub async fn serve_connection(self: Arc<Self>, incoming: Incoming, address: IpAddr) {
        let key = incoming.key;
        let owner = self.context.directory.read().identify(&key);
        let (holder, close_signal) = (owner.map(|_| key), CancellationToken::new());
        let member = self.get_member(&key);
        let slot = (member.connections).insert_from(owner.is_none().then_some(address));
        let _lease = self.connections.acquire(holder, 1, &close_signal);
        let buffers = BufferAccount::new(self.buffers.clone(), holder, close_signal.clone());
        let session =
            close_signal.run_until_cancelled(session::run(&self, member, incoming, buffers));
        if let Some(Some(Err(error))) = slot.run_until_evicted(session).await
            && error.is_notable()
        {
            let client = owner.map_or("anonymous".to_owned(), |owner| owner.to_string());
            tracing::warn!(client, %error, "closed a client's connection");
        }
    }

    /// Returns the member that owns `key` in the ledger's current state.
    fn get_member(&self, key: &PublicKey) -> Arc<Member> {
        if self.context.directory.read().identify(key).is_none() {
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

async fn adjust_shares(context: Arc<Context>, pending: Arc<Mutex<PendingTable>>) {
    loop {
        tokio::time::sleep(LOAD_SAMPLE_INTERVAL).await;
        let status = context.get_status();
        let delay_ms = status.certification_delay_ms;
        context
            .metrics
            .certification_delay_ms
            .set_usage(delay_ms as usize);
        let max_bytes = status
            .nodes
            .iter()
            .map(|node| node.lane_bytes)
            .fold(1, u64::max);
        let own_bytes = status.nodes[context.node.index()].lane_bytes;
        pending
            .lock()
            .adjust_share(own_bytes as f64 / max_bytes as f64);
    }
}
