//! The times at which a growing height was first reached.
//!
//! Invariant: a reported time is never earlier than the true one, and it is exact unless the
//! timeline was full at that moment.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::Height;

pub struct Timeline {
    /// Increasing in both height and time.
    marks: VecDeque<(Height, Duration)>,
    max_mark_count: usize,
    height: Height,
}

impl Timeline {
    pub fn new(height: Height, max_mark_count: usize) -> Self {
        Self {
            marks: VecDeque::new(),
            max_mark_count: max_mark_count.max(2),
            height,
        }
    }

    pub fn height(&self) -> Height {
        self.height
    }

    pub fn record_height(&mut self, height: Height, time: Duration) {
        if height <= self.height {
            return;
        }
        if self.marks.len() == self.max_mark_count {
            self.marks.pop_back();
        }
        self.marks.push_back((height, time));
        self.height = height;
    }

    /// Returns when `height`, which must not have been pruned, was reached.
    pub fn get_time(&self, height: Height) -> Option<Duration> {
        let index = self.marks.partition_point(|mark| mark.0 < height);
        self.marks.get(index).map(|mark| mark.1)
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.marks.capacity() * size_of::<(Height, Duration)>()
    }

    pub fn prune_through(&mut self, height: Height) {
        while self.marks.pop_front_if(|mark| mark.0 <= height).is_some() {}
    }
}
