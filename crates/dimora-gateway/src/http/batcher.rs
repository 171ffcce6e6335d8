//! Groups concurrent single transfers, or decisions, under one signature.
//!
//! An idle queue sends an item at once. A busy one signs one request per `BATCH_INTERVAL`, whatever
//! the load.

use std::sync::Arc;
use std::time::Duration;

use dimora_client::DetailsKeyring;
use dimora_types::{MAX_REQUEST_TRANSFER_COUNT, Resolution, TransferId};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior};

use crate::redating::{AmendableTransfer, count_fitting_items};
use crate::report::{TransferReport, send_and_report};

/// See `journal/gateway-batching.md`.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);

/// A report, and the time from signing its request to verifying the receipt.
pub type TimedReport = (TransferReport, Duration);
/// Bounds the queues. An item holds it until its answer, even if the caller disconnects.
pub type SharedPermit = Arc<OwnedSemaphorePermit>;

pub trait BatchItem: Sized + Send + 'static {
    fn get_id(&self) -> TransferId;

    /// Returns how many of the first `items` fit in one request.
    fn count_fitting<'a>(items: impl Iterator<Item = &'a Self>) -> usize;

    fn send_all(
        keyring: &DetailsKeyring,
        items: Vec<Self>,
    ) -> impl Future<Output = Vec<TransferReport>> + Send;
}

/// It must not be linked, because its neighbours in the request are unrelated.
impl BatchItem for AmendableTransfer {
    fn get_id(&self) -> TransferId {
        self.transfer.id
    }

    fn count_fitting<'a>(items: impl Iterator<Item = &'a Self>) -> usize {
        count_fitting_items(items)
    }

    async fn send_all(keyring: &DetailsKeyring, items: Vec<Self>) -> Vec<TransferReport> {
        send_and_report(keyring, items).await.0
    }
}

impl BatchItem for Resolution {
    fn get_id(&self) -> TransferId {
        self.key.id
    }

    fn count_fitting<'a>(items: impl Iterator<Item = &'a Self>) -> usize {
        items.take(MAX_REQUEST_TRANSFER_COUNT).count()
    }

    async fn send_all(keyring: &DetailsKeyring, items: Vec<Self>) -> Vec<TransferReport> {
        let answer = keyring.client().resolve_transfers(items.clone()).await;
        let build_report = |(index, item): (usize, &Self)| match &answer {
            Ok(answer) => TransferReport::from_result(item.key.id, &answer.value[index]),
            Err(error) => TransferReport::from_error(item.key.id, error),
        };
        items.iter().enumerate().map(build_report).collect()
    }
}

struct Queued<Item> {
    item: Item,
    sender: oneshot::Sender<TimedReport>,
    permit: SharedPermit,
}

pub struct Batcher<Item>(mpsc::UnboundedSender<Queued<Item>>);

impl<Item: BatchItem> Batcher<Item> {
    pub fn start(keyring: DetailsKeyring) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_batcher(keyring, receiver));
        Self(sender)
    }

    /// Queues `item` at once, so the items of one caller keep their order.
    pub fn send_item(
        &self,
        item: Item,
        permit: SharedPermit,
    ) -> impl Future<Output = TimedReport> + use<Item> {
        let id = item.get_id();
        let (sender, receiver) = oneshot::channel();
        // If the queue is closed, `sender` is dropped and `receiver` fails.
        let _ = self.0.send(Queued {
            item,
            sender,
            permit,
        });
        async move {
            receiver.await.unwrap_or_else(|_| {
                let message = "the gateway has stopped".into();
                (
                    TransferReport::from_failure(id, "closed", message),
                    Duration::ZERO,
                )
            })
        }
    }
}

async fn run_batcher<Item: BatchItem>(
    keyring: DetailsKeyring,
    mut queue: mpsc::UnboundedReceiver<Queued<Item>>,
) {
    let mut batch = Vec::new();
    // Unlike a sleep, an interval does not round each wait up to a second timer tick.
    let mut interval = tokio::time::interval(BATCH_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while queue
        .recv_many(&mut batch, MAX_REQUEST_TRANSFER_COUNT)
        .await
        > 0
    {
        while !batch.is_empty() {
            let count = Item::count_fitting(batch.iter().map(|queued| &queued.item));
            let rest = batch.split_off(count);
            tokio::spawn(send_batch(keyring.clone(), batch));
            batch = rest;
        }
        interval.tick().await;
    }
}

async fn send_batch<Item: BatchItem>(keyring: DetailsKeyring, batch: Vec<Queued<Item>>) {
    let (items, callers): (Vec<_>, Vec<_>) = (batch.into_iter())
        .map(|queued| (queued.item, (queued.sender, queued.permit)))
        .unzip();
    let start = Instant::now();
    let reports = Item::send_all(&keyring, items).await;
    let ledger_time = start.elapsed();
    for ((sender, _permit), report) in callers.into_iter().zip(reports) {
        // The caller may have disconnected.
        let _ = sender.send((report, ledger_time));
    }
}
