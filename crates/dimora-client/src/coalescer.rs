//! Groups concurrent single transfers under one signature.
//!
//! The first transfer after an idle interval is sent at once. Later ones share one request per interval.

use std::sync::Arc;
use std::time::Duration;

use dimora_dispatch::ClientError;
use dimora_types::{
    BankId, MAX_REQUEST_TRANSFER_COUNT, Operation, PublicKey, Submitter, Transfer, TransferResult,
    UnsignedRequest, count_fitting_transfers,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::MissedTickBehavior;

use crate::client::Client;

/// The least time between two requests of a [`Coalescer`].
pub const SIGNING_INTERVAL: Duration = Duration::from_millis(5);
const MAX_PENDING_TRANSFER_COUNT: usize = 1 << 17;

struct QueuedTransfer {
    transfer: Transfer,
    sender: oneshot::Sender<Result<TransferResult, ClientError>>,
    _permit: OwnedSemaphorePermit,
}

/// Pays single transfers with about one signature per 5 ms. Clones share the queue.
///
/// Each result comes from a verified receipt. That receipt is not returned, because it would show the
/// request's other transfers. For a receipt to pass on, use [`Client::send_transfer`].
#[derive(Clone)]
pub struct Coalescer {
    client: Client,
    queue: mpsc::UnboundedSender<QueuedTransfer>,
    permits: Arc<Semaphore>,
}

impl Coalescer {
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn new(client: Client) -> Self {
        let task_client = client.clone();
        let queue = spawn_grouping_task(
            SIGNING_INTERVAL,
            |queued: &QueuedTransfer| &queued.transfer,
            move |group| send_group(task_client.clone(), group),
        );
        let permits = Arc::new(Semaphore::new(MAX_PENDING_TRANSFER_COUNT));
        Self {
            client,
            queue,
            permits,
        }
    }

    /// After an error, send the same transfer again: it executes at most once.
    pub async fn send_transfer(&self, transfer: Transfer) -> Result<TransferResult, ClientError> {
        // In a group, an invalid transfer would fail the others, and a linked one would form a chain.
        if !is_valid_request(&transfer) {
            return Ok(self.client.send_transfer(transfer).await?.value);
        }
        let limit = MAX_PENDING_TRANSFER_COUNT;
        let permit = self.permits.clone().try_acquire_owned();
        let permit = permit.map_err(|_| ClientError::TooManyPending { limit })?;
        let (sender, receiver) = oneshot::channel();
        // If the queue is closed, `sender` is dropped and `receiver` fails.
        let _ = self.queue.send(QueuedTransfer {
            transfer,
            sender,
            _permit: permit,
        });
        receiver.await.unwrap_or(Err(ClientError::Closed))
    }
}

/// Returns true if `transfer` alone forms a valid request. The sender does not affect that.
fn is_valid_request(transfer: &Transfer) -> bool {
    let operation = Operation::Transfers(vec![transfer.clone()]);
    UnsignedRequest::new(Submitter::Bank(BankId(1)), PublicKey([0; 32]), &operation).is_ok()
}

async fn send_group(client: Client, group: Vec<QueuedTransfer>) {
    let transfers = group.iter().map(|it| it.transfer.clone()).collect();
    let answer = client.send_transfers(transfers).await;
    for (index, queued) in group.into_iter().enumerate() {
        let result = answer.as_ref().map(|it| it.value[index]);
        // The caller may have dropped its future.
        let _ = queued.sender.send(result.map_err(Clone::clone));
    }
}

/// Spawns `send_group` for the queued items once per `period`, in groups that fit one request. The
/// caller bounds the returned queue, and dropping it ends the task.
pub fn spawn_grouping_task<T: Send + 'static, F: Future<Output = ()> + Send + 'static>(
    period: Duration,
    get_transfer: fn(&T) -> &Transfer,
    send_group: impl Fn(Vec<T>) -> F + Send + 'static,
) -> mpsc::UnboundedSender<T> {
    let (sender, mut queue) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut items = Vec::new();
        // Unlike a sleep, an interval does not round each wait up to a second timer tick.
        let mut interval = tokio::time::interval(period);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while queue
            .recv_many(&mut items, MAX_REQUEST_TRANSFER_COUNT)
            .await
            > 0
        {
            while !items.is_empty() {
                // An item that fits no request forms its own group, so that the loop terminates.
                let count = count_fitting_transfers(items.iter().map(get_transfer)).max(1);
                tokio::spawn(send_group(items.drain(..count).collect()));
            }
            interval.tick().await;
        }
    });
    sender
}
