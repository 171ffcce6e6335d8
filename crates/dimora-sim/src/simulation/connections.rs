//! The TCP connections between banks and nodes. Each delivers its messages in order.

use std::time::Duration;

use dimora_dispatch::Link;
use dimora_service::ConnectionId;
use dimora_types::{ClientMessage, NodeMessage, PublicKey, measure_encoded_len};

use super::Simulation;
use super::clients::Clients;
use super::host::Task;
use super::links::{Flow, Packet, Payload, Priority};
use super::processor::Worker;

/// The headers of the frame, TLS, TCP and IP.
const MESSAGE_OVERHEAD_BYTES: usize = 78;
/// In each direction.
const HANDSHAKE_BYTES: usize = 1500;
/// The round trips of a handshake, before the one that the simulation transmits.
const EARLY_HANDSHAKE_ROUND_TRIP_COUNT: u32 = 2;

#[derive(Clone)]
pub enum BankEvent<M> {
    Opened,
    Message(M),
    Closed,
}

/// It exists until the bank closes it or learns that the node has.
pub struct Connection {
    pub client: PublicKey,
    pub link: Link,
    host: usize,
    /// One way.
    pub delay: Duration,
    /// Of the process that has accepted the connection.
    incarnation: Option<u64>,
    /// The messages that wait for the handshake. `None` once it is complete.
    pub unsent_messages: Option<Vec<ClientMessage>>,
    /// At the node and at the bank.
    last_arrivals: [Duration; 2],
}

impl Clients {
    /// Returns the arrival time of a message that leaves at `sent_at`, or `None` after a close.
    pub(super) fn order_arrival(&mut self, flow: Flow, sent_at: Duration) -> Option<Duration> {
        let (id, index) = match flow {
            Flow::FromBank(_, id) => (id, 0),
            Flow::ToBank(_, id) => (id, 1),
            Flow::Peer { .. } => return None,
        };
        let connection = self.connections.get_mut(&id)?;
        let last_arrival = &mut connection.last_arrivals[index];
        *last_arrival = (sent_at + connection.delay).max(*last_arrival);
        Some(*last_arrival)
    }
}

impl Simulation {
    /// If the node has a twin, either process may get the connection.
    pub(super) fn open_connection(
        &mut self,
        client: PublicKey,
        link: Link,
        delay: Duration,
    ) -> ConnectionId {
        self.last_id += 1;
        let id = ConnectionId(self.last_id);
        let connection = Connection {
            client,
            link,
            host: self.choose_host(link.node),
            delay,
            incarnation: None,
            unsent_messages: Some(Vec::new()),
            last_arrivals: [
                self.now + delay * (2 * EARLY_HANDSHAKE_ROUND_TRIP_COUNT + 1),
                self.now,
            ],
        };
        self.clients.connections.insert(id, connection);
        self.send_to_node(id, BankEvent::Opened);
        id
    }

    pub(super) fn close_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.clients.connections.remove(&id) else {
            return;
        };
        let node = connection.link.node;
        self.links
            .remove_flows(|flow| [Flow::FromBank(node, id), Flow::ToBank(node, id)].contains(flow));
        if connection.incarnation == Some(self.hosts[connection.host].incarnation) {
            let task = Task::Session(id, BankEvent::Closed);
            self.schedule_task(connection.host, self.now + connection.delay, task);
        }
    }

    /// The kernel resets the connections of a process that has been killed.
    pub(super) fn reset_connections(&mut self, host: usize) {
        let connections = self.clients.connections.iter();
        let ids: Vec<_> = connections
            .filter(|(_, it)| it.host == host)
            .map(|(id, _)| *id)
            .collect();
        for id in ids {
            self.send_to_bank(id, BankEvent::Closed);
        }
    }

    pub(super) fn send_to_node(&mut self, id: ConnectionId, event: BankEvent<Box<ClientMessage>>) {
        let Some(connection) = self.clients.connections.get_mut(&id) else {
            return;
        };
        let byte_count = match (&event, &mut connection.unsent_messages) {
            (BankEvent::Message(message), Some(unsent)) => return unsent.push((**message).clone()),
            (BankEvent::Message(message), None) => measure_encoded_len(message),
            _ => HANDSHAKE_BYTES,
        };
        let flow = Flow::FromBank(connection.link.node, id);
        self.send_packet(build_packet(flow, byte_count, Payload::FromBank(id, event)));
    }

    pub(super) fn send_to_bank(&mut self, id: ConnectionId, event: BankEvent<Box<NodeMessage>>) {
        let Some(connection) = self.clients.connections.get(&id) else {
            return;
        };
        let byte_count = match &event {
            BankEvent::Opened => HANDSHAKE_BYTES,
            BankEvent::Message(message) => {
                measure_encoded_len(message) + self.count_omitted_path_bytes(message)
            }
            BankEvent::Closed => 0,
        };
        let flow = Flow::ToBank(connection.link.node, id);
        self.send_packet(build_packet(flow, byte_count, Payload::ToBank(id, event)));
    }

    /// A real block holds `scale` times as many outcomes, so its Merkle paths are longer.
    fn count_omitted_path_bytes(&self, message: &NodeMessage) -> usize {
        match message {
            NodeMessage::Receipts { proofs, .. } => {
                proofs.len() * 32 * self.config.scale.ilog2() as usize
            }
            _ => 0,
        }
    }

    pub(super) fn deliver_to_node(
        &mut self,
        id: ConnectionId,
        event: BankEvent<Box<ClientMessage>>,
    ) {
        let Some(connection) = self.clients.connections.get_mut(&id) else {
            return;
        };
        let (index, host) = (connection.host, &self.hosts[connection.host]);
        if host.process.is_some()
            && *connection.incarnation.get_or_insert(host.incarnation) == host.incarnation
        {
            let task = Task::Session(id, event);
            self.charge_task(
                index,
                Worker::Sessions,
                self.config.costs.bank_message,
                task,
            );
        } else if !host.is_powered_off {
            self.send_to_bank(id, BankEvent::Closed);
        }
    }
}

fn build_packet(flow: Flow, byte_count: usize, payload: Payload) -> Packet {
    Packet {
        flow,
        priority: Priority::Control,
        byte_count: (byte_count + MESSAGE_OVERHEAD_BYTES) as u64,
        retransmission_delay: Duration::ZERO,
        payload,
    }
}
