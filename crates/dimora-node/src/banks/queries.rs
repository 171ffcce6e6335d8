//! Unordered queries. Those that read the disk share a few threads, so they cannot slow payments.

use std::sync::Arc;

use dimora_consensus::Input;
use dimora_storage::{HistoryPage, Reader, StorageError};
use dimora_types::{
    Answer, MAX_PAGE_ENTRY_COUNT, MAX_PAGE_EVIDENCE_COUNT, NodeMessage, NodeQuery, PublicKey,
    Refusal, Reply, SecretKey, Submitter,
};
use tokio::sync::Semaphore;

use super::outbox::Outbox;
use crate::context::Context;
use crate::monitor::limit::Limit;

const READER_THREAD_COUNT: usize = 2;

/// The disk queries of all connections that may wait or run.
const MAX_DISK_QUERY_COUNT: usize = 512;

/// The disk queries of one connection that may wait or run, so that no bank fills the queue.
const MAX_CONNECTION_QUERY_COUNT: usize = 16;

type DiskResult = Result<Result<Answer, Refusal>, StorageError>;

pub struct QueryService {
    context: Arc<Context>,
    node_key: SecretKey,
    reader: Reader,
    reader_threads: Semaphore,
    queue_slots: Arc<Semaphore>,
    queue_limit: Limit,
}

/// One connection's access to the [`QueryService`].
pub struct QuerySession {
    service: Arc<QueryService>,
    key: PublicKey,
    outbox: Outbox,
    queue_slots: Arc<Semaphore>,
}

impl QueryService {
    pub fn new(context: &Arc<Context>, node_key: SecretKey, reader: Reader) -> Self {
        Self {
            node_key,
            context: context.clone(),
            reader,
            reader_threads: Semaphore::new(READER_THREAD_COUNT),
            queue_slots: Arc::new(Semaphore::new(MAX_DISK_QUERY_COUNT)),
            queue_limit: context
                .metrics
                .limits
                .create("disk_queries", MAX_DISK_QUERY_COUNT),
        }
    }

    fn update_queue_gauge(&self) {
        self.queue_limit
            .set_usage(MAX_DISK_QUERY_COUNT - self.queue_slots.available_permits());
    }

    async fn read_disk(
        &self,
        read: impl FnOnce(&Reader) -> DiskResult + Send + 'static,
    ) -> Result<Answer, Refusal> {
        let _thread_permit = self.reader_threads.acquire().await;
        let reader = self.reader.clone();
        let result = tokio::task::spawn_blocking(move || read(&reader)).await;
        result
            .map_err(|_| Refusal::NotReady)?
            .unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot read the answer to a query");
                Err(Refusal::NotReady)
            })
    }
}

impl QuerySession {
    pub fn new(service: Arc<QueryService>, key: PublicKey, outbox: Outbox) -> Self {
        let queue_slots = Arc::new(Semaphore::new(MAX_CONNECTION_QUERY_COUNT));
        Self {
            service,
            key,
            outbox,
            queue_slots,
        }
    }

    /// Unless it returns a refusal, the answer will arrive in the connection's outbox.
    pub fn start_query(&self, id: u64, query: NodeQuery) -> Result<(), Refusal> {
        let context = &self.service.context;
        let owner = context.directory.read().identify(&self.key);
        let authorize = |required_owner| match owner {
            None => Err(Refusal::UnknownKey),
            Some(owner) if owner != required_owner => Err(Refusal::NotAuthorized),
            Some(_) => Ok(()),
        };
        let answer = match query {
            NodeQuery::Status => Answer::Status(context.build_operator_status().into()),
            NodeQuery::Handover => {
                authorize(Submitter::Node(context.node)).map_err(|_| Refusal::NotAuthorized)?;
                tracing::info!("the owner requests a handover");
                context.send_input(Input::Resign);
                Answer::Handover
            }
            NodeQuery::History(range) => {
                authorize(Submitter::Bank(range.bank))?;
                if range.entry_count as usize > MAX_PAGE_ENTRY_COUNT {
                    return Err(Refusal::Malformed(format!(
                        "entry_count is {}, and the limit is {MAX_PAGE_ENTRY_COUNT}",
                        range.entry_count
                    )));
                }
                return self.start_disk_query(id, move |reader| {
                    Ok(match reader.read_history(&range)? {
                        HistoryPage::Entries(entries) => Ok(Answer::History(entries)),
                        HistoryPage::NotReady => Err(Refusal::NotReady),
                        HistoryPage::Unavailable => Err(Refusal::Pruned),
                    })
                });
            }
            NodeQuery::Updates {
                after_sequence,
                includes_pending,
            } => Answer::Updates(
                context
                    .updates
                    .borrow()
                    .read_page(after_sequence, includes_pending),
            ),
            NodeQuery::Reply { height } => {
                let (context, key) = (context.clone(), self.service.node_key.clone());
                return self.start_disk_query(id, move |reader| {
                    if height > context.get_status().agreed_height {
                        return Ok(Err(Refusal::NotReady));
                    }
                    let Some(certificate) = reader.read_certificate(height)? else {
                        return Ok(Err(Refusal::Pruned));
                    };
                    let cluster_id = context.cluster.cluster_id();
                    let reply = Reply::sign(certificate.header, context.node, &key, cluster_id);
                    Ok(Ok(Answer::Reply(reply.into())))
                });
            }
            NodeQuery::Evidence { first_view } => {
                return self.start_disk_query(id, move |reader| {
                    let evidence = reader.read_evidence(first_view, MAX_PAGE_EVIDENCE_COUNT)?;
                    Ok(Ok(Answer::Evidence(evidence)))
                });
            }
        };
        self.outbox.push(NodeMessage::Answer {
            id,
            result: Ok(answer),
        });
        Ok(())
    }

    fn start_disk_query(
        &self,
        id: u64,
        read: impl FnOnce(&Reader) -> DiskResult + Send + 'static,
    ) -> Result<(), Refusal> {
        let (service, outbox) = (self.service.clone(), self.outbox.clone());
        let acquire = |slots: &Arc<Semaphore>| slots.clone().try_acquire_owned().ok();
        let Some(permits) = acquire(&self.queue_slots).zip(acquire(&service.queue_slots)) else {
            service.queue_limit.record_hit();
            return Err(Refusal::Overloaded);
        };
        service.update_queue_gauge();
        tokio::spawn(async move {
            outbox.push(NodeMessage::Answer {
                id,
                result: service.read_disk(read).await,
            });
            drop(permits);
            service.update_queue_gauge();
        });
        Ok(())
    }
}
