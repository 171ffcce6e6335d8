//! Groups concurrent single transfers under one signature.
//!
//! An idle gateway sends a transfer at once. A busy one signs one request per `BATCH_INTERVAL`,
//! whatever the load.

use std::time::Duration;

use dimora_client::DetailsKeyring;
use dimora_types::{MAX_REQUEST_TRANSFER_COUNT, count_fitting_transfers};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior};

use crate::redating::AmendableTransfer;
use crate::report::{TransferReport, send_and_report};

/// See `journal/gateway-batching.md`.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);

/// A report, and the time from signing its request to verifying the receipt.
pub type TimedReport = (TransferReport, Duration);

struct QueuedTransfer {
    item: AmendableTransfer,
    sender: oneshot::Sender<TimedReport>,
    /// Bounds the queue. It is held until the answer, even if the caller disconnects.
    _permit: OwnedSemaphorePermit,
}

pub struct Batcher(mpsc::UnboundedSender<QueuedTransfer>);

impl Batcher {
    pub fn start(keyring: DetailsKeyring) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_batcher(keyring, receiver));
        Self(sender)
    }

    /// `item` must not be linked, because its neighbours in the request are unrelated.
    pub async fn send_transfer(
        &self,
        item: AmendableTransfer,
        permit: OwnedSemaphorePermit,
    ) -> TimedReport {
        let id = item.transfer.id;
        let (sender, receiver) = oneshot::channel();
        // If the queue is closed, `sender` is dropped and `receiver` fails.
        let _ = self.0.send(QueuedTransfer {
            item,
            sender,
            _permit: permit,
        });
        receiver.await.unwrap_or_else(|_| {
            (
                TransferReport::from_failure(id, "closed", "the gateway has stopped".into()),
                Duration::ZERO,
            )
        })
    }
}

async fn run_batcher(keyring: DetailsKeyring, mut queue: mpsc::UnboundedReceiver<QueuedTransfer>) {
    let mut batch: Vec<QueuedTransfer> = Vec::new();
    // Unlike a sleep, an interval does not round each wait up to a second timer tick.
    let mut interval = tokio::time::interval(BATCH_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while queue
        .recv_many(&mut batch, MAX_REQUEST_TRANSFER_COUNT)
        .await
        > 0
    {
        while !batch.is_empty() {
            let count = count_fitting_transfers(batch.iter().map(|queued| &queued.item.transfer));
            let rest = batch.split_off(count);
            tokio::spawn(send_batch(keyring.clone(), batch));
            batch = rest;
        }
        interval.tick().await;
    }
}

async fn send_batch(keyring: DetailsKeyring, batch: Vec<QueuedTransfer>) {
    let transfers = batch.iter().map(|queued| queued.item.clone());
    let start = Instant::now();
    let (reports, _) = send_and_report(&keyring, transfers.collect()).await;
    let ledger_time = start.elapsed();
    for (queued, report) in batch.into_iter().zip(reports) {
        // The caller may have disconnected.
        let _ = queued.sender.send((report, ledger_time));
    }
}
