//! Keeps background work to half of the disk's time, whatever the disk's speed.
//!
//! A paced thread leaves the disk idle for as long as its reads, writes and syncs of real files have
//! taken. It sleeps for the part of that time in which it does not compute. The queue of the device then
//! drains between two slices, so a log sync waits for one slice at most.

use std::cell::Cell;
use std::ops::Range;
use std::time::{Duration, Instant};

const SLICE: Duration = Duration::from_millis(2);

/// Bounds the delay of a cancellation.
const MAX_SLEEP: Duration = Duration::from_millis(200);

/// Computation counts as the idle time of later operations up to this limit.
const MAX_CREDIT: Duration = Duration::from_millis(10);

thread_local! {
    /// The end of the idle time that the thread owes, if it is paced.
    static RESUME_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// `job` must hold no lock that another thread needs during its I/O.
pub(crate) fn run_paced<T>(job: impl FnOnce() -> T) -> T {
    let outer_time = RESUME_TIME.replace(Some(Instant::now()));
    let result = job();
    RESUME_TIME.set(outer_time);
    result
}

pub(super) fn pace_operation<T>(operation: impl FnOnce() -> T) -> T {
    let Some(resume_time) = RESUME_TIME.get() else {
        return operation();
    };
    let start = Instant::now();
    let result = operation();
    let end = Instant::now();
    let resume_time = compute_resume_time(resume_time, start..end);
    if resume_time >= end + SLICE {
        std::thread::sleep(resume_time - end);
    }
    RESUME_TIME.set(Some(resume_time));
    result
}

fn compute_resume_time(previous_time: Instant, operation: Range<Instant>) -> Instant {
    let earliest_time = operation.start.checked_sub(MAX_CREDIT);
    let time = previous_time.max(earliest_time.unwrap_or(previous_time));
    (time + 2 * (operation.end - operation.start)).min(operation.end + MAX_SLEEP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_paced_operation_takes_at_least_twice_as_long_and_the_pacing_ends_with_the_job() {
        let start = Instant::now();
        run_paced(|| pace_operation(|| std::thread::sleep(5 * SLICE)));
        assert!(start.elapsed() >= 10 * SLICE);
        assert_eq!(RESUME_TIME.get(), None);
    }

    #[test]
    fn computation_counts_as_idle_time_up_to_a_limit() {
        let start = Instant::now();
        let get_time = |ms| start + Duration::from_millis(ms);
        for (operation_ms, expected_ms) in [(0..4, 8), (4..8, 8), (100..130, 150), (0..900, 1100)] {
            let operation = get_time(operation_ms.start)..get_time(operation_ms.end);
            assert_eq!(compute_resume_time(start, operation), get_time(expected_ms));
        }
    }
}
