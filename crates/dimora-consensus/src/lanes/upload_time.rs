//! Estimates for how long a batch may be on its way from its owner, by the largest recent batch of any lane.
//!
//! The owner sends it to all peers over one uplink, and acks it before any of them has it. A peer that fetches
//! it meanwhile gets a second copy, which delays the first. Only uncertified batches wait for this, so a
//! hostile lane's large batches delay nothing but the repair of a lost batch that its certificate needs.

use std::time::Duration;

/// The slowest uplink for which the estimate suffices: 200 Mbit/s.
const UPLINK_BYTES_PER_S: f64 = 25e6;
const MAX_UPLOAD_TIME: Duration = Duration::from_secs(1);

/// For how long a batch counts.
const MEMORY_DURATION: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct UploadTime {
    duration: Duration,
    expires_at: Duration,
}

impl UploadTime {
    pub fn get_duration(&self, uptime: Duration) -> Duration {
        self.duration * u32::from(uptime < self.expires_at)
    }

    /// `upload_bytes` is the size of a batch times the number of its recipients.
    pub fn record_batch(&mut self, upload_bytes: usize, uptime: Duration) {
        let duration = Duration::from_secs_f64(upload_bytes as f64 / UPLINK_BYTES_PER_S);
        // Batches of similar sizes renew the estimate, so that it does not lapse between two of them.
        if duration >= self.get_duration(uptime) * 3 / 4 {
            self.duration = duration.min(MAX_UPLOAD_TIME);
            self.expires_at = uptime + MEMORY_DURATION;
        }
    }
}
