//! Admits the downloads of all of a client's streams, in the order of their arrival, as its downlink has room.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use dimora_dispatch::{ByteWindow, MIN_LINK_BYTES_PER_S, WindowShare};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The queue that the window leaves on the downlink. It also covers the time in which a node reads its disk.
const QUEUE_DELAY: Duration = Duration::from_millis(500);

/// It exceeds the number of nodes that take turns, so the greatest rate is at least that of a correct node.
const RATE_SAMPLE_COUNT: usize = 16;

/// A smaller download measures the round trip, and would displace the rates of the large ones.
const MIN_SAMPLE_BYTES: usize = 64 << 10;

/// A download is overdue after this multiple of the time that the greatest recent rate gives it.
const OVERDUE_FACTOR: f64 = 2.5;

#[derive(Clone, Default)]
pub(crate) struct DownloadWindow(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    window: ByteWindow,
    /// Bytes per second, oldest first.
    rates: VecDeque<f64>,
    waiters: VecDeque<(usize, oneshot::Sender<DownloadPermit>)>,
}

/// Holds a download's bytes in the window until it is dropped.
pub(crate) struct DownloadPermit {
    window: DownloadWindow,
    /// Taken only by `drop`.
    share: Option<WindowShare>,
    started_at: Instant,
    /// The time after which a node that still sends the download is slower than the link.
    pub max_duration: Duration,
}

impl DownloadWindow {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Queues a download of up to `byte_count` bytes now, and returns the future of its permit.
    pub fn acquire(&self, byte_count: usize) -> impl Future<Output = DownloadPermit> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.lock_state().waiters.push_back((byte_count, sender));
        self.admit_waiters();
        let window = self.clone();
        async move {
            let _window = window;
            receiver
                .await
                .expect("the window keeps each sender until it sends")
        }
    }

    fn admit_waiters(&self) {
        loop {
            let mut state = self.lock_state();
            state.waiters.retain(|(_, sender)| !sender.is_closed());
            let has_room = state.window.has_room();
            let Some((byte_count, sender)) = state.waiters.pop_front_if(|_| has_room) else {
                return;
            };
            let share = state.window.acquire(byte_count);
            let rate = state
                .rates
                .iter()
                .copied()
                .fold(MIN_LINK_BYTES_PER_S, f64::max);
            // A permit that cannot be sent is dropped, which takes the lock.
            drop(state);
            drop(sender.send(DownloadPermit {
                window: self.clone(),
                max_duration: Duration::from_secs_f64(
                    OVERDUE_FACTOR * share.concurrent_bytes as f64 / rate,
                ),
                share: Some(share),
                started_at: Instant::now(),
            }));
        }
    }
}

impl DownloadPermit {
    /// The download has ended with verified data.
    pub fn record_delivery(self, round_trip: Duration) {
        let delay = self.started_at.elapsed().max(Duration::from_micros(100));
        let mut state = self.window.lock_state();
        if let Some(share) = &self.share {
            state
                .window
                .record_delivery(share, delay, 2 * round_trip + QUEUE_DELAY);
            if share.concurrent_bytes >= MIN_SAMPLE_BYTES {
                if state.rates.len() == RATE_SAMPLE_COUNT {
                    state.rates.pop_front();
                }
                (state.rates).push_back(share.concurrent_bytes as f64 / delay.as_secs_f64());
            }
        }
    }
}

impl Drop for DownloadPermit {
    fn drop(&mut self) {
        if let Some(share) = self.share.take() {
            self.window.lock_state().window.release(share);
        }
        self.window.admit_waiters();
    }
}
