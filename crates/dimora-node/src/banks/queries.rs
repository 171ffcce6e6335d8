//! Authorizes and answers unordered queries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::Input;
use dimora_storage::Reader;
use dimora_types::{
    AccountEntry, AccountTail, Answer, EntryExtras, EntryKind, EntryPoll, Evidence, Height,
    HistoryRange, LedgerAnswer, MAX_PAGE_EVIDENCE_COUNT, MAX_POLL_ENTRY_COUNT, NodeMessage,
    NodeQuery, PublicKey, Refusal, ReplicaStatus, Reply, SecretKey, Signed, Submitter, View,
    measure_encoded_len,
};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::authorization::Authorization;
use super::buffers::BufferAccount;
use super::disk_queries::{DiskReader, DiskResult, read_entry_time, read_first_operations};
use super::ledger_queries::LedgerQueries;
use super::member::Member;
use super::outbox::Outbox;
use super::quota::Quota;
use super::stream_queries::StreamQueries;
use crate::context::Context;
use crate::pipeline::Inspector;
use crate::takeover::find_takeover;

/// A client of an earlier wire version cannot decode the extras that another bank's transfer adds.
const ENTRY_EXTRAS_VERSION: u16 = 3;

/// The disk queries that may wait or run, for all registered keys and again for all others.
const MAX_DISK_QUERY_COUNT: usize = 512;

/// The disk queries of one connection that may wait or run.
const MAX_CONNECTION_QUERY_COUNT: usize = 16;

/// The polls of one connection that may wait. A client has one, whatever its number of feeds.
const MAX_CONNECTION_POLL_COUNT: usize = 4;

/// A stored block is executed and agreed within milliseconds, unless the node lags or lacks a quorum.
const AGREEMENT_TIMEOUT: Duration = Duration::from_millis(1500);
const AGREEMENT_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct QueryService {
    context: Arc<Context>,
    node_key: SecretKey,
    disk: DiskReader,
    inspector: Inspector,
    member_queries: Quota,
    anonymous_queries: Quota,
}

/// One connection's access to the [`QueryService`]. Dropping it cancels its queries.
pub struct QuerySession {
    service: Arc<QueryService>,
    key: PublicKey,
    /// The wire version of the connection.
    version: u16,
    outbox: Outbox,
    buffers: BufferAccount,
    queue_slots: Arc<Semaphore>,
    poll_slots: Arc<Semaphore>,
    ledger_queries: Arc<LedgerQueries>,
    stream_queries: Arc<StreamQueries>,
    close_signal: CancellationToken,
}

impl QueryService {
    pub fn new(
        context: &Arc<Context>,
        node_key: SecretKey,
        reader: Reader,
        inspector: Inspector,
    ) -> Self {
        let create_quota =
            |name| Quota::new(context.metrics.limits.create(name, MAX_DISK_QUERY_COUNT));
        Self {
            context: context.clone(),
            node_key,
            disk: DiskReader::new(reader),
            inspector,
            member_queries: create_quota("disk_queries"),
            anonymous_queries: create_quota("anonymous_disk_queries"),
        }
    }

    /// Signs only a block that agreement has committed (T1).
    fn sign_header(&self, reader: &Reader, height: Height) -> DiskResult<Answer> {
        if let Err(refusal) = self.context.check_agreement(height) {
            return Ok(Err(refusal));
        }
        let Some(header) = reader.read_header(height)? else {
            // Otherwise the node regains the blocks and derives the header.
            return Ok(Err(match reader.is_header_pruned(height) {
                true => Refusal::Pruned,
                false => Refusal::NotReady,
            }));
        };
        let (node, era_id) = (self.context.node, self.context.cluster.era_id());
        let reply = Reply::sign(header, node, &self.node_key, era_id);
        Ok(Ok(Answer::Reply(reply.into())))
    }

    /// Evidence names no block, so agreement must reach every block that it can come from (T1).
    async fn read_agreed_evidence(
        &self,
        member: &Member,
        first_view: View,
        limit: usize,
    ) -> Result<Vec<Evidence>, Refusal> {
        let read = move |reader: &Reader| {
            let items = reader.read_evidence(first_view, limit)?;
            Ok(Ok((items, reader.get_last_height())))
        };
        let (items, height) = self.disk.read(member, read).await?;
        if !items.is_empty() {
            self.wait_for_agreement(height).await?;
        }
        Ok(items)
    }

    async fn wait_for_agreement(&self, height: Height) -> Result<(), Refusal> {
        let deadline = Instant::now() + AGREEMENT_TIMEOUT;
        while let Err(refusal) = self.context.check_agreement(height) {
            if Instant::now() >= deadline {
                return Err(refusal);
            }
            sleep(AGREEMENT_POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn poll_entries(&self, member: &Member, poll: EntryPoll) -> Result<Answer, Refusal> {
        let current = self.context.entry_watch.wait_for_entries(&poll).await;
        let current = current.ok_or(Refusal::NotReady)?;
        let mut remaining_count = MAX_POLL_ENTRY_COUNT as u64;
        let mut tails = Vec::new();
        for (currency, entry_count) in current.counts {
            let known_count = poll.get_known_count(currency);
            let first_sequence = known_count.max(1);
            let page_count = (entry_count + 1).saturating_sub(first_sequence);
            let mut entries = Vec::new();
            if entry_count > known_count && page_count <= remaining_count {
                remaining_count -= page_count;
                let range = HistoryRange {
                    bank: poll.bank,
                    currency,
                    first_sequence,
                    entry_count: page_count as u32,
                };
                // After a refusal the client asks for the entries, and so learns the cause.
                entries = (self.disk.read_history(member, range, None).await).unwrap_or_default();
            }
            tails.push(AccountTail {
                currency,
                entry_count,
                entries,
            });
        }
        self.wait_for_agreement(current.height).await?;
        Ok(Answer::NewEntries(tails))
    }

    async fn attest_evidence(&self, member: &Member, view: View) -> Result<Answer, Refusal> {
        let evidence = self.read_agreed_evidence(member, view, 1).await?.pop();
        // Rule version 1 recorded evidence before the end of its view, and a later version replaces it.
        let evidence =
            evidence.filter(|it| it.view == view && view < self.context.get_status().view);
        let attestation = evidence.ok_or(Refusal::NotReady)?.build_attestation();
        let (node, era_id) = (self.context.node, self.context.cluster.era_id());
        let signed = Signed::sign(attestation, node, &self.node_key, era_id);
        Ok(Answer::Attestation(signed.into()))
    }
}

impl QuerySession {
    pub fn new(
        service: Arc<QueryService>,
        key: PublicKey,
        version: u16,
        outbox: Outbox,
        buffers: BufferAccount,
    ) -> Self {
        let ledger_queries = LedgerQueries::new(service.inspector.clone(), service.disk.clone());
        Self {
            ledger_queries: Arc::new(ledger_queries),
            stream_queries: Arc::new(StreamQueries::new(service.disk.clone())),
            service,
            key,
            version,
            outbox,
            buffers,
            queue_slots: Arc::new(Semaphore::new(MAX_CONNECTION_QUERY_COUNT)),
            poll_slots: Arc::new(Semaphore::new(MAX_CONNECTION_POLL_COUNT)),
            close_signal: CancellationToken::new(),
        }
    }

    /// Omits the problems that the client cannot decode, since a bank's client asks for the status too.
    fn answer_status(&self, mut status: ReplicaStatus) -> Answer {
        (status.problems).retain(|problem| problem.get_first_wire_version() <= self.version);
        Answer::Status(status.into())
    }

    /// Returns the answer, or `None` if it will arrive in the connection's outbox.
    pub fn start_query(
        &self,
        id: u64,
        query: NodeQuery,
        member: Arc<Member>,
        client_sequence: Option<u64>,
    ) -> Result<Option<Answer>, Refusal> {
        let (service, context) = (self.service.clone(), &self.service.context);
        let owner = context.directory.read().identify(&self.key);
        let authorize = |bank| Authorization::new(context, self.key, bank, client_sequence);
        let quota = match context.is_registered(&self.key) {
            true => &self.service.member_queries,
            false => &self.service.anonymous_queries,
        };
        match query {
            NodeQuery::Status => Ok(Some(self.answer_status(context.build_operator_status()))),
            NodeQuery::HistoryStatus => {
                Ok(Some(self.answer_status(context.build_history_status())))
            }
            NodeQuery::Links => {
                let links = context.metrics.links.list_links(std::time::Instant::now());
                Ok(Some(Answer::Links(links)))
            }
            NodeQuery::BarredNodes => {
                let nodes = context.barred_nodes.read().iter().copied().collect();
                Ok(Some(Answer::BarredNodes(nodes)))
            }
            NodeQuery::BusinessDays {
                first_height,
                last_height,
            } => {
                context.check_agreement(last_height)?;
                let days = context.business_days.read();
                let starts = days.list_days(first_height, last_height)?;
                Ok(Some(Answer::BusinessDays(starts)))
            }
            NodeQuery::FoundingState => {
                Ok(Some(Answer::FoundingState(context.get_founding_state())))
            }
            NodeQuery::Found(founding) => {
                let state = context.accept_founding(&founding)?;
                Ok(Some(Answer::FoundingState(state)))
            }
            NodeQuery::Handover => {
                if owner != Some(Submitter::Node(context.node)) {
                    return Err(Refusal::NotAuthorized);
                }
                tracing::info!("the owner requests a handover");
                context.send_input(Input::Resign);
                Ok(Some(Answer::Handover))
            }
            NodeQuery::Updates {
                after_sequence,
                includes_pending,
            } => {
                let page = context
                    .updates
                    .borrow()
                    .read_page(after_sequence, includes_pending);
                Ok(Some(Answer::Updates(page)))
            }
            NodeQuery::OfferUpdates(updates) => {
                // A node that executes blocks derives the updates, and spends no time on offers.
                if context.check_availability().is_ok() {
                    let sequence = context.updates.borrow().cluster.chain().last_sequence();
                    return Ok(Some(Answer::UpdateSequence(sequence)));
                }
                self.spawn_query(id, quota, async move {
                    let sequence = service.context.offer_inbox.offer_updates(updates).await;
                    sequence
                        .map(Answer::UpdateSequence)
                        .ok_or(Refusal::NotReady)
                })
            }
            NodeQuery::History(range) => {
                let authorization = authorize(Some(range.bank))?;
                let reads_extras = self.version >= ENTRY_EXTRAS_VERSION;
                self.spawn_query(
                    id,
                    quota,
                    authorization.guard_read(async move {
                        let mut entries = service.disk.read_history(&member, range, None).await?;
                        if !reads_extras {
                            (entries.iter_mut()).for_each(remove_version_4_fields);
                        }
                        service
                            .context
                            .check_agreement(entries.last().map_or(0, |entry| entry.height))?;
                        Ok(Answer::History(entries))
                    }),
                )
            }
            NodeQuery::EntryTime {
                bank,
                currency,
                sequence,
            } => {
                let authorization = authorize(Some(bank))?;
                let read = move |reader: &Reader| read_entry_time(reader, bank, currency, sequence);
                self.spawn_query(
                    id,
                    quota,
                    authorization.guard_read(async move {
                        let (height, time) = service.disk.read(&member, read).await?;
                        service.context.check_agreement(height)?;
                        Ok(Answer::EntryTime(time))
                    }),
                )
            }
            NodeQuery::FirstOperations {
                bank,
                height,
                request_digest,
            } => {
                let authorization = authorize(Some(bank))?;
                context.check_agreement(height)?;
                let read = move |reader: &Reader| {
                    read_first_operations(reader, bank, height, request_digest)
                };
                self.spawn_query(
                    id,
                    quota,
                    authorization.guard_read(async move {
                        service
                            .disk
                            .read(&member, read)
                            .await
                            .map(Answer::FirstOperations)
                    }),
                )
            }
            NodeQuery::Details(request) => {
                let authorization = authorize(Some(request.bank))?;
                let heights = request.positions.iter().map(|position| position.height);
                context.check_agreement(heights.max().unwrap_or_default())?;
                self.spawn_query(
                    id,
                    quota,
                    authorization.guard_read(async move {
                        let items = service.disk.read_details(&member, request).await;
                        items.map(Answer::Details)
                    }),
                )
            }
            NodeQuery::NewEntries(poll) => {
                let authorization = authorize(Some(poll.bank))?;
                if context.directory.read().get_bank(poll.bank).is_none() {
                    return Err(Refusal::NotAuthorized);
                }
                // A waiting poll takes no share of `quota`, which a few hundred feeds would fill.
                let slot = (self.poll_slots.clone().try_acquire_owned())
                    .map_err(|_| Refusal::Overloaded)?;
                let read = async move { service.poll_entries(&member, poll).await };
                self.spawn_answer(
                    id,
                    self.close_signal.clone(),
                    slot,
                    authorization.guard_read(read),
                );
                Ok(None)
            }
            NodeQuery::Ledger(query) => {
                let authorization = authorize(None)?;
                let queries = self.ledger_queries.clone();
                self.spawn_query(
                    id,
                    quota,
                    authorization.guard_read(async move {
                        let answer = queries.answer_query(&member, query).await?;
                        // The operator checks the other answers against a certificate or an ordered read.
                        if let LedgerAnswer::Debits(entries) = &answer {
                            let height = entries.last().map_or(0, |entry| entry.height);
                            service.context.check_agreement(height)?;
                        }
                        Ok(Answer::Ledger(answer))
                    }),
                )
            }
            NodeQuery::Stream(query) => {
                // A revocation is adopted before its block counts as agreed, so the height is read first.
                let final_height = context.get_agreed_height();
                match authorize(None) {
                    Err(Refusal::NotAuthorized) if context.auditors.read().contains(&self.key) => {}
                    result => drop(result?),
                }
                let queries = self.stream_queries.clone();
                self.spawn_query(id, quota, async move {
                    let answer = queries.answer_query(&member, query, final_height).await;
                    answer.map(Answer::Ledger)
                })
            }
            NodeQuery::Reply { height } => self.spawn_query(id, quota, async move {
                let disk = service.disk.clone();
                disk.read(&member, move |reader| service.sign_header(reader, height))
                    .await
            }),
            NodeQuery::Attestation { view } => self.spawn_query(id, quota, async move {
                service.attest_evidence(&member, view).await
            }),
            NodeQuery::TakeoverTime { view } => self.spawn_query(id, quota, async move {
                let read = move |reader: &Reader| {
                    Ok(find_takeover(reader, view)?.ok_or(Refusal::NotReady))
                };
                let takeover = service.disk.read(&member, read).await?;
                service.context.check_agreement(takeover.height)?;
                (takeover.time.map(Answer::TakeoverTime)).ok_or(Refusal::Pruned)
            }),
            NodeQuery::Evidence { first_view } => self.spawn_query(id, quota, async move {
                let items =
                    service.read_agreed_evidence(&member, first_view, MAX_PAGE_EVIDENCE_COUNT);
                items.await.map(Answer::Evidence)
            }),
        }
    }

    /// A query that is evicted from `quota` is refused.
    fn spawn_query(
        &self,
        id: u64,
        quota: &Quota,
        read: impl Future<Output = Result<Answer, Refusal>> + Send + 'static,
    ) -> Result<Option<Answer>, Refusal> {
        let slot =
            (self.queue_slots.clone().try_acquire_owned()).map_err(|_| Refusal::Overloaded)?;
        let cancellation = self.close_signal.child_token();
        let lease = quota.acquire(Some(self.key), 1, &cancellation);
        self.spawn_answer(id, cancellation, (slot, lease), read);
        Ok(None)
    }

    /// `permits` are held until the answer is in the outbox.
    fn spawn_answer(
        &self,
        id: u64,
        cancellation: CancellationToken,
        permits: impl Send + 'static,
        read: impl Future<Output = Result<Answer, Refusal>> + Send + 'static,
    ) {
        let (outbox, buffers) = (self.outbox.clone(), self.buffers.clone());
        tokio::spawn(async move {
            let result = cancellation.run_until_cancelled(read).await;
            let result = result.unwrap_or(Err(Refusal::Overloaded));
            let message = NodeMessage::Answer { id, result };
            buffers.charge_answer(measure_encoded_len(&message));
            outbox.push(message);
            drop(permits);
        });
    }
}

/// Gives `entry` the form that a client before [`ENTRY_EXTRAS_VERSION`] decodes.
fn remove_version_4_fields(entry: &mut AccountEntry) {
    entry.extras = EntryExtras::NONE;
    if entry.kind == EntryKind::Notice {
        entry.kind = EntryKind::Release;
    }
}

impl Drop for QuerySession {
    fn drop(&mut self) {
        self.close_signal.cancel();
    }
}
