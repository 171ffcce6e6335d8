//! A node's cores, which the sessions, the signature checks and the executor share.
//!
//! As in `dimora-node`, each lane's checks and the node's own admissions get equal turns, and the
//! executor has a higher priority. The core and commit threads are not charged.

use std::time::Duration;

use dimora_types::NodeId;

use super::Simulation;
use super::host::Task;
use crate::fair_queue::Job;

const QUANTUM: Duration = Duration::from_millis(1);
/// As much as all other workers of 13 nodes together, since the executor has a core of its own.
const EXECUTOR_QUANTUM: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Worker {
    Sessions,
    Admissions,
    Lane(NodeId),
    Executor,
}

impl Simulation {
    /// Runs `task` once `worker` has had `cost` of processor time, times the scale.
    pub(super) fn charge_task(&mut self, host: usize, worker: Worker, cost: Duration, task: Task) {
        let cost = (cost * self.config.scale).as_nanos() as u64;
        let processor = &mut self.get_process(host).processor;
        let is_scheduled = processor.get_deadline().is_some();
        let job = Job {
            priority: 0,
            cost,
            value: task,
        };
        let quantum = match worker {
            Worker::Executor => EXECUTOR_QUANTUM,
            _ => QUANTUM,
        };
        processor.push_job(worker, job, quantum.as_nanos() as u64, u64::MAX);
        if !is_scheduled {
            self.serve_processor(host);
        }
    }

    pub(super) fn serve_processor(&mut self, host: usize) {
        let core_count = self.hosts[host].conditions.core_count;
        let (now, core_count) = (self.now, core_count.unwrap_or(self.config.core_count));
        let processor = &mut self.get_process(host).processor;
        let (finished, deadline) = (
            processor.serve_turn(core_count * 1e9, now),
            processor.get_deadline(),
        );
        for (time, task) in finished {
            self.schedule_task(host, time, task);
        }
        if let Some(deadline) = deadline {
            self.schedule_task(host, deadline.max(now), Task::ServeProcessor);
        }
    }
}
