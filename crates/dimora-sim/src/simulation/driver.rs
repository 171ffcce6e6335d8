//! Does for a simulated process what `dimora-node` does for a real one: passes inputs to the core
//! and carries out its effects.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Core, Effect, Envelope, Input, Recipient, build_block_messages};
use dimora_storage::StorageError;
use dimora_types::{
    BatchFilter, Block, FetchId, GroupCommit, Height, NodeId, PeerMessage, SignedBatch, Tip,
};

use super::host::{Host, Process, Task};
use super::real_banks::ServiceTask;
use super::{Simulation, Step};
use crate::violation::{CheckResult, Property, require};

/// The messages that the sockets of a paused process hold.
const MAX_DEFERRED_TASK_COUNT: usize = 4096;
/// A core that emits more effects than this without any input is in an endless loop.
const MAX_EFFECT_COUNT: usize = 100_000;
const MAX_SERVED_BLOCK_COUNT: u16 = 256;
/// The resolution of a timer.
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(250);

/// The core forms no certificate for an older block.
const MAX_UNCERTIFIED_BLOCK_COUNT: usize = 1025;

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
            let is_message = matches!(task, Task::Receive { .. } | Task::Submit { .. });
            if !is_message || process.deferred_tasks.len() < MAX_DEFERRED_TASK_COUNT {
                process.deferred_tasks.push(task);
            }
            return Ok(());
        }
        match task {
            // A poll is obsolete if an earlier one has replaced it.
            Task::Poll if process.next_poll > now => return Ok(()),
            Task::Poll => return self.poll_core(host),
            Task::Maintain => {
                let status = self.get_status(self.hosts[host].node);
                self.record.fingerprint.add_debug_text(&status);
                return self.run_maintenance(host);
            }
            Task::Input(input) => self.deliver_input(host, input),
            // A node closes the connections of a key that has been replaced.
            Task::Receive { from, key, .. } if process.committee.get_key(from) != Some(&key) => {
                return Ok(());
            }
            Task::Receive {
                from,
                message: PeerMessage::StateRequest(request),
                ..
            } => return self.serve_state(host, from, request),
            Task::Receive {
                from,
                message: PeerMessage::StateResponse(response),
                ..
            } => return self.advance_fetcher(host, Some((from, &response))),
            Task::PollFetcher => return self.advance_fetcher(host, None),
            Task::Receive { from, message, .. } => {
                if self.history.last_key_change().is_some() && self.lacks_new_key(host) {
                    self.get_process(host).senders_under_old_keys.insert(from);
                }
                self.deliver_input(host, Input::Message { from, message })
            }
            Task::Commit { writes, then_send } => self.commit_writes(host, &writes, then_send)?,
            Task::Execute(block) => {
                process.unexecuted_blocks.push_back(block);
                self.execute_blocks(host)?;
            }
            Task::Submit { request, is_resend } => self.admit_request(host, request, is_resend),
            Task::Service(task) => self.run_service_task(host, task),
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
                let deadline = process
                    .started_at
                    .saturating_add(process.core.get_deadline());
                self.schedule_poll(host, deadline.max(self.now + MIN_POLL_INTERVAL));
                self.report_window(host);
                return Ok(());
            };
            self.record.fingerprint.add_effect(&effect);
            self.apply_effect(host, effect)?;
        }
        Err((
            Property::Progress,
            format!("the core of node {} never stops", self.hosts[host].node),
        ))
    }

    fn apply_effect(&mut self, host: usize, effect: Effect) -> CheckResult {
        let (node, is_correct) = (self.hosts[host].node, !self.hosts[host].is_faulty);
        match effect {
            Effect::Send(envelope) => self.send_envelope(host, envelope)?,
            Effect::Persist { writes, then_send } => {
                for block in writes.blocks.iter().filter(|_| is_correct) {
                    self.check_stored_block(block)?;
                }
                (self.get_process(host).unsynced_votes).start_commit(&writes.journal_records);
                let latency = self.config.disk_latency;
                let byte_count: usize = writes.batches.iter().map(|it| it.payload_bytes()).sum();
                let transfer_time = self.config.disk_time_per_byte * byte_count as u32;
                let delay = latency / 2 + self.random.draw_up_to(latency) + transfer_time;
                let sync_count = match writes.replaces_journal {
                    true => self.config.checkpoint_sync_count,
                    false => 1,
                };
                let time = self.now + delay + self.hosts[host].conditions.disk_delay * sync_count;
                self.schedule_task(
                    host,
                    time,
                    Task::Commit {
                        writes: Box::new(writes),
                        then_send,
                    },
                );
            }
            Effect::VerifyBatch(batch) if self.config.real_banks.is_some() => {
                self.queue_batch(host, batch);
            }
            Effect::VerifyBatch(batch) => self.verify_batch(host, batch),
            Effect::Execute(block) => {
                let finish_time = self.draw_finish_time(host);
                let item_count: usize = block.requests().map(|it| it.item_count()).sum();
                let cost = self.config.execution_time_per_transfer * item_count as u32;
                let process = self.get_process(host);
                process.executor_busy_until = process.executor_busy_until.max(finish_time) + cost;
                let time = process.executor_busy_until;
                if process.service.is_some() {
                    let start = time - cost;
                    let task = ServiceTask::StartExecution(start - finish_time);
                    self.schedule_task(host, start, Task::Service(task));
                }
                self.schedule_task(host, time, Task::Execute(block));
            }
            Effect::Certified(certificate) => {
                if is_correct {
                    self.history.check_header(node, &certificate.header)?;
                }
                self.send_receipts(host, &certificate);
                self.report_certificate(host, &certificate);
            }
            Effect::ServeBlocks {
                peer,
                id,
                first_height,
                count,
                filter,
            } => {
                self.serve_blocks(host, peer, id, first_height, count, &filter)?;
            }
            Effect::CompareBlock(tip) => self.compare_block(host, tip)?,
            Effect::ReportLag(report) => {
                let uptime = self.hosts[host].read_clocks(self.now).uptime;
                if let Some(fetcher) = &mut self.get_process(host).fetcher {
                    fetcher.record_lag(report, uptime);
                }
            }
            Effect::Event(event) if is_correct => self.record_event(node, event)?,
            Effect::Event(_) => {}
            Effect::Halt(reason) => {
                require!(NoHalt, !is_correct, "node {node} halted: {reason}");
                self.print_trace(format_args!("node {node} halts: {reason}"));
                self.record.halts.push((node, reason));
                self.crash_and_restart(host);
            }
        }
        Ok(())
    }

    fn check_stored_block(&mut self, block: &Arc<Block>) -> CheckResult {
        let (latest_clock, true_time) = (self.get_latest_clock(), self.wall_time());
        self.history.check_block(block, latest_clock, true_time)
    }

    fn compare_block(&mut self, host: usize, tip: Tip) -> CheckResult {
        match self.get_process(host).reader.read_block(tip.height) {
            Ok(Some(block)) if block.proposal.tip() != tip => {
                let input = Input::BlockMismatch(tip.height);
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

    pub(super) fn verify_batch(&mut self, host: usize, batch: Arc<SignedBatch>) {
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
        if let Err(error) = self.get_process(host).writer.commit(writes) {
            return self.handle_storage_error(host, &error);
        }
        self.get_process(host).unsynced_votes.finish_commit();
        if let Some(block) = writes.blocks.last() {
            self.hosts[host].durable_height = block.height();
        }
        for envelope in then_send {
            self.send_envelope(host, envelope)?;
        }
        self.deliver_input(host, Input::Durable);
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
        self.report_execution(host, &executed);
        let process = self.get_process(host);
        // As in the service, a resend that arrives before the certificate is answered from this block.
        let blocks = &mut process.uncertified_blocks;
        blocks.insert(header.height, (block, executed));
        if blocks.len() > MAX_UNCERTIFIED_BLOCK_COUNT {
            blocks.pop_first();
        }
        if !self.hosts[host].is_faulty {
            self.history.check_header(self.hosts[host].node, &header)?;
        }
        self.report_barred_nodes(host);
        if self.refresh_keys(host) {
            self.deliver_input(host, Input::Executed(header));
        }
        Ok(())
    }

    fn serve_blocks(
        &mut self,
        host: usize,
        peer: NodeId,
        id: FetchId,
        first: Height,
        count: u16,
        filter: &BatchFilter,
    ) -> CheckResult {
        let recipient = Recipient::Node(peer);
        let end = first.saturating_add(count.min(MAX_SERVED_BLOCK_COUNT).into());
        for height in (first..end.min(self.hosts[host].durable_height + 1)).rev() {
            let reader = &self.get_process(host).reader;
            let (block, certificate) =
                match (reader.read_block(height), reader.read_certificate(height)) {
                    (Ok(Some(block)), Ok(certificate)) => (block, certificate),
                    (Ok(None), _) => continue,
                    (Err(error), _) | (_, Err(error)) => {
                        return self.handle_storage_error(host, &error);
                    }
                };
            if !self.hosts[host].is_faulty {
                self.history.check_served_block(
                    self.hosts[host].node,
                    &block,
                    certificate.as_deref(),
                )?;
            }
            for message in build_block_messages(&block, certificate, filter) {
                self.send_envelope(host, Envelope { recipient, message })?;
            }
        }
        let message = PeerMessage::EndOfAnswer(id);
        self.send_envelope(host, Envelope { recipient, message })
    }
}
