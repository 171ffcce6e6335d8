//! Feeds the core its inputs and routes its effects. Nothing here blocks.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use dimora_consensus::{Core, Effect, Event, Input, Now};
use dimora_types::PeerMessage;
use tokio::sync::mpsc::UnboundedReceiver;

use super::committer::Committer;
use super::preparation::BlockQueue;
use super::{Clock, CoreEvent, PollInterval, Verifier};
use crate::banks::{ReceiptDispatcher, Shards};
use crate::context::Context;
use crate::error::NodeError;
use crate::monitor::events::record_event;
use crate::peers::{BlockServer, InboundLinks, OutboundLinks};

/// The events that are handled before the core's effects are collected.
const MAX_ROUND_EVENT_COUNT: usize = 128;

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub struct Driver {
    pub context: Arc<Context>,
    pub core: Box<dyn Core>,
    pub clock: Clock,
    pub poll_interval: Arc<PollInterval>,
    pub inbound: InboundLinks,
    pub outbound: Arc<OutboundLinks>,
    pub verifier: Verifier,
    pub committer: Committer,
    pub executor: BlockQueue,
    pub block_server: BlockServer,
    pub shards: Arc<Shards>,
    pub receipts: ReceiptDispatcher,
}

impl Driver {
    /// Runs until the core halts.
    pub async fn run(mut self, mut inbox: UnboundedReceiver<CoreEvent>) -> Result<(), NodeError> {
        self.context.core_thread.get_or_init(std::thread::current);
        let mut events = Vec::with_capacity(MAX_ROUND_EVENT_COUNT);
        let mut status_deadline = Duration::ZERO;
        let timer = tokio::time::sleep(Duration::ZERO);
        tokio::pin!(timer);
        loop {
            tokio::select! {
                biased;
                _ = inbox.recv_many(&mut events, MAX_ROUND_EVENT_COUNT) => {}
                () = &mut timer => {}
            }
            let round_start = Instant::now();
            let mut submitted_bytes = 0;
            for event in events.drain(..) {
                if let CoreEvent::Submissions(submissions) = &event {
                    let sizes = submissions.iter().map(|it| it.get_window_bytes());
                    submitted_bytes += sizes.sum::<usize>();
                }
                self.handle_event(event);
            }
            let now = self.clock.read();
            let has_status_changed = self.route_effects(now)?;
            (self.shards).update_window(self.core.get_window_usage(), submitted_bytes);
            if has_status_changed || now.uptime >= status_deadline {
                (self.context.founding).set_waiting(self.core.is_awaiting_founding());
                self.context
                    .status
                    .send_replace(Arc::new(self.core.get_status(now)));
                status_deadline = now.uptime + STATUS_INTERVAL;
            }
            let deadline = self.core.get_deadline().min(status_deadline);
            timer
                .as_mut()
                .reset((self.clock.started_at + deadline).into());
            let metrics = &self.context.metrics;
            metrics
                .core_round_seconds
                .observe(round_start.elapsed().as_secs_f64());
            if !inbox.is_empty() {
                // The tasks that write to the sockets share this thread.
                tokio::task::yield_now().await;
            }
        }
    }

    fn handle_event(&mut self, event: CoreEvent) {
        let now = self.clock.read();
        match event {
            CoreEvent::Input(input) => self.core.handle_input(input, now),
            CoreEvent::Message(delivery) => {
                delivery.consume(|input| self.core.handle_input(input, now));
            }
            CoreEvent::Submissions(submissions) => {
                let quorum = self.context.cluster.committee().quorum();
                for submission in submissions {
                    if submission.is_resend && !self.shards.is_pending(&submission.request) {
                        continue;
                    }
                    if let Err(refusal) = submission.submit_to_core(&mut *self.core, quorum, now) {
                        self.shards.refuse_request(&submission.request, &refusal);
                    }
                }
            }
            CoreEvent::Executed(block) => {
                self.core.handle_input(Input::Executed(block.header), now);
                self.receipts.record_execution(block);
            }
        }
    }

    /// Returns true if the role, the quorum or a view has changed.
    fn route_effects(&mut self, now: Now) -> Result<bool, NodeError> {
        let mut has_status_changed = false;
        while let Some(effect) = self.core.poll_effect(now) {
            match effect {
                Effect::Send(envelope) => {
                    if let PeerMessage::Reply(reply) = &envelope.message {
                        self.context
                            .replied_height
                            .fetch_max(reply.height, Ordering::Relaxed);
                    }
                    self.outbound.send(&envelope);
                }
                Effect::Persist { writes, then_send } => {
                    if let Some(block) = writes.blocks.first() {
                        self.executor.prepare_early(block);
                    }
                    self.committer.persist(writes, then_send);
                }
                Effect::VerifyBatch(batch) => self.verifier.queue().push_batch(batch),
                Effect::Execute(block) => {
                    self.poll_interval.record_block(block.transfer_count());
                    self.executor.push(block);
                }
                Effect::Certified(certificate) => self.receipts.record_certificate(certificate),
                Effect::ServeBlocks {
                    peer,
                    id,
                    first_height,
                    count,
                    filter,
                } => {
                    self.block_server
                        .request_blocks(peer, id, first_height, count, filter);
                }
                Effect::CompareBlock(tip) => self.block_server.compare_block(tip),
                Effect::ReportLag(report) => self.context.repair_inbox.state.report_lag(report),
                Effect::Event(event) => {
                    has_status_changed |= matches!(
                        event,
                        Event::RoleChanged(_)
                            | Event::QuorumChanged { .. }
                            | Event::ViewEntered { .. }
                    );
                    if let Event::InvalidMessage { peer, .. } = event {
                        self.inbound.penalize_peer(peer);
                    }
                    record_event(&self.context.metrics, &event);
                }
                Effect::Halt(reason) => return Err(NodeError::Halted(reason)),
            }
        }
        Ok(has_status_changed)
    }
}
