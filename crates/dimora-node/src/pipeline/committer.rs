//! The group-commit thread.
//!
//! Invariant (I1): the messages of a group commit are sent only after its writes are durable. A
//! failed write ends the thread with those messages unsent, and that stops the node.

use std::sync::{Arc, mpsc};
use std::time::Instant;

use dimora_consensus::{Envelope, Input};
use dimora_storage::LogWriter;
use dimora_types::GroupCommit;

use crate::core_inbox::{CoreEvent, CoreInbox};
use crate::error::NodeError;
use crate::lifecycle::Threads;
use crate::monitor::metrics::Metrics;
use crate::peers::OutboundLinks;

/// The core has at most one group commit in flight, which bounds the queue. Dropping this handle
/// closes the log and ends the thread.
pub struct Committer {
    jobs: mpsc::Sender<(GroupCommit, Vec<Envelope>)>,
    completion_times: mpsc::Receiver<Instant>,
}

impl Committer {
    pub fn persist(&self, writes: GroupCommit, then_send: Vec<Envelope>) {
        // The thread has ended only if the node is stopping.
        let _ = self.jobs.send((writes, then_send));
    }

    /// Returns the end of the group commit in flight. It bypasses the inbox, or a core that is behind
    /// would vote only once per pass through its backlog.
    pub fn poll_completion(&self) -> Option<Input> {
        let input_delay = self.completion_times.try_recv().ok()?.elapsed();
        Some(Input::Durable { input_delay })
    }
}

pub fn spawn_committer(
    threads: &mut Threads,
    core: CoreInbox,
    metrics: Arc<Metrics>,
    mut writer: LogWriter,
    outbound: Arc<OutboundLinks>,
) -> Result<Committer, NodeError> {
    let (sender, jobs) = mpsc::channel::<(GroupCommit, Vec<Envelope>)>();
    let (completion_sender, completion_times) = mpsc::channel();
    threads.spawn("commit", move || {
        for (writes, then_send) in jobs {
            let start = Instant::now();
            writer.commit(&writes)?;
            metrics
                .commit_seconds
                .observe(start.elapsed().as_secs_f64());
            then_send
                .iter()
                .for_each(|envelope| outbound.send(envelope));
            // The receiver is gone only while the node stops.
            let _ = completion_sender.send(Instant::now());
            core.send_event(CoreEvent::CommitCompleted);
        }
        Ok(writer.close()?)
    })?;
    Ok(Committer {
        jobs: sender,
        completion_times,
    })
}
