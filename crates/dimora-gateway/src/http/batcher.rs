//! Groups concurrent single transfers under one signature.
//!
//! An idle gateway sends a transfer at once. A busy one signs one request per `BATCH_INTERVAL`,
//! whatever the load.

use std::time::Duration;

use dimora_client::{Payment, spawn_grouping_task};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::Instant;

use crate::report::{TransferReport, send_and_report};
use crate::session::BankSession;

/// See `journal/gateway-batching.md`.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);

/// A report, and the time from signing its request to verifying the receipt.
pub type TimedReport = (TransferReport, Duration);

struct QueuedTransfer {
    payment: Payment,
    sender: oneshot::Sender<TimedReport>,
    /// Bounds the queue. It is held until the answer, even if the caller disconnects.
    _permit: OwnedSemaphorePermit,
}

pub struct Batcher(mpsc::UnboundedSender<QueuedTransfer>);

impl Batcher {
    pub fn start(session: BankSession) -> Self {
        Self(spawn_grouping_task(
            BATCH_INTERVAL,
            |queued: &QueuedTransfer| queued.payment.transfer(),
            move |batch| send_batch(session.clone(), batch),
        ))
    }

    /// `payment` must not be linked, because its neighbours in the request are unrelated.
    pub async fn send_transfer(
        &self,
        payment: Payment,
        permit: OwnedSemaphorePermit,
    ) -> TimedReport {
        let id = payment.transfer().id;
        let (sender, receiver) = oneshot::channel();
        // If the queue is closed, `sender` is dropped and `receiver` fails.
        let _ = self.0.send(QueuedTransfer {
            payment,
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

async fn send_batch(session: BankSession, batch: Vec<QueuedTransfer>) {
    let payments = batch.iter().map(|queued| queued.payment.clone()).collect();
    let start = Instant::now();
    let (reports, _) = send_and_report(&session, payments).await;
    let ledger_time = start.elapsed();
    for (queued, report) in batch.into_iter().zip(reports) {
        // The caller may have disconnected.
        let _ = queued.sender.send((report, ledger_time));
    }
}
