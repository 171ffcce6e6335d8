//! Carries messages between processes, and tells them which connections are open.
//!
//! Messages travel as shared pointers, so a signature is verified once, not once per receiver.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Envelope, Input, Recipient};
use dimora_types::{MAX_PEER_MESSAGE_BYTES, NodeId, PeerMessage, decode, encode};

use super::host::Task;
use super::{Simulation, Step};
use crate::violation::{CheckResult, require};

/// How long a silent connection stays open.
pub(super) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a paused process, whose host still acknowledges packets. It equals a real node's timeout.
pub(super) const PAUSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The share of the messages of correct nodes that are encoded and decoded on the way.
const ENCODING_PROBABILITY: f64 = 0.02;

fn is_transmittable(message: &PeerMessage) -> bool {
    let bytes = encode(message);
    bytes.len() <= MAX_PEER_MESSAGE_BYTES && decode::<PeerMessage>(&bytes).is_ok()
}

impl Simulation {
    pub(super) fn send_envelope(&mut self, host: usize, envelope: Envelope) -> CheckResult {
        let (node, Envelope { recipient, message }) = (self.hosts[host].node, envelope);
        if !self.hosts[host].is_faulty {
            if let Some(process) = &self.hosts[host].process {
                process.unsynced_votes.check_message(&message)?;
            }
            self.hosts[host]
                .signed_messages
                .check_message(node, &message)?;
            match &message {
                PeerMessage::Reply(reply) => self.history.check_header(node, reply)?,
                PeerMessage::Evidence(evidence) => self.view_endings.record_relayed_proof(evidence),
                _ => {}
            }
            let is_valid =
                !self.random.draw_bool(ENCODING_PROBABILITY) || is_transmittable(&message);
            require!(
                CorrectMessages,
                is_valid,
                "node {node} sent the undecodable {message:?}"
            );
        }
        if let PeerMessage::Complaint { complaint, .. } = &message {
            self.hosts[host].last_complaint = Some((complaint.view, self.now));
        }
        for target in 0..self.hosts.len() {
            let peer = self.hosts[target].node;
            let is_addressed = recipient == Recipient::All || recipient == Recipient::Node(peer);
            if is_addressed && peer != node {
                self.transmit_message(host, target, &message);
            }
        }
        Ok(())
    }

    fn transmit_message(&mut self, source: usize, target: usize, message: &PeerMessage) {
        let (from, to) = (self.hosts[source].node, self.hosts[target].node);
        let sender = self.hosts[source].process.as_ref();
        let key = sender.and_then(|process| process.committee.get_key(from).copied());
        let Some(key) = key.filter(|_| self.are_keys_accepted(source, target)) else {
            return;
        };
        let is_hidden = |host: usize, peer: NodeId| {
            self.hosts[host]
                .conditions
                .twin_side
                .as_ref()
                .is_some_and(|side| !side.contains(&peer))
        };
        let message = match message {
            // A twin must not learn that its key is in use elsewhere, or it would stop voting.
            PeerMessage::ProbeResponse(response)
                if self.hosts[target].conditions.twin_side.is_some() =>
            {
                let mut response = response.clone();
                Arc::make_mut(&mut response).newest_vote_vector = None;
                &PeerMessage::ProbeResponse(response)
            }
            PeerMessage::Probe { .. }
            | PeerMessage::ProbeResponse(_)
            | PeerMessage::Progress(_) => message,
            _ if is_hidden(source, to) || is_hidden(target, from) => return,
            _ => message,
        };
        let arrivals = self.network.draw_arrivals((from, to), message, self.now);
        for arrival in arrivals.into_iter().flatten() {
            let task = Task::Receive {
                from,
                key,
                message: message.clone(),
            };
            let time = arrival + self.hosts[target].conditions.cpu_delay;
            self.queue.push(
                time,
                Step::Task {
                    host: target,
                    incarnation: None,
                    task,
                },
            );
        }
    }

    /// Schedules the two moments at which a change can show: after a handshake or a reset, and
    /// after a timeout.
    pub(super) fn schedule_connection_update(&mut self) {
        let handshake_time = self.random.draw_duration(1..=100);
        self.queue
            .push(self.now + handshake_time, Step::UpdateConnections);
        self.queue
            .push(self.now + CONNECTION_TIMEOUT, Step::UpdateConnections);
    }

    pub(super) fn update_connections(&mut self) {
        for host in 0..self.hosts.len() {
            let node = self.hosts[host].node;
            for peer in self.committee.nodes().filter(|peer| *peer != node) {
                let Some(process) = &self.hosts[host].process else {
                    break;
                };
                let was_connected = process.connected_peers[peer.index()];
                let peer_host = &self.hosts[peer.index()];
                let is_reachable = peer_host.process.is_some()
                    && self.are_keys_accepted(host, peer.index())
                    && !peer_host.conditions.is_paused
                    && !self.network.is_cut(node, peer)
                    && !self.network.is_cut(peer, node);
                let has_timed_out = self.now >= peer_host.appears_alive_until;
                let is_connected = is_reachable || (was_connected && !has_timed_out);
                if is_connected != was_connected {
                    self.get_process(host).connected_peers[peer.index()] = is_connected;
                    self.schedule_task(
                        host,
                        self.now,
                        Task::Input(Input::Link { peer, is_connected }),
                    );
                }
            }
        }
    }
}
