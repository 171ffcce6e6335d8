//! Chooses the thread of each client connection.
//!
//! A member's first connection goes to the thread of its shard, so that most requests stay on one
//! thread. Its further connections go to the others, which read, decode and write for it in parallel
//! and lock its shard only to admit requests.

use std::sync::Arc;

use parking_lot::Mutex;

/// The number of one member's open connections on each thread.
pub struct Placement(Arc<Mutex<Vec<usize>>>);

/// Counts a connection until it is dropped.
pub struct ThreadAssignment {
    connection_counts: Arc<Mutex<Vec<usize>>>,
    pub thread_index: usize,
}

impl Placement {
    pub fn new(thread_count: usize) -> Self {
        Self(Arc::new(vec![0; thread_count].into()))
    }

    /// Chooses the first thread from `preferred_index` on that has the fewest of these connections.
    pub fn assign_thread(&self, preferred_index: usize) -> ThreadAssignment {
        let mut counts = self.0.lock();
        let thread_index = (0..counts.len())
            .map(|offset| (preferred_index + offset) % counts.len())
            .min_by_key(|index| counts[*index])
            .expect("a node has at least one client thread");
        counts[thread_index] += 1;
        ThreadAssignment {
            connection_counts: self.0.clone(),
            thread_index,
        }
    }
}

impl Drop for ThreadAssignment {
    fn drop(&mut self) {
        self.connection_counts.lock()[self.thread_index] -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_spread_from_the_preferred_thread_and_refill_a_free_one() {
        let placement = Placement::new(3);
        let mut assignments = Vec::from([(); 4].map(|()| placement.assign_thread(1)));
        let indexes: Vec<_> = assignments.iter().map(|it| it.thread_index).collect();
        assert_eq!(indexes, [1, 2, 0, 1]);
        assignments.remove(2);
        assert_eq!(placement.assign_thread(1).thread_index, 0);
        assignments.clear();
        assert_eq!(placement.assign_thread(1).thread_index, 1);
    }
}
