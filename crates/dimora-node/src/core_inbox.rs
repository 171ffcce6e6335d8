//! The queue through which every other thread reaches the core.

use std::sync::Arc;

use dimora_consensus::Input;
use dimora_service::Submission;
use dimora_storage::ExecutedBlock;
use dimora_types::Directory;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::cpu_budget::CpuBudget;

pub enum CoreEvent {
    /// Bounded by the work that the core has handed out, and by the rate of handshakes.
    Input(Input),
    /// Only wakes the driver, which polls the committer in every round. One per group commit.
    CommitCompleted,
    /// Bounded by each link's window.
    Message(Delivery),
    /// Requests with the result of their signature check. Bounded by the pending table.
    Submissions(Vec<(Submission, bool)>),
    /// Bounded by the blocks that the core has handed out.
    Executed(ExecutedBlock),
    /// The members after a block that has changed them. It precedes that block.
    Directory(Arc<Directory>),
}

/// A peer's message. It holds its part of the link's window until it is consumed.
pub struct Delivery {
    pub input: Input,
    pub cpu_budget: Arc<CpuBudget>,
    pub window_permit: OwnedSemaphorePermit,
}

impl Delivery {
    /// Passes the message to `handle_input`, and charges the link with the CPU time of the call.
    pub fn consume(self, handle_input: impl FnOnce(Input)) {
        self.cpu_budget.measure(|| handle_input(self.input));
        drop(self.window_permit);
    }
}

/// Each [`CoreEvent`] documents what bounds its number.
#[derive(Clone)]
pub struct CoreInbox(mpsc::UnboundedSender<CoreEvent>);

impl CoreInbox {
    pub fn create() -> (Self, mpsc::UnboundedReceiver<CoreEvent>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    pub fn send_event(&self, event: CoreEvent) {
        // The inbox is closed only while the node stops.
        let _ = self.0.send(event);
    }

    pub fn send_input(&self, input: Input) {
        self.send_event(CoreEvent::Input(input));
    }
}
