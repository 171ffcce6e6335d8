//! Sends each arrival at its time. Unless the load is presigned, a second thread signs slightly
//! ahead, because the signatures would otherwise take half of the event loop.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use dimora_client::read_wall_clock;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::arrivals::Arrivals;
use super::bank::BankSet;
use super::exit_on_error;
use super::requests::PreparedArrival;
use crate::clock::RunClock;
use crate::network::sleep_until;

/// How long before its first arrival a batch is signed.
const LEAD_TIME: Duration = Duration::from_millis(40);
/// A batch ends after this much of the schedule, or after this many transfers.
const BATCH_DURATION: Duration = Duration::from_millis(10);
const BATCH_TRANSFER_COUNT: u32 = 1024;
const MAX_QUEUED_BATCH_COUNT: usize = 32;

pub enum Schedule {
    Unsigned(Box<Arrivals>),
    Presigned(Vec<PreparedArrival>),
}

impl Schedule {
    /// Holds references to `bank_set` until the last request has ended.
    pub fn start(self, clock: RunClock, bank_set: &Arc<BankSet>, runtime: &Handle) {
        let bank_set = bank_set.clone();
        match self {
            Self::Presigned(arrivals) => {
                // The requests stay until the process ends, since freeing each costs several cache misses.
                let arrivals = arrivals.leak().iter().cloned();
                runtime.spawn(async move { send_arrivals(arrivals, clock, &bank_set).await });
            }
            Self::Unsigned(arrivals) => {
                let (sender, mut batches) = mpsc::channel(MAX_QUEUED_BATCH_COUNT);
                let signing_set = bank_set.clone();
                let sign = move || sign_arrivals(*arrivals, clock, &signing_set, &sender);
                let builder = thread::Builder::new().name("sign".to_owned());
                let result = builder.spawn(|| exit_on_error(sign()));
                exit_on_error(result.map(drop).map_err(Into::into));
                runtime.spawn(async move {
                    while let Some(batch) = batches.recv().await {
                        send_arrivals(batch, clock, &bank_set).await;
                    }
                });
            }
        }
    }
}

fn sign_arrivals(
    arrivals: Arrivals,
    clock: RunClock,
    bank_set: &BankSet,
    sender: &mpsc::Sender<Vec<PreparedArrival>>,
) -> Result<()> {
    let mut arrivals = arrivals.peekable();
    while let Some(start) = arrivals.peek().map(|arrival| arrival.time) {
        thread::sleep(clock.get_remaining(start).saturating_sub(LEAD_TIME));
        let (mut batch, mut transfer_count) = (Vec::new(), 0);
        while transfer_count < BATCH_TRANSFER_COUNT
            && let Some(arrival) = arrivals.next_if(|it| it.time < start + BATCH_DURATION)
        {
            transfer_count += arrival.transfer_count;
            batch.push(
                bank_set
                    .builder
                    .prepare_arrival(arrival, read_wall_clock())?,
            );
        }
        if sender.blocking_send(batch).is_err() {
            break;
        }
    }
    Ok(())
}

/// Yields only when no arrival is due. A yield in a backlog would let a busy event loop throttle the load.
async fn send_arrivals(
    arrivals: impl IntoIterator<Item = PreparedArrival>,
    clock: RunClock,
    bank_set: &Arc<BankSet>,
) {
    for prepared in arrivals {
        let remaining = clock.get_remaining(prepared.arrival.time);
        if !remaining.is_zero() {
            sleep_until(Instant::now() + remaining).await;
        }
        exit_on_error(bank_set.serve_arrival(prepared));
    }
}
