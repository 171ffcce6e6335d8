//! Carries messages between processes, and tells them which connections are open.
//!
//! Messages travel as shared pointers, so a signature is verified once, not once per receiver.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Envelope, Input, Recipient};
use dimora_types::{
    MAX_PEER_MESSAGE_BYTES, NodeId, PeerMessage, decode, encode, measure_encoded_len,
};

use super::host::Task;
use super::links::{Flow, Packet, Payload, Priority};
use super::{Simulation, Step};
use crate::config::Transport;
use crate::violation::{CheckResult, require};

/// How long a silent connection stays open.
pub(super) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The share of the messages of correct nodes that are encoded and decoded on the way.
const ENCODING_PROBABILITY: f64 = 0.02;
/// Over TCP, a new batch up to this size travels on the control connection.
const MAX_INLINE_BATCH_BYTES: u64 = 8 << 10;
/// A message's share of the headers of the frame, TLS, TCP and IP.
const MESSAGE_OVERHEAD_BYTES: usize = 40;

fn is_transmittable(message: &PeerMessage) -> bool {
    let bytes = encode(message);
    bytes.len() <= MAX_PEER_MESSAGE_BYTES && decode::<PeerMessage>(&bytes).is_ok()
}

impl Simulation {
    pub(super) fn send_envelope(&mut self, host: usize, envelope: Envelope) -> CheckResult {
        let (node, Envelope { recipient, message }) = (self.hosts[host].node, envelope);
        if !self.hosts[host].is_faulty {
            let items = match &message {
                PeerMessage::FetchResponse(response) => response.items.as_slice(),
                message => std::slice::from_ref(message),
            };
            for item in items {
                self.hosts[host].signed_messages.check_message(node, item)?;
            }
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
        let priority = match &message {
            PeerMessage::Batch(_) if !matches!(recipient, Recipient::Node(_)) => {
                Priority::LiveBatch
            }
            _ if message.is_bulk() => Priority::CatchUp,
            _ => Priority::Control,
        };
        let byte_count = self.measure_message(&message);
        for target in 0..self.hosts.len() {
            let peer = self.hosts[target].node;
            if recipient.includes(peer) && peer != node {
                self.transmit_message((host, target), &message, priority, byte_count);
            }
        }
        Ok(())
    }

    /// Returns the bytes that `message` stands for.
    fn measure_message(&self, message: &PeerMessage) -> u64 {
        let byte_count = (measure_encoded_len(message) + MESSAGE_OVERHEAD_BYTES) as u64;
        let metadata_scale = u64::from(self.config.metadata_scale);
        match message {
            PeerMessage::Batch(batch) => {
                let request_bytes: u64 = batch
                    .requests()
                    .iter()
                    .map(|it| it.encoded_len() as u64)
                    .sum();
                request_bytes * u64::from(self.config.scale)
                    + byte_count.saturating_sub(request_bytes) * metadata_scale
            }
            PeerMessage::FetchResponse(response) if response.is_bulk => {
                let item_bytes = response.items.iter().map(|it| self.measure_message(it));
                byte_count.max(item_bytes.sum())
            }
            PeerMessage::VoteVector(_)
            | PeerMessage::Proposal(_)
            | PeerMessage::Reply(_)
            | PeerMessage::Block { .. } => byte_count * metadata_scale,
            _ => byte_count,
        }
    }

    fn transmit_message(
        &mut self,
        (source, target): (usize, usize),
        message: &PeerMessage,
        priority: Priority,
        byte_count: u64,
    ) {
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
            PeerMessage::RecoveryResponse(response)
                if self.hosts[target].conditions.twin_side.is_some() =>
            {
                let mut response = response.clone();
                Arc::make_mut(&mut response).newest_vote_vector = None;
                &PeerMessage::RecoveryResponse(response)
            }
            PeerMessage::RecoveryRequest { .. }
            | PeerMessage::RecoveryResponse(_)
            | PeerMessage::Progress(_) => message,
            _ if is_hidden(source, to) || is_hidden(target, from) => return,
            _ => message,
        };
        let max_inline_bytes = MAX_INLINE_BATCH_BYTES * u64::from(self.config.metadata_scale);
        let (is_bulk, priority) = match (self.config.transport, priority) {
            (Transport::Quic, _) => (false, priority),
            (Transport::Tcp, Priority::Control) => (false, Priority::Control),
            (Transport::Tcp, Priority::LiveBatch) if byte_count <= max_inline_bytes => {
                (false, Priority::Control)
            }
            (Transport::Tcp, _) => (true, Priority::CatchUp),
        };
        self.send_packet(Packet {
            flow: Flow::Peer {
                source: from,
                target: to,
                is_bulk,
            },
            priority,
            byte_count,
            retransmission_delay: Duration::ZERO,
            payload: Payload::Peer {
                from,
                host: target,
                key,
                message: message.clone(),
            },
        });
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
