//! Sends each arrival at its time. A second thread signs slightly ahead, because the signatures of
//! the busiest bank would otherwise take half of the event loop.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::arrivals::Arrivals;
use super::bank::{BankSet, PreparedArrival};
use crate::clock::RunClock;
use crate::network::sleep_until;

/// How long before its first arrival a batch is signed.
const LEAD_TIME: Duration = Duration::from_millis(40);
/// A batch ends after this much of the schedule, or after this many transfers.
const BATCH_DURATION: Duration = Duration::from_millis(10);
const BATCH_TRANSFER_COUNT: u32 = 1024;
const MAX_QUEUED_BATCH_COUNT: usize = 32;

/// Holds references to `bank_set` until the last request has ended.
pub fn start_schedule(
    arrivals: Arrivals,
    clock: RunClock,
    bank_set: &Arc<BankSet>,
    runtime: &Handle,
) {
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_BATCH_COUNT);
    let signing_set = bank_set.clone();
    thread::spawn(move || exit_on_error(sign_arrivals(arrivals, clock, &signing_set, &sender)));
    runtime.spawn(send_arrivals(receiver, clock, bank_set.clone()));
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
            batch.push(bank_set.prepare_arrival(arrival)?);
        }
        if sender.blocking_send(batch).is_err() {
            break;
        }
    }
    Ok(())
}

async fn send_arrivals(
    mut batches: mpsc::Receiver<Vec<PreparedArrival>>,
    clock: RunClock,
    bank_set: Arc<BankSet>,
) {
    while let Some(batch) = batches.recv().await {
        for prepared in batch {
            sleep_until(Instant::now() + clock.get_remaining(prepared.arrival.time)).await;
            let bank_set = bank_set.clone();
            tokio::spawn(async move { exit_on_error(bank_set.serve_arrival(prepared).await) });
        }
    }
}

fn exit_on_error(result: Result<()>) {
    if let Err(error) = result {
        eprintln!("error: cannot build a request: {error:#}");
        std::process::exit(2);
    }
}
