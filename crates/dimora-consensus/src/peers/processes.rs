//! Notices that two processes run with one node's key, as from a copy of its directory.
//!
//! Each start has a random id. After a restart the earlier id never returns; with two processes,
//! whose connections replace each other, both ids keep arriving.

use std::time::Duration;

/// Longer than the last announcements of a stopped process stay in transit.
const MIN_OVERLAP: Duration = Duration::from_secs(2);

/// A process counts as running for this long after its last announcement.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
struct Process {
    id: u64,
    first_seen_at: Duration,
    last_seen_at: Duration,
}

/// The two processes of a peer that announced themselves last, the latest first.
#[derive(Debug, Default)]
pub struct PeerProcesses([Option<Process>; 2]);

impl PeerProcesses {
    pub fn record_announcement(&mut self, id: u64, uptime: Duration) {
        if self.0[0].is_some_and(|latest| latest.id != id) {
            self.0.swap(0, 1);
        }
        let known = self.0[0].filter(|process| process.id == id);
        self.0[0] = Some(Process {
            id,
            first_seen_at: known.map_or(uptime, |process| process.first_seen_at),
            last_seen_at: uptime,
        });
    }

    pub fn has_second_process(&self, uptime: Duration) -> bool {
        let [Some(latest), Some(other)] = self.0 else {
            return false;
        };
        let overlap_start = latest.first_seen_at.max(other.first_seen_at);
        other.last_seen_at >= overlap_start + MIN_OVERLAP
            && uptime < other.last_seen_at + PROCESS_TIMEOUT
    }
}
