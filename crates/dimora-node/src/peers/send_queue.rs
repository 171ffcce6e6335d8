//! The messages that wait for the link to one peer.
//!
//! Pushing never blocks, and a slow peer pins no memory (L4): each class is bounded in bytes and in
//! time. A message that its successor makes useless is replaced by it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use dimora_transport::TrafficClass;
use dimora_types::{MAX_PEER_MESSAGE_BYTES, NodeId};
use parking_lot::Mutex;

use crate::monitor::limit::{Limit, Limits};

/// By this age the peer has fetched a vote or a new batch elsewhere, or no longer needs it.
const MAX_LIVE_AGE: Duration = Duration::from_secs(2);
const MAX_CATCH_UP_AGE: Duration = Duration::from_secs(5);

/// An encoded message, which all of its recipients share.
pub type Frame = Arc<Vec<u8>>;

/// The kinds of message of which only the newest is of use. They are sent first, in this order.
#[derive(Clone, Copy)]
pub enum Series {
    VoteVector,
    Progress,
    Service,
}

pub struct SendQueue {
    state: Mutex<State>,
    limits: [Limit; 3],
}

#[derive(Default)]
struct State {
    /// By [`Series`].
    newest: [Option<Entry>; 3],
    /// By [`TrafficClass`].
    classes: [ClassQueue; 3],
    waker: Option<Waker>,
}

struct Entry {
    frame: Frame,
    queued_at: Instant,
    sequence: Option<u64>,
}

#[derive(Default)]
struct ClassQueue {
    entries: VecDeque<Entry>,
    byte_count: usize,
}

impl ClassQueue {
    fn pop_entry(&mut self) -> Option<Entry> {
        let entry = self.entries.pop_front()?;
        self.byte_count -= entry.frame.len();
        Some(entry)
    }

    /// A peer can acknowledge no live batch behind a gap, so those are dropped together. That also
    /// frees the link for the answers to its fetches.
    fn enforce_limits(&mut self, class: TrafficClass, limit: &Limit, now: Instant) {
        let max_age = match class {
            TrafficClass::Vote | TrafficClass::Live => MAX_LIVE_AGE,
            TrafficClass::CatchUp => MAX_CATCH_UP_AGE,
        };
        while let Some(oldest) = self.entries.front()
            && (self.byte_count > limit.capacity() || now - oldest.queued_at > max_age)
        {
            limit.record_hit();
            match class {
                TrafficClass::Live => *self = Self::default(),
                _ => drop(self.pop_entry()),
            }
        }
        limit.set_usage(self.byte_count);
    }
}

impl SendQueue {
    pub fn new(limits: &Limits, peer: NodeId) -> Self {
        let capacities = [
            ("control_queue_bytes", MAX_PEER_MESSAGE_BYTES),
            ("bulk_queue_bytes", 4 * MAX_PEER_MESSAGE_BYTES),
            ("catch_up_queue_bytes", 4 * MAX_PEER_MESSAGE_BYTES),
        ];
        Self {
            state: Mutex::default(),
            limits: capacities.map(|(name, capacity)| limits.create_for(peer, name, capacity)),
        }
    }

    pub fn get_limit(&self, class: TrafficClass) -> &Limit {
        &self.limits[class as usize]
    }

    pub fn push(&self, class: TrafficClass, frame: Frame) {
        self.push_at(class, frame, Instant::now());
    }

    fn push_at(&self, class: TrafficClass, frame: Frame, now: Instant) {
        let mut state = self.state.lock();
        let queue = &mut state.classes[class as usize];
        queue.byte_count += frame.len();
        queue.entries.push_back(Entry {
            frame,
            queued_at: now,
            sequence: None,
        });
        queue.enforce_limits(class, self.get_limit(class), now);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Replaces the queued message of `series`, unless that one's `sequence` is not lower. The
    /// replacement inherits its age, which is how long the peer has waited.
    pub fn push_newest(&self, series: Series, sequence: Option<u64>, frame: Frame) {
        let mut state = self.state.lock();
        let queued = &mut state.newest[series as usize];
        if sequence.is_some() && queued.as_ref().is_some_and(|it| it.sequence >= sequence) {
            drop(state);
            return self.push(TrafficClass::Vote, frame);
        }
        *queued = Some(Entry {
            frame,
            queued_at: queued.as_ref().map_or_else(Instant::now, |it| it.queued_at),
            sequence,
        });
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    pub fn clear(&self) {
        *self.state.lock() = State::default();
        self.limits.iter().for_each(|limit| limit.set_usage(0));
    }

    /// The next push wakes `waker`.
    pub fn register_waker(&self, waker: &Waker) {
        self.state.lock().waker = Some(waker.clone());
    }

    /// Offers the messages of `class` in order until `try_send` refuses one. Returns true if none
    /// remains.
    pub fn drain_class(
        &self,
        class: TrafficClass,
        now: Instant,
        mut try_send: impl FnMut(&[u8]) -> bool,
    ) -> bool {
        let mut state = self.state.lock();
        let mut is_accepted = true;
        for slot in (state.newest.iter_mut()).filter(|_| class == TrafficClass::Vote) {
            slot.take_if(|entry| try_send(&entry.frame));
            is_accepted &= slot.is_none();
        }
        let (queue, limit) = (&mut state.classes[class as usize], self.get_limit(class));
        queue.enforce_limits(class, limit, now);
        while queue.entries.front().is_some_and(|it| try_send(&it.frame)) {
            queue.pop_entry();
        }
        limit.set_usage(queue.byte_count);
        is_accepted && queue.entries.is_empty()
    }

    /// Returns the queued bytes, and the age of the oldest vote or live batch.
    pub fn measure_backlog(&self) -> (usize, Duration) {
        let state = self.state.lock();
        let [votes, live, _] = &state.classes;
        let oldest_entries = (state.newest.iter().flatten())
            .chain(votes.entries.front())
            .chain(live.entries.front());
        let age = oldest_entries.map(|entry| entry.queued_at.elapsed()).max();
        let byte_count = state.classes.iter().map(|queue| queue.byte_count).sum();
        (byte_count, age.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests;
