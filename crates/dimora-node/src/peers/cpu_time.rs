//! Measures the CPU time of a call, so that a pause or a busy host is not blamed on a peer.
//!
//! Reading the thread's CPU clock is a system call, which costs as much as a small message does. So
//! a call is charged its wall time, and the CPU clock only caps that of a long one.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The age at which a reading of the CPU clock is renewed, and so the greatest error.
const MAX_READING_AGE: Duration = Duration::from_millis(1);

thread_local! {
    static LAST_READING: Cell<(Instant, Duration)> = Cell::new((Instant::now(), read_cpu_clock()));
}

fn read_cpu_clock() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

pub fn measure_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    if start > LAST_READING.get().0 + MAX_READING_AGE {
        LAST_READING.set((start, read_cpu_clock()));
    }
    let result = work();
    let mut time = start.elapsed();
    if time > MAX_READING_AGE / 4 {
        time = time.min(read_cpu_clock().saturating_sub(LAST_READING.get().1));
    }
    (result, time)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_is_charged_and_a_pause_is_not() {
        let duration = 20 * MAX_READING_AGE;
        let ((), paused) = measure_cpu_time(|| std::thread::sleep(duration));
        let ((), busy) = measure_cpu_time(|| {
            let end = read_cpu_clock() + duration;
            while read_cpu_clock() < end {}
        });
        assert!(
            paused < duration / 2 && busy > duration / 2,
            "{paused:?}, {busy:?}"
        );
    }
}
