//! A thread that runs tasks in ticks, of 0.5 ms by default, with a timer of the same resolution.
//!
//! Waking a thread costs more than relaying a small message, so the loop polls its sockets and its
//! timer once per tick unless it has work left, and no task is woken by another thread. Tokio's own
//! timer rounds up to whole milliseconds twice, which would add about 1 ms to each of the seven
//! hops of a transfer. This one never fires early.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::task::{Poll, Waker, ready};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe::Receiver;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

const DEFAULT_TICK: Duration = Duration::from_micros(500);
/// Deadlines within this many microseconds share one entry of the timer.
const SLOT_US: u64 = 50;

thread_local! {
    static TIMER: RefCell<Option<Timer>> = const { RefCell::new(None) };
}

/// Dropping it drops every task, and returns when that is done.
pub struct EventLoop {
    handle: Handle,
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl EventLoop {
    pub fn start(name: &str) -> io::Result<Self> {
        Self::start_with_tick(name, DEFAULT_TICK)
    }

    pub fn start_with_tick(name: &str, tick: Duration) -> io::Result<Self> {
        let next_tick = Mutex::new(Instant::now());
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_park(move || {
                let mut next_tick = next_tick.lock();
                thread::sleep(next_tick.saturating_duration_since(Instant::now()));
                *next_tick = Instant::now() + tick;
            })
            .build()?;
        let handle = runtime.handle().clone();
        let timer = {
            let _context = runtime.enter();
            Timer::new()?
        };
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = thread::Builder::new()
            .name(name.to_owned())
            .spawn(move || {
                TIMER.set(Some(timer));
                runtime.spawn(run_timer());
                let _ = runtime.block_on(stop_receiver);
            })?;
        Ok(Self {
            handle,
            stop_sender: Some(stop_sender),
            thread: Some(thread),
        })
    }

    /// Only a task that is spawned through it may call [`sleep_until`].
    pub fn handle(&self) -> &Handle {
        &self.handle
    }
}

impl Drop for EventLoop {
    fn drop(&mut self) {
        self.stop_sender = None;
        // A panic of the thread has been printed already.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Timer {
    origin: Instant,
    /// Armed for the first slot of `wakers_by_slot`, or earlier.
    descriptor: Receiver,
    wakers_by_slot: BTreeMap<u64, Vec<Waker>>,
}

impl Timer {
    fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // `Receiver` polls any non-blocking descriptor, and `AsyncFd` needs unsafe code.
        let descriptor = Receiver::from_owned_fd_unchecked(descriptor)?;
        Ok(Self {
            origin: Instant::now(),
            descriptor,
            wakers_by_slot: BTreeMap::new(),
        })
    }

    fn get_slot(&self, time: Instant) -> u64 {
        time.duration_since(self.origin).as_micros() as u64 / SLOT_US
    }

    fn register_waker(&mut self, deadline: Instant, waker: &Waker) {
        let slot = self.get_slot(deadline) + 1;
        if self
            .wakers_by_slot
            .first_key_value()
            .is_none_or(|(first, _)| slot < *first)
        {
            self.arm_descriptor(slot);
        }
        self.wakers_by_slot
            .entry(slot)
            .or_default()
            .push(waker.clone());
    }

    /// Arming also resets the expiration count, so the descriptor is never read.
    fn arm_descriptor(&self, slot: u64) {
        let remaining = Duration::from_micros(slot * SLOT_US).saturating_sub(self.origin.elapsed());
        // A zero would disarm the timer.
        let remaining = remaining.max(Duration::from_nanos(1));
        let it_value = Timespec {
            tv_sec: remaining.as_secs() as _,
            tv_nsec: remaining.subsec_nanos() as _,
        };
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value,
        };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)
            .expect("the descriptor is a timer and the time is valid");
    }

    fn wake_due_tasks(&mut self) {
        let current_slot = self.get_slot(Instant::now());
        while let Some(first) = self.wakers_by_slot.first_entry() {
            let slot = *first.key();
            if slot > current_slot {
                return self.arm_descriptor(slot);
            }
            first.remove().into_iter().for_each(Waker::wake);
        }
    }
}

fn with_timer<T>(action: impl FnOnce(&mut Timer) -> T) -> T {
    TIMER.with_borrow_mut(|timer| action(timer.as_mut().expect("the task is not on an EventLoop")))
}

async fn run_timer() -> io::Result<()> {
    poll_fn(|context| {
        with_timer(|timer| {
            loop {
                ready!(timer.descriptor.poll_read_ready(context))?;
                // This clears the readiness without a system call.
                let _ = timer
                    .descriptor
                    .try_io::<()>(|| Err(io::ErrorKind::WouldBlock.into()));
                timer.wake_due_tasks();
            }
        })
    })
    .await
}

/// Completes at `deadline`, or up to about one tick later.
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
            with_timer(|timer| timer.register_waker(deadline, context.waker()));
            registered_waker = Some(context.waker().clone());
        }
        Poll::Pending
    })
    .await
}
