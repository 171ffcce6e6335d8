//! Keeps a flooding peer from occupying a thread.
//!
//! A link's window bounds its messages in the core's inbox, so the links take turns. A link's CPU budget
//! is charged with the time that is spent on reading, decoding and handling its messages, whatever they
//! hold. At either limit the link is not read, and TCP pushes back on the sender.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::Input;
use dimora_service::TokenBucket;
use dimora_transport::Channel;
use dimora_types::{MAX_PEER_MESSAGE_BYTES, NodeId, PeerMessage};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::cpu_time::measure_cpu_time;
use crate::monitor::limit::{Limit, Limits};

/// A link's window holds one largest message, or this many small ones.
const WINDOW_MESSAGE_COUNT: usize = 32;

/// The window of a link that has used more than [`BUSY_CPU_US`] of its burst. Its messages may each
/// cost a certificate check, and every message of a correct peer waits behind the whole window.
const BUSY_WINDOW_MESSAGE_COUNT: usize = 2;
const BUSY_CPU_US: f64 = 10_000.0;

/// The shares of the core thread that the links of f peers can take together.
const CONTROL_CPU_SHARE: f64 = 0.32;
const BULK_CPU_SHARE: f64 = 0.52;

/// The share of a `links` thread that the bulk links of f peers can take together, if they use none of the core.
const BULK_READ_CPU_SHARE: f64 = 0.9;

/// The CPU time that a link may use at once, for instance for its backlog after a pause.
const CPU_BURST_US: usize = 250_000;

pub struct LinkBudget {
    peer: NodeId,
    channel: Channel,
    window_bytes: Arc<Semaphore>,
    cpu_budget_us: Mutex<TokenBucket>,
    cpu_limit: Limit,
}

/// A message on its way to the core. It holds its part of the link's window until it is consumed.
pub struct Delivery {
    pub budget: Arc<LinkBudget>,
    pub message: PeerMessage,
    pub _window_permit: OwnedSemaphorePermit,
}

impl Delivery {
    /// Passes the message to `handle_input`, and charges the link with the CPU time of the call.
    pub fn consume(self, handle_input: impl FnOnce(Input)) {
        let input = Input::Message {
            from: self.budget.peer,
            message: self.message,
        };
        let ((), cpu_time) = measure_cpu_time(|| handle_input(input));
        self.budget.charge_cpu(cpu_time);
    }
}

/// Returns one link's budget in microseconds, so that `max_faulty` links together get `cpu_share`.
fn create_cpu_budget(cpu_share: f64, max_faulty: usize, now: Instant) -> TokenBucket {
    let cpu_us_per_s = 1e6 * cpu_share / max_faulty as f64;
    TokenBucket::new(cpu_us_per_s, CPU_BURST_US as f64, now)
}

impl LinkBudget {
    pub fn new(peer: NodeId, channel: Channel, max_faulty: usize, limits: &Limits) -> Self {
        let (limit_name, cpu_share) = match channel {
            Channel::Bulk => ("bulk_cpu_us", BULK_CPU_SHARE),
            _ => ("control_cpu_us", CONTROL_CPU_SHARE),
        };
        Self {
            peer,
            channel,
            window_bytes: Arc::new(Semaphore::new(MAX_PEER_MESSAGE_BYTES)),
            cpu_budget_us: create_cpu_budget(cpu_share, max_faulty, Instant::now()).into(),
            cpu_limit: limits.create_for(peer, limit_name, CPU_BURST_US),
        }
    }

    /// Completes when the link has no debt of CPU time.
    pub async fn wait_for_cpu(&self) {
        let debt = self.charge_cpu(Duration::ZERO);
        if !debt.is_zero() {
            self.cpu_limit.record_hit();
            tokio::time::sleep(debt).await;
        }
    }

    /// Waits until the window has room for a frame of `frame_bytes`.
    pub async fn reserve_window(&self, frame_bytes: usize) -> OwnedSemaphorePermit {
        let message_count = if self.cpu_budget_us.lock().used_tokens() > BUSY_CPU_US {
            BUSY_WINDOW_MESSAGE_COUNT
        } else {
            WINDOW_MESSAGE_COUNT
        };
        let cost_bytes = frame_bytes.max(MAX_PEER_MESSAGE_BYTES / message_count);
        let permit = (self.window_bytes.clone()).acquire_many_owned(cost_bytes as u32);
        permit.await.expect("the semaphore is never closed")
    }

    /// Charges the link with the CPU time of `read`.
    pub fn measure_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let (result, cpu_time) = measure_cpu_time(read);
        self.charge_cpu(match self.channel {
            Channel::Bulk => cpu_time.mul_f64(BULK_CPU_SHARE / BULK_READ_CPU_SHARE),
            _ => cpu_time,
        });
        result
    }

    /// Returns the time for which the link must not be read.
    pub fn charge_cpu(&self, cpu_time: Duration) -> Duration {
        let mut budget = self.cpu_budget_us.lock();
        let debt = budget.charge(cpu_time.as_secs_f64() * 1e6, Instant::now());
        self.cpu_limit.set_usage(budget.used_tokens() as usize);
        debt
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f_flooding_links_get_their_share_in_a_cluster_of_any_size() {
        for max_faulty in 1..=10 {
            let now = Instant::now();
            let mut budget = create_cpu_budget(CONTROL_CPU_SHARE, max_faulty, now);
            assert!(budget.charge(250_000.0, now).is_zero());
            let debt = budget.charge(320_000.0, now);
            assert!((debt.as_secs_f64() - max_faulty as f64).abs() < 1e-6);
        }
    }
}
