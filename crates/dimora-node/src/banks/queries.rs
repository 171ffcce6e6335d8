//! Authorizes and answers unordered queries.

use std::sync::{Arc, Weak};
use std::time::Duration;

use dimora_consensus::Input;
use dimora_service::{ConnectionId, QueryKind};
use dimora_storage::{Executor, Reader};
use dimora_types::{
    Answer, Height, LedgerAnswer, MAX_PAGE_ENTRY_COUNT, MAX_PAGE_EVIDENCE_COUNT, NodeMessage,
    NodeQuery, PublicKey, Refusal, Reply, SecretKey, Submitter, measure_encoded_len,
};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::buffers::BufferAccount;
use super::disk_queries::{DiskReader, DiskResult, count_kept_entries, read_entry_time};
use super::entry_watch::EntryWatch;
use super::ledger_queries::LedgerQueries;
use super::outbox::Outbox;
use super::service_driver::ServiceDriver;
use crate::core_inbox::CoreInbox;
use crate::core_status::CoreStatus;
use crate::membership::Membership;
use crate::monitor::operator_status::OperatorStatus;

pub struct QueryService {
    membership: Arc<Membership>,
    status: Arc<CoreStatus>,
    operator_status: OperatorStatus,
    core: CoreInbox,
    node_key: SecretKey,
    reader: Reader,
    driver: Arc<ServiceDriver>,
    executor: Weak<Mutex<Executor>>,
    pub entry_watch: Arc<EntryWatch>,
}

/// One connection's access to the [`QueryService`]. Dropping it cancels its queries.
pub struct QuerySession {
    service: Arc<QueryService>,
    connection: ConnectionId,
    key: PublicKey,
    outbox: Outbox,
    buffers: BufferAccount,
    ledger_queries: Arc<LedgerQueries>,
    close_signal: CancellationToken,
}

impl QueryService {
    pub fn new(
        operator_status: &OperatorStatus,
        driver: Arc<ServiceDriver>,
        core: &CoreInbox,
        node_key: SecretKey,
        reader: Reader,
        executor: Weak<Mutex<Executor>>,
    ) -> Self {
        Self {
            membership: operator_status.membership.clone(),
            status: operator_status.core.clone(),
            operator_status: operator_status.clone(),
            core: core.clone(),
            node_key,
            reader,
            driver,
            executor,
            entry_watch: Arc::default(),
        }
    }

    /// Signs only a block that agreement has committed (T1).
    fn sign_header(&self, reader: &Reader, height: Height) -> DiskResult<Answer> {
        if let Err(refusal) = self.status.check_agreement(height) {
            return Ok(Err(refusal));
        }
        let committee = self.membership.current_nodes.borrow().committee().clone();
        let Some(header) = reader.read_header(height, &committee)? else {
            return Ok(Err(Refusal::Pruned));
        };
        let (node, era_id) = (self.membership.node, self.membership.cluster.era_id());
        let reply = Reply::sign(header, node, &self.node_key, era_id);
        Ok(Ok(Answer::Reply(reply.into())))
    }
}

impl QuerySession {
    pub fn new(
        service: Arc<QueryService>,
        connection: ConnectionId,
        key: PublicKey,
        outbox: Outbox,
        buffers: BufferAccount,
    ) -> Self {
        Self {
            ledger_queries: LedgerQueries::new(service.executor.clone()).into(),
            service,
            connection,
            key,
            outbox,
            buffers,
            close_signal: CancellationToken::new(),
        }
    }

    /// Returns the answer, or `None` if it will arrive in the connection's outbox.
    pub fn start_query(&self, id: u64, query: NodeQuery) -> Result<Option<Answer>, Refusal> {
        let service = self.service.clone();
        let owner = service.membership.directory.read().identify(&self.key);
        let authorize = |required_owner| match owner {
            None => Err(Refusal::UnknownKey),
            Some(owner) if owner != required_owner => Err(Refusal::NotAuthorized),
            Some(_) => Ok(()),
        };
        let authorize_operator = || match owner.ok_or(Refusal::UnknownKey)? {
            Submitter::Operator(_) => Ok(()),
            _ => Err(Refusal::NotAuthorized),
        };
        match query {
            NodeQuery::Status => Ok(Some(Answer::Status(
                service.operator_status.build_status().into(),
            ))),
            NodeQuery::Handover => {
                authorize(Submitter::Node(service.membership.node))
                    .map_err(|_| Refusal::NotAuthorized)?;
                tracing::info!("the owner requests a handover");
                service.core.send_input(Input::Resign);
                Ok(Some(Answer::Handover))
            }
            NodeQuery::Updates {
                after_sequence,
                includes_pending,
            } => {
                let page = service
                    .membership
                    .updates
                    .borrow()
                    .read_page(after_sequence, includes_pending);
                Ok(Some(Answer::Updates(page)))
            }
            NodeQuery::Ledger(query) => {
                authorize_operator()?;
                let queries = self.ledger_queries.clone();
                let read = move |reader: &Reader| queries.answer_query(&query, reader);
                self.spawn_query(id, QueryKind::Read, |disk| async move {
                    let answer = disk.read(read).await?;
                    // A client verifies the other answers, but cannot detect an omitted payer.
                    if matches!(answer, LedgerAnswer::Payers(_)) {
                        service.status.wait_for_agreed_log(&service.reader).await?;
                    }
                    Ok(Answer::Ledger(answer))
                })
            }
            NodeQuery::History(range) => {
                authorize(Submitter::Bank(range.bank)).or_else(|_| authorize_operator())?;
                if range.entry_count as usize > MAX_PAGE_ENTRY_COUNT {
                    return Err(Refusal::Malformed(format!(
                        "entry_count is {}, and the limit is {MAX_PAGE_ENTRY_COUNT}",
                        range.entry_count
                    )));
                }
                self.spawn_query(id, QueryKind::Read, |disk| async move {
                    let entries = disk.read_history(range).await?;
                    service
                        .status
                        .check_agreement(entries.last().map_or(Height(0), |entry| entry.height))?;
                    Ok(Answer::History(entries))
                })
            }
            NodeQuery::EntryTime {
                bank,
                currency,
                sequence,
            } => {
                authorize(Submitter::Bank(bank))?;
                let read = move |reader: &Reader| read_entry_time(reader, bank, currency, sequence);
                self.spawn_query(id, QueryKind::Read, |disk| async move {
                    let (height, time) = disk.read(read).await?;
                    service.status.check_agreement(height)?;
                    Ok(Answer::EntryTime(time))
                })
            }
            NodeQuery::KeptEntryCount {
                bank,
                currency,
                entry_count,
                height,
            } => {
                authorize(Submitter::Bank(bank))?;
                service.status.check_agreement(height)?;
                self.spawn_query(id, QueryKind::Read, |disk| async move {
                    let read = move |reader: &Reader| {
                        count_kept_entries(reader, bank, currency, entry_count, height)
                    };
                    disk.read(read).await.map(Answer::KeptEntryCount)
                })
            }
            NodeQuery::EntryCounts {
                bank,
                known_count,
                max_wait_ms,
            } => {
                authorize(Submitter::Bank(bank))?;
                service.status.check_availability()?;
                self.spawn_query(id, QueryKind::Poll, |disk| async move {
                    let max_wait = Duration::from_millis(max_wait_ms);
                    let watch = &service.entry_watch;
                    let wait = watch.wait_for_entries(&disk, bank, known_count, max_wait);
                    let (counts, height) = wait.await?;
                    service.status.wait_for_agreement(height).await?;
                    Ok(Answer::EntryCounts(counts))
                })
            }
            NodeQuery::NewEntries {
                bank,
                known_counts,
                max_wait_ms,
            } => {
                authorize(Submitter::Bank(bank))?;
                service.status.check_availability()?;
                self.spawn_query(id, QueryKind::Poll, |disk| async move {
                    let max_wait = Duration::from_millis(max_wait_ms);
                    let (watch, known_count) = (&service.entry_watch, known_counts.get_total());
                    let wait = watch.wait_for_entries(&disk, bank, known_count, max_wait);
                    let (counts, height) = wait.await?;
                    let entries = disk.read_new_entries(bank, &known_counts, &counts).await;
                    service.status.wait_for_agreement(height).await?;
                    Ok(Answer::NewEntries { counts, entries })
                })
            }
            NodeQuery::Details(request) => {
                authorize(Submitter::Bank(request.bank))?;
                let heights = request.positions.iter().map(|position| position.height);
                service
                    .status
                    .check_agreement(heights.max().unwrap_or_default())?;
                self.spawn_query(id, QueryKind::Read, |disk| async move {
                    let entry_count = request.positions.len().max(1) as u32;
                    let read = move |reader: &Reader| reader.read_details(&request).map(Ok);
                    disk.read_slice(entry_count, read)
                        .await
                        .map(Answer::Details)
                })
            }
            NodeQuery::Reply { height } => {
                self.spawn_query(id, QueryKind::Read, |disk| async move {
                    disk.read(move |reader| service.sign_header(reader, height))
                        .await
                })
            }
            NodeQuery::Evidence { first_view } => {
                self.spawn_query(id, QueryKind::Read, |disk| async move {
                    let read = move |reader: &Reader| {
                        reader
                            .read_evidence(first_view, MAX_PAGE_EVIDENCE_COUNT)
                            .map(Ok)
                    };
                    let items = disk.read(read).await?;
                    service.status.wait_for_agreed_log(&service.reader).await?;
                    Ok(Answer::Evidence(items))
                })
            }
        }
    }

    /// Runs `query` in the service's query queue, and puts its answer in the outbox.
    fn spawn_query<F>(
        &self,
        id: u64,
        kind: QueryKind,
        query: impl FnOnce(Arc<DiskReader>) -> F,
    ) -> Result<Option<Answer>, Refusal>
    where
        F: Future<Output = Result<Answer, Refusal>> + Send + 'static,
    {
        let cancellation = self.close_signal.child_token();
        let ticket = self
            .service
            .driver
            .open_query(self.connection, kind, cancellation.clone());
        if cancellation.is_cancelled() {
            return Err(Refusal::Overloaded);
        }
        let disk = Arc::new(DiskReader::new(self.service.reader.clone(), ticket));
        let answer = query(disk.clone());
        let (outbox, buffers) = (self.outbox.clone(), self.buffers.clone());
        tokio::spawn(async move {
            let result = cancellation.run_until_cancelled(answer).await;
            let result = result.unwrap_or(Err(Refusal::Overloaded));
            let message = NodeMessage::Answer { id, result };
            buffers.charge_answer(measure_encoded_len(&message));
            outbox.push(message);
            // The query counts until its answer is in the outbox.
            drop(disk);
        });
        Ok(None)
    }
}

impl Drop for QuerySession {
    fn drop(&mut self) {
        self.close_signal.cancel();
    }
}
