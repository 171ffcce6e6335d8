//! Does for a simulated process what `dimora-node` does for a real one: passes inputs to the core
//! and carries out its effects.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Core, Effect, Envelope, Event, Input};
use dimora_service::ServiceInput;
use dimora_storage::StorageError;
use dimora_types::{Block, GroupCommit, ProposalTip, SignedBatch};

use super::host::{Host, Process, Task};
use super::processor::Worker;
use super::{Simulation, Step};
use crate::violation::{CheckResult, Property, require};

/// The messages that the sockets of a paused process hold.
const MAX_DEFERRED_TASK_COUNT: usize = 4096;
/// A core that emits more effects than this without any input is in an endless loop.
const MAX_EFFECT_COUNT: usize = 100_000;
/// A node runs this many syncs of one group commit at the same time.
const CONCURRENT_SYNC_COUNT: u64 = 4;
/// The resolution of a timer.
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(250);

impl Simulation {
    pub(super) fn schedule_task(&mut self, host: usize, time: Duration, task: Task) {
        let incarnation = Some(self.hosts[host].incarnation);
        self.queue.push(
            time,
            Step::Task {
                host,
                incarnation,
                task,
            },
        );
    }

    pub(super) fn schedule_poll(&mut self, host: usize, time: Duration) {
        if let Some(process) = self.hosts[host]
            .process
            .as_mut()
            .filter(|p| time < p.next_poll)
        {
            process.next_poll = time;
            self.schedule_task(host, time, Task::Poll);
        }
    }

    /// Panics if the host is down. Only a task of a running process may call it.
    pub(super) fn get_process(&mut self, host: usize) -> &mut Process {
        self.hosts[host]
            .process
            .as_mut()
            .expect("a task runs only while its process does")
    }

    pub(super) fn run_task(&mut self, host: usize, task: Task) -> CheckResult {
        let (now, is_paused) = (self.now, self.hosts[host].conditions.is_paused);
        let Some(process) = &mut self.hosts[host].process else {
            return Ok(());
        };
        if is_paused {
            let is_message = matches!(task, Task::Receive { .. } | Task::DirectRead { .. });
            if !is_message || process.deferred_tasks.len() < MAX_DEFERRED_TASK_COUNT {
                process.deferred_tasks.push(task);
            }
            return Ok(());
        }
        match task {
            // A poll is obsolete if an earlier one has replaced it.
            Task::Poll if process.next_poll > now => return Ok(()),
            Task::Poll => return self.poll_core(host),
            Task::Maintain => return self.run_maintenance(host),
            Task::Input(input) => self.deliver_input(host, input),
            // A node closes the connections of a key that has been replaced.
            Task::Receive { from, key, .. } if process.committee.get_key(from) != Some(&key) => {
                return Ok(());
            }
            Task::Receive { from, message, .. } => {
                if self.history.last_key_change().is_some() && self.has_old_keys(host) {
                    self.get_process(host).senders_under_old_keys.insert(from);
                }
                self.deliver_input(host, Input::Message { from, message })
            }
            Task::Commit { writes, then_send } => self.commit_writes(host, &writes, then_send)?,
            Task::Execute(block) => {
                process.unexecuted_blocks.push_back(block);
                self.execute_blocks(host)?;
            }
            Task::Durable(then_send) => self.finish_commit(host, then_send)?,
            Task::Charged(block) => self.schedule_execution(host, block),
            Task::VerifyBatch(batch) => self.verify_batch(host, batch),
            Task::ServeProcessor => {
                self.serve_processor(host);
                return Ok(());
            }
            Task::Session(connection, event) => self.handle_session_event(host, connection, event),
            Task::Verified(submission) => self.submit_verified(host, *submission),
            Task::DirectRead { request } => self.admit_direct_read(host, request),
        }
        self.schedule_poll(host, now + self.config.poll_delay);
        Ok(())
    }

    pub(super) fn deliver_input(&mut self, host: usize, input: Input) {
        let now = self.hosts[host].read_clocks(self.now);
        if let Input::Message { from, message } = &input
            && !self.hosts[from.index()].is_faulty
            && let Host {
                unnoticed_loss: Some(loss),
                process: Some(process),
                ..
            } = &mut self.hosts[host]
        {
            loss.observe_message(message, &process.committee);
        }
        self.get_process(host).core.handle_input(input, now);
    }

    fn poll_core(&mut self, host: usize) -> CheckResult {
        let now = self.hosts[host].read_clocks(self.now);
        for _ in 0..MAX_EFFECT_COUNT {
            let Some(process) = &mut self.hosts[host].process else {
                return Ok(());
            };
            let Some(effect) = process.core.poll_effect(now) else {
                process.next_poll = Duration::MAX;
                process.senders_under_old_keys.clear();
                let (started_at, core_deadline) = (process.started_at, process.core.get_deadline());
                let deadline =
                    started_at.saturating_add(self.poll_service(host).min(core_deadline));
                self.schedule_poll(host, deadline.max(self.now + MIN_POLL_INTERVAL));
                return Ok(());
            };
            self.apply_effect(host, effect)?;
        }
        Err((
            Property::Progress,
            format!("the core of node {} never stops", self.hosts[host].node),
        ))
    }

    fn apply_effect(&mut self, host: usize, effect: Effect) -> CheckResult {
        let (node, is_correct) = (self.hosts[host].node, !self.hosts[host].is_faulty);
        if let Some(input) = ServiceInput::from_core_effect(&effect) {
            self.notify_service(host, input);
        }
        if let Effect::Event(
            Event::RoleChanged(_) | Event::QuorumChanged { .. } | Event::ViewEntered { .. },
        ) = effect
        {
            self.get_process(host).status_deadline = Duration::ZERO;
        }
        match effect {
            Effect::Send(envelope) => self.send_envelope(host, envelope)?,
            Effect::Persist { writes, then_send } => {
                for block in writes.blocks.iter().filter(|_| is_correct) {
                    self.check_stored_block(host, block)?;
                }
                let latency = self.config.disk_latency;
                let byte_count: usize = writes.batches.iter().map(|it| it.payload_bytes()).sum();
                let transfer_time = self.config.disk_time_per_byte * byte_count as u32;
                let delay = latency / 2 + self.random.draw_up_to(latency) + transfer_time;
                let time = self.now + delay + self.hosts[host].conditions.disk_delay;
                self.schedule_task(
                    host,
                    time,
                    Task::Commit {
                        writes: Box::new(writes),
                        then_send,
                    },
                );
            }
            Effect::VerifyBatch(batch) => {
                let cost = self.config.costs.signature * batch.requests().len() as u32;
                self.charge_task(
                    host,
                    Worker::Lane(batch.lane()),
                    cost,
                    Task::VerifyBatch(batch),
                );
            }
            Effect::Execute(block) => {
                let costs = self.config.costs;
                let cost = costs.request * block.requests().count() as u32
                    + costs.transfer * block.transfer_count() as u32;
                self.charge_task(host, Worker::Executor, cost, Task::Charged(block));
            }
            Effect::Certified(certificate) => {
                if is_correct && !self.hosts[host].has_forged_block {
                    self.history.check_header(node, &certificate.header)?;
                }
                self.send_direct_read_receipts(host, &certificate);
            }
            Effect::ServeBlocks { peer, fetch } => self.serve_blocks(host, peer, &fetch)?,
            // The simulator repairs a segment from the disk of a peer directly.
            Effect::SegmentItems { .. } | Effect::Lanes(_) => {}
            Effect::CompareBlock(tip) => self.compare_block(host, tip)?,
            Effect::Event(event) if is_correct => self.record_event(node, event)?,
            Effect::Event(_) => {}
            Effect::Halt(reason) => {
                let is_expected = !is_correct
                    || self.hosts[host].has_forged_block
                    || self.get_process(host).trusts_stolen_key;
                require!(NoHalt, is_expected, "node {node} halted: {reason}");
                self.record.halts.push((node, reason));
                self.crash_and_restart(host);
            }
        }
        Ok(())
    }

    /// A node that has missed a revocation may store and execute what f+1 keys certify. It is still
    /// checked for signing only what agreement has committed.
    fn check_stored_block(&mut self, host: usize, block: &Arc<Block>) -> CheckResult {
        if self.get_process(host).trusts_stolen_key
            && block.height() <= self.history.height()
            && !self.history.is_committed(&block.proposal)
        {
            self.hosts[host].has_forged_block = true;
            self.record.forged_block_count += 1;
            return Ok(());
        }
        let (latest_clock, true_time) = (self.get_latest_clock(), self.wall_time());
        self.history.check_block(block, latest_clock, true_time)
    }

    fn compare_block(&mut self, host: usize, tip: ProposalTip) -> CheckResult {
        match self.get_process(host).reader.read_block(tip.block_height()) {
            Ok(Some(block)) if block.proposal.tip() != tip => {
                let input = Input::BlockMismatch(tip.block_height());
                self.schedule_task(host, self.now, Task::Input(input));
            }
            Ok(_) => {}
            Err(error) => return self.handle_storage_error(host, &error),
        }
        Ok(())
    }

    fn draw_finish_time(&mut self, host: usize) -> Duration {
        let latency = self.random.draw_up_to(self.config.processing_latency);
        self.now + latency + self.hosts[host].conditions.cpu_delay
    }

    fn schedule_execution(&mut self, host: usize, block: Arc<Block>) {
        let finish_time = self.draw_finish_time(host);
        let cost = self.config.execution_time_per_transfer * block.transfer_count() as u32;
        let process = self.get_process(host);
        process.executor_busy_until = process.executor_busy_until.max(finish_time) + cost;
        let time = process.executor_busy_until;
        self.schedule_task(host, time, Task::Execute(block));
    }

    fn verify_batch(&mut self, host: usize, batch: Arc<SignedBatch>) {
        let is_valid = batch
            .requests()
            .iter()
            .all(|request| self.history.verify_signature(request));
        let time = self.draw_finish_time(host);
        self.schedule_task(
            host,
            time,
            Task::Input(Input::BatchVerified { batch, is_valid }),
        );
    }

    fn commit_writes(
        &mut self,
        host: usize,
        writes: &GroupCommit,
        then_send: Vec<Envelope>,
    ) -> CheckResult {
        let old_sync_count = self.hosts[host].disk.get_sync_count();
        if let Err(error) = self.get_process(host).writer.commit(writes) {
            return self.handle_storage_error(host, &error);
        }
        if let Some(block) = writes.blocks.last() {
            self.hosts[host].durable_height = block.height();
        }
        let sync_count = self.hosts[host].disk.get_sync_count() - old_sync_count;
        let sync_count = sync_count.min(1) + sync_count.saturating_sub(CONCURRENT_SYNC_COUNT);
        let sync_time = self.config.costs.sync + self.hosts[host].conditions.sync_delay;
        if sync_time.is_zero() {
            return self.finish_commit(host, then_send);
        }
        self.schedule_task(
            host,
            self.now + sync_time * sync_count as u32,
            Task::Durable(then_send),
        );
        Ok(())
    }

    fn finish_commit(&mut self, host: usize, then_send: Vec<Envelope>) -> CheckResult {
        for envelope in then_send {
            self.send_envelope(host, envelope)?;
        }
        self.deliver_input(
            host,
            Input::Durable {
                input_delay: Duration::ZERO,
            },
        );
        Ok(())
    }

    pub(super) fn execute_blocks(&mut self, host: usize) -> CheckResult {
        while let Some(process) = &mut self.hosts[host].process
            && let Some(block) = process.unexecuted_blocks.front().cloned()
        {
            match process.executor.execute_log(block.height() - 1) {
                Ok(true) => drop(process.unexecuted_blocks.pop_front()),
                Ok(false) => break,
                Err(error) => return self.handle_storage_error(host, &error),
            }
            self.execute_block(host, block)?;
        }
        Ok(())
    }

    fn execute_block(&mut self, host: usize, block: Arc<Block>) -> CheckResult {
        let process = self.get_process(host);
        let executed = match process.executor.execute(&block) {
            Ok(executed) => executed,

            // The block has met a damaged index, whose rebuild needs an earlier block.
            Err(StorageError::AwaitingRepair(_)) => {
                process.unexecuted_blocks.push_front(block);
                return Ok(());
            }
            Err(error) => return self.handle_storage_error(host, &error),
        };
        let header = executed.header;
        let outcomes = executed.outcomes.iter().enumerate();
        let direct_reads =
            outcomes.filter(|(_, it)| process.waiting_direct_reads.contains(&it.request_digest));
        let proofs: Vec<_> = direct_reads
            .filter_map(|(index, _)| executed.build_proof(index))
            .collect();
        if !proofs.is_empty() {
            process.direct_read_proofs.insert(header.height, proofs);
        }
        let directory = process.executor.ledger().directory().clone();
        if !Arc::ptr_eq(&directory, &process.directory) {
            process.directory = directory.clone();
            self.notify_service(host, ServiceInput::Directory(directory));
        }
        self.notify_service(host, ServiceInput::Executed(executed));
        if !self.hosts[host].is_faulty && !self.hosts[host].has_forged_block {
            self.history.check_header(self.hosts[host].node, &header)?;
        }
        if self.refresh_keys(host) {
            self.report_barred_nodes(host);
            self.deliver_input(host, Input::Executed(header));
        }
        Ok(())
    }
}
