//! Routes each input to the parts of the service.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Input;
use dimora_types::{
    ClientMessage, Digest, Directory, LaneHeight, NodeId, NodeMessage, PublicKey, Refusal,
    ReplicaStatus, RequestStage, RequestTag, Submitter,
};
use foldhash::HashMap;

use crate::admission::{Delivery, MAX_QUEUE_DELAY};
use crate::api::{ConnectionId, ServiceEffect, ServiceInput, check_availability};
use crate::config::{BankLimits, WorkLimits};
use crate::credit::Credit;
use crate::fair_queue::FairQueue;
use crate::fair_share::FairShare;
use crate::gauge::Gauge;
use crate::index::{RequestIndex, get_request_key};
use crate::lookups::{Lookup, Lookups};
use crate::member::{Member, MemberGauges};
use crate::pending::{PendingTable, State};
use crate::query_queue::QueryQueue;
use crate::window::{TARGET_DELAY, Window};

const TICK_INTERVAL: Duration = Duration::from_millis(10);

/// A request that got no outcome for this long is refused, and its memory is released.
const PENDING_TIMEOUT: Duration = Duration::from_secs(30);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct Session {
    pub key: PublicKey,
    /// Set once the connection has submitted a request under its key.
    pub submitter: Option<Submitter>,
}

pub struct BankService {
    /// Known from the first status on.
    pub(crate) node: Option<NodeId>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) availability: Result<(), Refusal>,
    pub(crate) connections: HashMap<ConnectionId, Session>,
    pub(crate) members: HashMap<Submitter, Member>,
    pub(crate) pending: PendingTable,
    pub(crate) queue: FairQueue<Submitter, Digest>,
    queries: QueryQueue,
    pub(crate) window: Window,
    /// The core's baselines for the certified batches of this node that it has yet to report.
    pub(crate) baselines: BTreeMap<LaneHeight, Duration>,
    pub(crate) fair_share: FairShare,
    pub(crate) credit: Credit,
    pub(crate) deliveries: VecDeque<Delivery>,
    pub(crate) index: RequestIndex,
    pub(crate) lookups: Lookups,
    /// Nothing is admitted until this fence has passed.
    pub(crate) resume_fence: u64,
    pub(crate) effects: VecDeque<ServiceEffect>,
    pub(crate) member_gauges: MemberGauges,
    pub(crate) queue_delay_ms: Gauge,
    pub(crate) credit_hit_count: u64,
    next_tick_at: Duration,
    next_expiry_at: Duration,
}

impl BankService {
    pub fn new(
        limits: BankLimits,
        work_limits: WorkLimits,
        consensus: &dimora_consensus::Config,
        directory: Arc<Directory>,
    ) -> Self {
        Self {
            node: None,
            directory,
            availability: Err(Refusal::NotReady),
            connections: HashMap::default(),
            members: HashMap::default(),
            pending: PendingTable::new(consensus.lane_budget_bytes),
            queue: FairQueue::default(),
            queries: QueryQueue::default(),
            window: Window::new(work_limits),
            baselines: BTreeMap::new(),
            fair_share: FairShare::new(dimora_consensus::compute_min_lane_rate(
                consensus.lane_budget_bytes,
            )),
            credit: Credit::new(work_limits.max_level),
            deliveries: VecDeque::new(),
            index: RequestIndex::default(),
            lookups: Lookups::default(),
            resume_fence: 0,
            effects: VecDeque::new(),
            member_gauges: MemberGauges::new(limits),
            queue_delay_ms: Gauge::new("admission_delay_ms", MAX_QUEUE_DELAY.as_millis() as usize),
            credit_hit_count: 0,
            next_tick_at: Duration::ZERO,
            next_expiry_at: Duration::ZERO,
        }
    }

    /// `now` is monotonic.
    pub fn handle_input(&mut self, input: ServiceInput, now: Duration) {
        match input {
            ServiceInput::Connected(connection, key) => {
                self.connections.insert(
                    connection,
                    Session {
                        key,
                        submitter: None,
                    },
                );
            }
            ServiceInput::Disconnected(connection) => {
                if let Some(submitter) = self
                    .connections
                    .remove(&connection)
                    .and_then(|it| it.submitter)
                {
                    self.credit.remove_connection(submitter, connection);
                }
            }
            ServiceInput::Message(connection, message) => {
                self.handle_message(connection, message, now)
            }
            ServiceInput::RefusedOnArrival(connection, request, refusal) => {
                let counted = self.count_submission(connection, &request, now);
                let message = NodeMessage::Refusal {
                    request_digest: request.digest(),
                    refusal: counted.err().unwrap_or(refusal),
                };
                self.send_message(connection, message);
            }
            ServiceInput::QueryOpened(connection, id, kind) => {
                let holder = self.identify_member(connection);
                let refused = self.queries.open_query(id, holder, connection, kind);
                self.effects.extend(refused.map(ServiceEffect::RefuseQuery));
            }
            ServiceInput::Query(id, event) => self.queries.handle_event(id, event),
            ServiceInput::Refused(digest, refusal) => self.refuse_request(digest, &refusal, now),
            ServiceInput::Status(status) => self.handle_status(&status, now),
            ServiceInput::Directory(directory) => self.directory = directory,
            ServiceInput::Baselines(baselines) => self.baselines.extend(baselines),
            ServiceInput::BatchesCertified(batches) => {
                batches.iter().for_each(|it| self.record_batch(it))
            }
            ServiceInput::BatchesAbandonable(lane, heights) => {
                self.handle_abandonment(lane, heights, now)
            }
            ServiceInput::FencePassed(id) => self.lookups.handle_fence(id, &self.index),
            ServiceInput::Executing(block) => {
                block.batches.iter().for_each(|it| self.record_batch(it));
                self.index.start_block(block);
            }
            ServiceInput::Executed(block) => self.record_execution(block, now),
            ServiceInput::Certified(certificate) => self.send_receipts(certificate, now),
        }
    }

    pub fn poll_effect(&mut self, now: Duration) -> Option<ServiceEffect> {
        if self.effects.is_empty() {
            self.return_credit(now);
            self.admit_requests(now);
            self.queries.start_reads(&mut self.effects);
            if now >= self.next_tick_at {
                self.handle_tick(now);
            }
            for (connection, message) in std::mem::take(&mut self.lookups.answers) {
                self.send_message(connection, message);
            }
        }
        self.effects.pop_front()
    }

    /// Returns the time at which [`Self::poll_effect`] is due, if no input arrives before.
    pub fn get_deadline(&self) -> Duration {
        self.next_tick_at
    }

    /// Returns the age of the oldest request without an answer.
    pub fn find_max_wait(&self, now: Duration) -> Duration {
        self.pending.find_max_wait(now)
    }

    /// Returns the same limits in the same order on each call.
    pub fn list_gauges(&self) -> Vec<Gauge> {
        let member = &self.member_gauges;
        let level_reduction = Gauge {
            usage: (self.credit.max_level() - self.credit.level()) as usize,
            hit_count: self.credit_hit_count,
            ..Gauge::new("bank_credit", self.credit.max_level() as usize)
        };
        let certification_delay = Gauge {
            usage: self.window.get_queueing_delay().as_millis() as usize,
            hit_count: self.window.late_count(),
            ..Gauge::new("certification_delay_ms", TARGET_DELAY.as_millis() as usize)
        };
        vec![
            member.restricted_bytes,
            member.writes,
            member.reads,
            self.pending.total_bytes,
            self.index.outcomes,
            self.lookups.tags,
            self.queue_delay_ms,
            level_reduction,
            certification_delay,
            self.queries.member_queries,
            self.queries.anonymous_queries,
        ]
    }

    fn handle_tick(&mut self, now: Duration) {
        self.next_tick_at = now + TICK_INTERVAL;
        self.refuse_late_requests(now);
        self.lookups.expire_lookups(&self.index, now);
        if let Some(id) = self.lookups.start_fence(false) {
            self.effects
                .push_back(ServiceEffect::Core(Input::Fence(id)));
        }
        self.window.set_fair_rate(self.fair_share.update_rate(now));
        // The excess keeps the window full while credit is on its way to the clients.
        self.credit.adjust_level(self.window.get_size() * 3 / 2);
        let has_room = |submitter| self.pending.has_room(submitter);
        if self.availability.is_ok() {
            for (connection, limit) in self.credit.list_announcements(has_room, now) {
                self.send_message(connection, NodeMessage::Credit { limit });
            }
        }
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + EXPIRY_INTERVAL;
            for digest in self
                .pending
                .list_requests(|it| now >= it.received_at + PENDING_TIMEOUT)
            {
                self.refuse_request(digest, &Refusal::NotReady, now);
            }
        }
    }

    fn handle_message(&mut self, connection: ConnectionId, message: ClientMessage, now: Duration) {
        match message {
            ClientMessage::Submit { request, is_resend } => {
                let digest = request.digest();
                if let Err(refusal) = self.accept_request(connection, request, is_resend, now) {
                    self.send_refusals(vec![connection], digest, &refusal);
                }
            }
            ClientMessage::Lookup { id, tags } => {
                if let Err(refusal) = self.open_lookup(connection, id, tags, now) {
                    self.send_message(
                        connection,
                        NodeMessage::Stages {
                            id,
                            result: Err(refusal),
                        },
                    );
                }
            }
            ClientMessage::Ping => {
                let refusal = self.availability.clone().err();
                self.send_message(connection, NodeMessage::Pong { refusal });
            }
            // They read the disk and the cluster file, so the driver answers them.
            ClientMessage::Query { .. } | ClientMessage::FollowUpdates { .. } => {}
        }
    }

    fn identify_member(&self, connection: ConnectionId) -> Option<Submitter> {
        let session = self.connections.get(&connection)?;
        self.directory.identify(&session.key)
    }

    fn open_lookup(
        &mut self,
        connection: ConnectionId,
        id: u64,
        tags: Vec<RequestTag>,
        now: Duration,
    ) -> Result<(), Refusal> {
        let submitter = self
            .identify_member(connection)
            .ok_or(Refusal::UnknownKey)?;
        self.availability.clone()?;
        let member = self.members.entry(submitter).or_default();
        member.charge_lookup(tags.len(), &mut self.member_gauges, now)?;
        let lookup = Lookup {
            connection,
            id,
            submitter,
            tags,
        };
        self.lookups.open_lookup(lookup, &self.index, now)
    }

    fn handle_status(&mut self, status: &ReplicaStatus, now: Duration) {
        let was_available = self.availability.is_ok();
        self.node = Some(status.node);
        self.window.record_status(
            Duration::from_millis(status.certification_baseline_ms),
            Duration::from_millis(status.certification_delay_ms),
            now,
        );
        self.availability =
            check_availability(status.role, status.voting_node_count, status.quorum);
        match self.availability.clone() {
            Err(refusal) if was_available => self.refuse_waiters(&refusal, now),
            // Banks now resend what they sent just before the outage. Its batches are certified first.
            Ok(()) if !was_available && self.window.used() > 0 => {
                self.resume_fence = self.lookups.start_fence(true).unwrap_or_default();
                (self.effects).push_back(ServiceEffect::Core(Input::Fence(self.resume_fence)));
            }
            _ => {}
        }
    }

    /// The node cannot order (P5). What its lane holds stays in the table, for a resend to join.
    fn refuse_waiters(&mut self, refusal: &Refusal, now: Duration) {
        self.lookups.refuse_lookups(refusal);
        for digest in self.pending.list_requests(|_| true) {
            match self.pending.get_mut(&digest) {
                Some(pending) if matches!(pending.state, State::Admitted { .. }) => {
                    let waiters = std::mem::take(&mut pending.waiters);
                    self.send_refusals(waiters, digest, refusal);
                }
                _ => self.refuse_request(digest, refusal, now),
            }
        }
    }

    /// A batch of an epoch that is ending may never be ordered, and a hostile primary decides when that
    /// shows. So the resends that wait for one get their own copy now.
    fn handle_abandonment(
        &mut self,
        lane: NodeId,
        heights: RangeInclusive<LaneHeight>,
        now: Duration,
    ) {
        self.index.remove_batches(lane, heights);
        self.lookups.handle_abandonment(&self.index);
        let abandoned = self.pending.list_requests(|it| {
            it.state == State::Watched
                && self.index.get_stage(&get_request_key(&it.request)) == RequestStage::Absent
        });
        for digest in abandoned {
            self.queue_request(digest, true, now);
        }
    }

    pub(crate) fn send_message(&mut self, connection: ConnectionId, message: NodeMessage) {
        if self.connections.contains_key(&connection) {
            self.effects
                .push_back(ServiceEffect::Send(connection, message));
        }
    }
}
