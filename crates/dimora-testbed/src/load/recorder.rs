//! Records every request in the history exactly once, also if the generator stops before it ends.

use std::sync::Arc;

use dimora_types::{Outcome, Receipt};
use parking_lot::Mutex;

use crate::clock::RunClock;
use crate::history::{AccountSnapshot, Exchange, History, ReadCall, Response, TransferCall};

pub struct Recorder {
    pub clock: RunClock,
    history: Mutex<History>,
}

pub enum Calls {
    Transfers(Vec<TransferCall>),
    Read(ReadCall),
}

/// A request in flight. It enters the history when it is dropped.
pub struct OpenRequest {
    recorder: Arc<Recorder>,
    exchange: Exchange,
    calls: Calls,
    pub receipt: Option<Receipt>,
    pub is_refused: bool,
}

impl Recorder {
    pub fn new(clock: RunClock) -> Arc<Self> {
        Arc::new(Self {
            clock,
            history: Mutex::default(),
        })
    }

    /// Returns what has ended since the last call.
    pub fn take_history(&self) -> History {
        std::mem::take(&mut self.history.lock())
    }

    pub fn record_no_quorum(&self) {
        let times_us = &mut self.history.lock().no_quorum_times_us;
        if times_us.is_empty() {
            times_us.push(self.clock.get_elapsed_us());
        }
    }

    /// Records that the client library has ended an attempt that began at `started_us`.
    pub fn record_attempt(&self, started_us: u64) {
        let duration_us = self.clock.get_elapsed_us() - started_us;
        let duration_us = duration_us.try_into().unwrap_or(u32::MAX);
        self.history.lock().attempt_durations_us.push(duration_us);
    }

    /// Replaces the `exchange` of `calls` when the request ends.
    pub fn open_request(self: &Arc<Self>, calls: Calls, scheduled_us: u64) -> OpenRequest {
        let sent_us = self.clock.get_elapsed_us();
        let exchange = Exchange {
            scheduled_us,
            sent_us,
            ..Exchange::default()
        };
        OpenRequest {
            recorder: self.clone(),
            exchange,
            calls,
            receipt: None,
            is_refused: false,
        }
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let response = match &self.receipt {
            Some(receipt) => Response::Receipt {
                height: receipt.height(),
                index: receipt.index(),
            },
            None if self.is_refused => Response::Refused,
            None => Response::Unanswered,
        };
        let ended_us = self.recorder.clock.get_elapsed_us();
        let exchange = Exchange {
            ended_us,
            response,
            ..self.exchange
        };
        let outcome = self.receipt.as_ref().map(Receipt::outcome);
        let mut history = self.recorder.history.lock();
        let headers = self
            .receipt
            .iter()
            .map(|receipt| receipt.certificate.header);
        history
            .blocks
            .extend(headers.map(|header| (header.height, header.chain_hash)));
        match &self.calls {
            Calls::Transfers(calls) => {
                let results = match outcome {
                    Some(Outcome::Transfers(results)) => &results[..],
                    _ => &[],
                };
                history
                    .transfers
                    .extend(calls.iter().enumerate().map(|(index, call)| TransferCall {
                        exchange,
                        is_first_in_request: index == 0,
                        result: results.get(index).copied(),
                        ..*call
                    }));
            }
            Calls::Read(call) => {
                let result = match outcome {
                    Some(Outcome::Accounts(accounts)) => Some(AccountSnapshot::find(accounts)),
                    _ => None,
                };
                history.reads.push(ReadCall {
                    exchange,
                    result,
                    ..*call
                });
            }
        }
    }
}
