//! The group-commit thread.
//!
//! Invariant (I1): the messages of a group commit are sent only after its writes are durable. A
//! failed write ends the thread with those messages unsent, and that stops the node.

use std::sync::{Arc, mpsc};
use std::time::Instant;

use dimora_consensus::{Envelope, Input};
use dimora_storage::LogWriter;
use dimora_types::GroupCommit;

use crate::context::Context;
use crate::error::NodeError;
use crate::lifecycle::Threads;
use crate::peers::OutboundLinks;

/// The core has at most one group commit in flight, which bounds the queue. Dropping this handle
/// closes the log and ends the thread.
pub struct Committer(mpsc::Sender<(GroupCommit, Vec<Envelope>)>);

impl Committer {
    pub fn persist(&self, writes: GroupCommit, then_send: Vec<Envelope>) {
        // The thread has ended only if the node is stopping.
        let _ = self.0.send((writes, then_send));
    }
}

pub fn spawn_committer(
    threads: &mut Threads,
    context: &Arc<Context>,
    mut writer: LogWriter,
    outbound: Arc<OutboundLinks>,
) -> Result<Committer, NodeError> {
    let (sender, jobs) = mpsc::channel::<(GroupCommit, Vec<Envelope>)>();
    let context = context.clone();
    threads.spawn("commit", move || {
        for (writes, then_send) in jobs {
            let start = Instant::now();
            context.metrics.commit_in_progress.set(1);
            writer.commit(&writes)?;
            context.metrics.commit_in_progress.set(0);
            context
                .metrics
                .commit_seconds
                .observe(start.elapsed().as_secs_f64());
            then_send
                .iter()
                .for_each(|envelope| outbound.send(envelope));
            context.send_input(Input::Durable);
            context.wake_core();
        }
        Ok(writer.close()?)
    })?;
    Ok(Committer(sender))
}
