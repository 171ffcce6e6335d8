//! Drives a node's production bank service, as `dimora-node` does.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Core;
use dimora_service::{ConnectionId, ServiceEffect, ServiceInput, Submission};
use dimora_types::{ClientMessage, NodeMessage};

use super::Simulation;
use super::connections::BankEvent;
use super::host::Task;
use super::processor::Worker;

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

impl Simulation {
    pub(super) fn notify_service(&mut self, host: usize, input: ServiceInput) {
        let uptime = self.hosts[host].read_clocks(self.now).uptime;
        self.get_process(host).service.handle_input(input, uptime);
        self.apply_service_effects(host);
    }

    /// Passes on the core's status if it is due, and returns the uptime of the next poll.
    pub(super) fn poll_service(&mut self, host: usize) -> Duration {
        let now = self.hosts[host].read_clocks(self.now);
        let process = self.get_process(host);
        if now.uptime >= process.status_deadline {
            process.status_deadline = now.uptime + STATUS_INTERVAL;
            let status = Arc::new(process.core.get_status(now));
            process
                .service
                .handle_input(ServiceInput::Status(status), now.uptime);
        }
        self.apply_service_effects(host);
        let process = self.get_process(host);
        process.service.get_deadline().min(process.status_deadline)
    }

    fn apply_service_effects(&mut self, host: usize) {
        let uptime = self.hosts[host].read_clocks(self.now).uptime;
        while let Some(effect) = self.get_process(host).service.poll_effect(uptime) {
            match effect {
                ServiceEffect::Send(connection, message) => {
                    self.record.refusal_count +=
                        u64::from(matches!(message, NodeMessage::Refusal { .. }));
                    self.send_to_bank(connection, BankEvent::Message(Box::new(message)));
                }
                ServiceEffect::Verify(submission) => {
                    let task = Task::Verified(Box::new(submission));
                    self.charge_task(host, Worker::Admissions, self.config.costs.signature, task);
                }
                ServiceEffect::Core(input) => {
                    self.schedule_task(host, self.now, Task::Input(input))
                }
                _ => {}
            }
        }
    }

    pub(super) fn submit_verified(&mut self, host: usize, submission: Submission) {
        let is_valid = self.history.verify_signature(&submission.request);
        let now = self.hosts[host].read_clocks(self.now);
        if let Some(input) =
            submission.submit_to_core(&mut self.get_process(host).core, is_valid, now)
        {
            self.notify_service(host, input);
        }
    }

    pub(super) fn handle_session_event(
        &mut self,
        host: usize,
        id: ConnectionId,
        event: BankEvent<Box<ClientMessage>>,
    ) {
        let input = match event {
            BankEvent::Opened => {
                let Some(key) = self.clients.connections.get(&id).map(|it| it.client) else {
                    return;
                };
                self.send_to_bank(id, BankEvent::Opened);
                ServiceInput::Connected(id, key)
            }
            BankEvent::Message(message) => ServiceInput::Message(id, *message),
            BankEvent::Closed => ServiceInput::Disconnected(id),
        };
        self.notify_service(host, input);
    }
}
