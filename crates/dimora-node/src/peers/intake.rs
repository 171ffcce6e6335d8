//! Passes the messages of one peer and one channel to the core.
//!
//! Two limits keep a flooding peer from occupying the core thread. The window bounds its messages in
//! the core's inbox, so the peers take turns. The CPU budget is charged with the time that the thread
//! spends on reading, decoding and handling its messages, whatever they hold. At either limit
//! nothing is read, and the transport pushes back on the sender.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Input;
use dimora_transport::TransportError;
use dimora_types::{MAX_PEER_MESSAGE_BYTES, NodeId, decode};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::core_inbox::{CoreEvent, CoreInbox, Delivery};
use crate::cpu_budget::CpuBudget;
use crate::monitor::metrics::Metrics;

/// The window holds one largest message, or this many small ones.
const WINDOW_MESSAGE_COUNT: usize = 32;

/// The window of a peer that has used more than [`BUSY_CPU_US`] of its burst. Its messages may each
/// cost a certificate check, and every message of a correct peer waits behind the whole window.
const BUSY_WINDOW_MESSAGE_COUNT: usize = 2;
const BUSY_CPU_US: f64 = 10_000.0;

/// Decoding hashes every request, so a larger frame is decoded off the core thread. It is charged to
/// the same budget.
const MAX_INLINE_FRAME_BYTES: usize = 64 << 10;

pub struct Intake {
    pub peer: NodeId,
    pub metrics: Arc<Metrics>,
    pub core: CoreInbox,
    pub window_bytes: Arc<Semaphore>,
    pub cpu_budget: Arc<CpuBudget>,
}

impl Intake {
    pub async fn wait_for_budget(&self) {
        let debt = self.cpu_budget.charge(Duration::ZERO);
        if !debt.is_zero() {
            self.cpu_budget.limit.record_hit();
            sleep(debt).await;
        }
    }

    /// Waits for room in the window. An empty frame is a keep-alive.
    pub async fn deliver_frame(&self, frame: &[u8]) -> Result<(), TransportError> {
        self.metrics.peer_received_bytes.inc_by(frame.len() as u64);
        let window_cost =
            (frame.len()).max(MAX_PEER_MESSAGE_BYTES / self.get_window_message_count());
        let permit = self
            .window_bytes
            .clone()
            .acquire_many_owned(window_cost as u32);
        let window_permit = permit.await.expect("the semaphore is never closed");
        if frame.is_empty() {
            return Ok(());
        }
        let (message, window_permit) = if frame.len() <= MAX_INLINE_FRAME_BYTES {
            (decode(frame), window_permit)
        } else {
            // The job holds the permit, since it outlives a connection that closes.
            let (frame, budget) = (frame.to_vec(), self.cpu_budget.clone());
            let job = spawn_blocking(move || (budget.measure(|| decode(&frame)), window_permit));
            job.await.map_err(io::Error::from)?
        };
        let message = message?;
        self.metrics.service.offer_message(self.peer, &message);
        self.core.send_event(CoreEvent::Message(Delivery {
            input: Input::Message {
                from: self.peer,
                message,
            },
            cpu_budget: self.cpu_budget.clone(),
            window_permit,
        }));
        Ok(())
    }

    pub fn is_window_full(&self) -> bool {
        self.window_bytes.available_permits() == 0
    }

    /// Returns once the messages that were waiting for the window have entered it, and room is left.
    pub async fn wait_for_window(&self) {
        drop(self.window_bytes.acquire().await);
    }

    fn get_window_message_count(&self) -> usize {
        if self.cpu_budget.get_used_us() > BUSY_CPU_US {
            BUSY_WINDOW_MESSAGE_COUNT
        } else {
            WINDOW_MESSAGE_COUNT
        }
    }
}

#[cfg(test)]
mod tests;
