//! A timer with a resolution of 0.2 ms for the tasks of any runtime.
//!
//! Tokio's timer rounds up to whole milliseconds twice, which adds about 1 ms to each of the
//! seven hops of a transfer. This one never fires early, and its thread wakes once per tick at
//! most, however many tasks wait.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::LazyLock;
use std::task::{Poll, Waker};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

const TICK_US: u64 = 200;

struct Timer {
    origin: Instant,
    wakers_by_tick: Mutex<BTreeMap<u64, Vec<Waker>>>,
    first_tick_changed: Condvar,
}

static TIMER: LazyLock<Timer> = LazyLock::new(|| {
    thread::spawn(|| TIMER.run());
    Timer {
        origin: Instant::now(),
        wakers_by_tick: Mutex::default(),
        first_tick_changed: Condvar::new(),
    }
});

impl Timer {
    fn register_waker(&self, deadline: Instant, waker: &Waker) {
        let tick = deadline.duration_since(self.origin).as_micros() as u64 / TICK_US + 1;
        let mut wakers = self.wakers_by_tick.lock();
        if wakers
            .first_key_value()
            .is_none_or(|(first_tick, _)| tick < *first_tick)
        {
            self.first_tick_changed.notify_one();
        }
        wakers.entry(tick).or_default().push(waker.clone());
    }

    fn run(&self) {
        let mut wakers = self.wakers_by_tick.lock();
        loop {
            let Some(first) = wakers.first_entry() else {
                self.first_tick_changed.wait(&mut wakers);
                continue;
            };
            let deadline = self.origin + Duration::from_micros(first.key() * TICK_US);
            if Instant::now() < deadline {
                self.first_tick_changed.wait_until(&mut wakers, deadline);
            } else {
                let due = first.remove();
                MutexGuard::unlocked(&mut wakers, || due.into_iter().for_each(Waker::wake));
            }
        }
    }
}

/// Completes at `deadline`, or up to one tick later.
pub async fn sleep_until(deadline: Instant) {
    let mut registered_waker: Option<Waker> = None;
    poll_fn(|context| {
        if Instant::now() >= deadline {
            return Poll::Ready(());
        }
        if !registered_waker
            .as_ref()
            .is_some_and(|waker| waker.will_wake(context.waker()))
        {
            TIMER.register_waker(deadline, context.waker());
            registered_waker = Some(context.waker().clone());
        }
        Poll::Pending
    })
    .await
}
