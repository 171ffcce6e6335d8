//! The core's driver, and the worker threads that carry out its effects.

mod committer;
mod driver;
mod executor;
mod request_verifier;
mod verification_queue;
mod verifier;

use std::time::Instant;

use dimora_consensus::Now;

pub use committer::spawn_committer;
pub use driver::Driver;
pub use executor::spawn_executor;
pub use request_verifier::get_signature_backend;
pub use verification_queue::VerificationQueue;
pub use verifier::Verifier;

use crate::hooks::WallClock;

pub struct Clock {
    started_at: Instant,
    wall_clock: WallClock,
}

impl Clock {
    pub fn start(wall_clock: WallClock) -> Self {
        Self {
            started_at: Instant::now(),
            wall_clock,
        }
    }

    pub fn read(&self) -> Now {
        Now {
            uptime: self.started_at.elapsed(),
            wall: (self.wall_clock)(),
        }
    }
}
