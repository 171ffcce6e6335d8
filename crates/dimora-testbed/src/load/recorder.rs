//! Records every request in the history exactly once, also if the generator stops before it ends.

use std::sync::Arc;

use dimora_types::{Outcome, Receipt};
use parking_lot::Mutex;
use slab::Slab;
use smallvec::SmallVec;

use crate::clock::RunClock;
use crate::history::{AccountSnapshot, Exchange, History, ReadCall, Response, TransferCall};

pub struct Recorder {
    pub clock: RunClock,
    history: Mutex<History>,
    open_requests: Mutex<Slab<OpenRequest>>,
}

pub enum Calls {
    Transfers(SmallVec<[TransferCall; 1]>),
    Read(ReadCall),
}

/// Names a request in flight.
pub struct RequestKey(usize);

pub enum RequestEnd<'a> {
    Receipt(&'a Receipt),
    Refused,
    Unanswered,
}

struct OpenRequest {
    /// Replaces the `exchange` of `calls` when the request ends.
    exchange: Exchange,
    calls: Calls,
}

impl Recorder {
    pub fn new(clock: RunClock) -> Arc<Self> {
        Arc::new(Self {
            clock,
            history: Mutex::default(),
            open_requests: Mutex::default(),
        })
    }

    /// Returns what has ended since the last call.
    pub fn take_history(&self) -> History {
        let mut history = self.history.lock();
        let mut next = History::default();
        // The event loop would otherwise copy the records several times while their list grows.
        next.transfers.reserve(history.transfers.len() * 5 / 4);
        std::mem::replace(&mut history, next)
    }

    /// Like [`Self::take_history`], with the open requests as unanswered. None may end afterwards.
    pub fn take_final_history(&self) -> History {
        for request in self.open_requests.lock().drain() {
            self.record_request(request, RequestEnd::Unanswered);
        }
        self.take_history()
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

    pub fn open_request(&self, calls: Calls, scheduled_us: u64) -> RequestKey {
        let exchange = Exchange {
            scheduled_us,
            sent_us: self.clock.get_elapsed_us(),
            ..Exchange::default()
        };
        RequestKey(
            self.open_requests
                .lock()
                .insert(OpenRequest { exchange, calls }),
        )
    }

    pub fn close_request(&self, key: RequestKey, end: RequestEnd) {
        let request = self.open_requests.lock().remove(key.0);
        self.record_request(request, end);
    }

    fn record_request(&self, request: OpenRequest, end: RequestEnd) {
        let mut history = self.history.lock();
        let mut outcome = None;
        let response = match end {
            RequestEnd::Receipt(receipt) => {
                let header = &receipt.certificate.header;
                history.blocks.insert((header.height, header.chain_hash));
                outcome = Some(receipt.outcome());
                Response::Receipt {
                    height: receipt.height(),
                    index: receipt.index(),
                }
            }
            RequestEnd::Refused => Response::Refused,
            RequestEnd::Unanswered => Response::Unanswered,
        };
        let exchange = Exchange {
            ended_us: self.clock.get_elapsed_us(),
            response,
            ..request.exchange
        };
        match request.calls {
            Calls::Transfers(calls) => {
                let results = match outcome {
                    Some(Outcome::Transfers(results)) => &results[..],
                    _ => &[],
                };
                let complete_call = |(index, call)| TransferCall {
                    exchange,
                    is_first_in_request: index == 0,
                    result: results.get(index).copied(),
                    ..call
                };
                (history.transfers).extend(calls.into_iter().enumerate().map(complete_call));
            }
            Calls::Read(call) => {
                let result = match outcome {
                    Some(Outcome::Accounts(accounts)) => Some(AccountSnapshot::find(accounts)),
                    _ => None,
                };
                history.reads.push(ReadCall {
                    exchange,
                    result,
                    ..call
                });
            }
        }
    }
}
