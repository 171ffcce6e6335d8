//! Limits the bytes that are crossing one direction of the client's link, whichever nodes and calls they belong to.
//!
//! The limit is what the link carries in a target delay. A message of any size passes while
//! the window is not full, so a slow link carries one large message at a time.

use std::time::Duration;

/// What a link of 1 Mbit/s carries after the headers, beside the client's small messages.
pub const MIN_LINK_BYTES_PER_S: f64 = 110_000.0;

const MIN_WINDOW_BYTES: usize = 64 << 10;
const MAX_WINDOW_BYTES: usize = 64 << 20;
const MAX_GROWTH_FACTOR: usize = 4;

/// A message's part of a [`ByteWindow`], which [`ByteWindow::release`] takes back.
#[derive(Debug)]
pub struct WindowShare {
    byte_count: usize,
    /// The bytes in the window when the message entered it, itself included.
    pub concurrent_bytes: usize,
}

#[derive(Debug)]
pub struct ByteWindow {
    limit_bytes: usize,
    in_flight_bytes: usize,
}

impl Default for ByteWindow {
    fn default() -> Self {
        Self {
            limit_bytes: MIN_WINDOW_BYTES,
            in_flight_bytes: 0,
        }
    }
}

impl ByteWindow {
    pub fn has_room(&self) -> bool {
        self.in_flight_bytes < self.limit_bytes
    }

    pub fn acquire(&mut self, byte_count: usize) -> WindowShare {
        self.in_flight_bytes += byte_count;
        WindowShare {
            byte_count,
            concurrent_bytes: self.in_flight_bytes,
        }
    }

    /// Adjusts the limit to a message that has crossed the link in `delay`.
    pub fn record_delivery(
        &mut self,
        share: &WindowShare,
        delay: Duration,
        target_delay: Duration,
    ) {
        let factor = target_delay.div_duration_f64(delay);
        let estimate = share.concurrent_bytes as f64 * factor.min(MAX_GROWTH_FACTOR as f64);
        let estimate = (estimate as usize).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        self.limit_bytes = match factor < 1.0 {
            true => estimate,
            false => estimate.max(self.limit_bytes),
        };
    }

    pub fn release(&mut self, share: WindowShare) {
        self.in_flight_bytes -= share.byte_count;
    }
}
