//! Detects a connection whose other side has disappeared without closing it.
//!
//! Silence is counted in ticks of this process, so a node that was itself paused does not close
//! its connections when it resumes.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use dimora_transport::{MAX_PEER_ROUND_TRIP, TransportError};

pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the operators have changed the peer's key or address")]
    PeerChanged,
    #[error("the peer has started striping without opening every stripe")]
    MissingStripe,
    #[error("the peer's host has stopped acknowledging packets")]
    Stalled,
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("the peer has been silent for {0:.0?}")]
    Silent(Duration),
}

/// Returns the silence after which a connection with `round_trip` is lost, and at least `min_timeout`.
///
/// While TCP's window is full, a working connection delivers nothing for a round trip. A TLS record
/// can be read only once it is complete, and can span two windows.
pub fn compute_silence_timeout(min_timeout: Duration, round_trip: Duration) -> Duration {
    min_timeout.max(2 * round_trip.min(MAX_PEER_ROUND_TRIP))
}

#[derive(Default)]
pub struct SilenceTimer {
    silent_tick_count: AtomicU32,
}

impl SilenceTimer {
    pub fn reset(&self) {
        self.silent_tick_count.store(0, Ordering::Relaxed);
    }

    /// Completes when there has been no [`Self::reset`] for `timeout`.
    pub async fn wait_for_silence(&self, timeout: Duration) -> LinkError {
        while KEEP_ALIVE_INTERVAL * self.silent_tick_count.fetch_add(1, Ordering::Relaxed) < timeout
        {
            tokio::time::sleep(KEEP_ALIVE_INTERVAL).await;
        }
        LinkError::Silent(timeout)
    }
}
