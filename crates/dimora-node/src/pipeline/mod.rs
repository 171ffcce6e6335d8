//! The core's driver, and the worker threads that carry out its effects.

mod committer;
mod driver;
mod executor;
mod inspector;
mod poll_interval;
mod preparation;
mod simd_verifier;
mod verification_jobs;
mod verification_queue;
mod verifier;

use std::time::Instant;

use dimora_consensus::{Input, Now};
use dimora_service::Submission;
use dimora_storage::ExecutedBlock;

pub use committer::spawn_committer;
pub use driver::Driver;
pub use executor::spawn_executor;
pub use inspector::Inspector;
pub use poll_interval::PollInterval;
pub use verification_queue::VerificationQueue;
pub use verifier::Verifier;

use crate::hooks::WallClock;
use crate::peers::Delivery;

pub enum CoreEvent {
    /// Bounded by the work that the core has handed out, and by the rate of handshakes.
    Input(Input),
    /// Bounded by each link's window.
    Message(Delivery),
    /// Requests whose signatures are valid. Bounded by the pending table.
    Submissions(Vec<Submission>),
    /// Bounded by the blocks that the core has handed out.
    Executed(ExecutedBlock),
}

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
