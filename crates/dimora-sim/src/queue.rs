//! The event queue. Events leave in order of time, and in order of insertion at equal times.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct EventQueue<T> {
    /// Time in nanoseconds, insertion number and index into `slots`. Keeping the events out of the
    /// heap makes sifting cheap.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
    insertion_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self {
            heap: BinaryHeap::new(),
            slots: vec![],
            free_slots: vec![],
            insertion_count: 0,
        }
    }
}

impl<T> EventQueue<T> {
    pub fn push(&mut self, time: Duration, event: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.insertion_count += 1;
        let time_ns = u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
        self.heap
            .push(Reverse((time_ns, self.insertion_count, slot)));
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.heap
            .peek()
            .map(|Reverse((time_ns, ..))| Duration::from_nanos(*time_ns))
    }

    /// Removes the first event, unless it is later than `limit`.
    pub fn pop_until(&mut self, limit: Duration) -> Option<(Duration, T)> {
        let time = self.get_next_time().filter(|time| *time <= limit)?;
        let Reverse((.., slot)) = self.heap.pop()?;
        self.free_slots.push(slot);
        Some((time, self.slots[slot].take()?))
    }
}
