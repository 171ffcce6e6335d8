//! Feeds the core its inputs and routes its effects. Nothing here blocks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::{Core, Effect, Event, Input, Now};
use dimora_service::ServiceInput;
use dimora_types::PeerMessage;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use super::committer::Committer;
use super::executor::BlockQueue;
use super::{Clock, Verifier};
use crate::core_inbox::CoreEvent;
use crate::core_priority::{CorePriority, StarvationMeter};
use crate::core_status::CoreStatus;
use crate::cpu_time::read_cpu_clock;
use crate::error::NodeError;
use crate::maintenance::SegmentItemSender;
use crate::monitor::events::record_event;
use crate::monitor::metrics::Metrics;
use crate::peers::{BlockServer, InboundLinks, OutboundLinks};

/// The events that are handled before the core's effects are collected.
const MAX_ROUND_EVENT_COUNT: usize = 128;

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub struct Driver {
    pub status: Arc<CoreStatus>,
    pub metrics: Arc<Metrics>,
    pub core: Box<dyn Core>,
    pub priority: Arc<CorePriority>,
    pub clock: Clock,
    pub inbound: InboundLinks,
    pub outbound: Arc<OutboundLinks>,
    pub verifier: Verifier,
    pub committer: Committer,
    pub executor: BlockQueue,
    pub block_server: BlockServer,
    pub segment_items: SegmentItemSender,
    pub service: UnboundedSender<ServiceInput>,
}

impl Driver {
    /// Runs until the core halts.
    pub async fn run(mut self, mut inbox: UnboundedReceiver<CoreEvent>) -> Result<(), NodeError> {
        let mut events = Vec::with_capacity(MAX_ROUND_EVENT_COUNT);
        let mut status_deadline = Duration::ZERO;
        let mut starvation = StarvationMeter::default();
        let timer = tokio::time::sleep(Duration::ZERO);
        tokio::pin!(timer);
        loop {
            tokio::select! {
                biased;
                _ = inbox.recv_many(&mut events, MAX_ROUND_EVENT_COUNT) => {}
                () = &mut timer => {}
            }
            let round_start = Instant::now();
            for event in events.drain(..) {
                self.handle_event(event);
            }
            if let Some(input) = self.committer.poll_completion() {
                self.handle_event(CoreEvent::Input(input));
            }
            let now = self.clock.read();
            let has_status_changed = self.route_effects(now)?;
            if has_status_changed || now.uptime >= status_deadline {
                let status = Arc::new(self.core.get_status(now));
                self.notify_service(ServiceInput::Status(status.clone()));
                self.status.publish(status);
                status_deadline = now.uptime + STATUS_INTERVAL;
            }
            let deadline = self.core.get_deadline().min(status_deadline);
            timer
                .as_mut()
                .reset((self.clock.started_at + deadline).into());
            let metrics = &self.metrics;
            metrics
                .core_round_seconds
                .observe(round_start.elapsed().as_secs_f64());
            let is_starved = starvation.record_round(inbox.len(), now.uptime, read_cpu_clock);
            self.priority.set_starved(is_starved);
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
            CoreEvent::CommitCompleted => {}
            CoreEvent::Message(delivery) => {
                delivery.consume(|input| self.core.handle_input(input, now));
            }
            CoreEvent::Submissions(submissions) => {
                for (submission, is_valid) in submissions {
                    if let Some(input) = submission.submit_to_core(&mut *self.core, is_valid, now) {
                        self.notify_service(input);
                    }
                }
            }
            CoreEvent::Directory(directory) => {
                self.notify_service(ServiceInput::Directory(directory))
            }
            CoreEvent::Executed(block) => {
                self.core.handle_input(Input::Executed(block.header), now);
                self.notify_service(ServiceInput::Executed(block));
            }
        }
    }

    fn notify_service(&self, input: ServiceInput) {
        // The channel is closed only while the node stops.
        let _ = self.service.send(input);
    }

    /// Returns true if the role, the quorum or a view has changed.
    fn route_effects(&mut self, now: Now) -> Result<bool, NodeError> {
        let mut has_status_changed = false;
        while let Some(effect) = self.core.poll_effect(now) {
            if let Some(input) = ServiceInput::from_core_effect(&effect) {
                self.notify_service(input);
            }
            match effect {
                Effect::Send(envelope) => {
                    if let PeerMessage::Reply(reply) = &envelope.message {
                        self.status.record_reply(reply.height);
                    }
                    self.outbound.send(&envelope);
                }
                Effect::Persist { writes, then_send } => self.committer.persist(writes, then_send),
                Effect::VerifyBatch(batch) => self.verifier.queue().push_batch(batch),
                Effect::Execute(block) => self.executor.push(block),
                Effect::Certified(_) | Effect::Lanes(_) => {}
                Effect::ServeBlocks { peer, fetch } => self.block_server.queue_fetch(peer, fetch),
                Effect::SegmentItems { request, response } => {
                    self.segment_items.send_response(request, response)
                }
                Effect::CompareBlock(tip) => self.block_server.compare_block(tip),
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
                    record_event(&self.metrics, &event);
                }
                Effect::Halt(reason) => return Err(NodeError::Halted(reason)),
            }
        }
        Ok(has_status_changed)
    }
}
