//! The connections between banks and nodes. Like TCP, each keeps order and loses nothing: while its
//! link is cut, the frames wait for a retransmission.
//!
//! A bank's links are cut whenever those of its home node are.

use std::time::Duration;

use dimora_service::ConnectionId;
use dimora_types::NodeId;

use super::bank_state::{BankStep, Connection};
use super::frames::{ClientFrame, Direction, HandshakeRound, NodeFrame};
use super::service_state::ServiceTask;
use crate::simulation::host::Task;
use crate::simulation::{Simulation, Step};

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);

impl Simulation {
    pub(super) fn open_connection(&mut self, client_index: usize, node: NodeId) -> ConnectionId {
        let host = self.choose_host(node);
        let client = &self.banks.clients[client_index];
        let connection = Connection {
            client_index,
            bank: client.bank,
            key: client.key,
            node,
            host,
            incarnation: self.hosts[host].incarnation,
            unsent_messages: Some(Vec::new()),
            frames_to_node: Vec::new(),
            frames_to_client: Vec::new(),
        };
        self.banks.connection_count += 1;
        let id = ConnectionId(self.banks.connection_count);
        self.banks.connections.insert(id, connection);
        self.send_to_node(id, ClientFrame::Handshake(HandshakeRound::Tcp));
        id
    }

    /// The frames that the node has not read yet are dropped.
    pub(super) fn close_connection(&mut self, id: ConnectionId) {
        if let Some(connection) = self.banks.connections.remove(&id) {
            let task = Task::Service(ServiceTask::Close(id));
            self.schedule_task(connection.host, self.now, task);
        }
    }

    /// The operating system of `host` closes the connections of its killed process.
    pub(in crate::simulation) fn reset_connections(&mut self, host: usize) {
        let connections = self.banks.connections.iter();
        let ids: Vec<_> = (connections.filter(|(_, it)| it.host == host))
            .map(|(id, _)| *id)
            .collect();
        for id in ids {
            self.send_to_client(id, NodeFrame::Reset);
        }
    }

    pub(super) fn send_to_node(&mut self, id: ConnectionId, frame: ClientFrame) {
        if let Some(connection) = self.banks.connections.get_mut(&id) {
            connection.frames_to_node.push(frame);
            // Earlier frames mean that a retransmission is scheduled.
            if connection.frames_to_node.len() == 1 {
                self.transmit_frames(id, Direction::ToNode);
            }
        }
    }

    pub(super) fn send_to_client(&mut self, id: ConnectionId, frame: NodeFrame) {
        if let Some(connection) = self.banks.connections.get_mut(&id) {
            connection.frames_to_client.push(frame);
            if connection.frames_to_client.len() == 1 {
                self.transmit_frames(id, Direction::ToClient);
            }
        }
    }

    pub(super) fn transmit_frames(&mut self, id: ConnectionId, direction: Direction) {
        let Some(connection) = self.banks.connections.get(&id) else {
            return;
        };
        if self.is_blocked(connection, direction) {
            let step = Step::Bank(BankStep::Retransmit(id, direction));
            return self.queue.push(self.now + RETRANSMISSION_INTERVAL, step);
        }
        let delay = self.get_bank_delay(Some(connection.bank), connection.node);
        let host = connection.host;
        let is_accepted = self.hosts[host].process.is_some()
            && self.hosts[host].incarnation == connection.incarnation;
        let Some(connection) = self.banks.connections.get_mut(&id) else {
            return;
        };
        match direction {
            Direction::ToClient => {
                for frame in connection.frames_to_client.drain(..) {
                    let step = Step::Bank(BankStep::Receive(id, frame));
                    self.queue.push(self.now + delay, step);
                }
            }
            Direction::ToNode if is_accepted => {
                for frame in std::mem::take(&mut connection.frames_to_node) {
                    let task = Task::Service(ServiceTask::Receive(id, frame));
                    self.schedule_task(host, self.now + delay, task);
                }
            }
            Direction::ToNode => {
                connection.frames_to_node.clear();
                let step = Step::Bank(BankStep::Receive(id, NodeFrame::Reset));
                self.queue.push(self.now + 2 * delay, step);
            }
        }
    }

    fn is_blocked(&self, connection: &Connection, direction: Direction) -> bool {
        let home_node = self.get_home_node(Some(connection.bank));
        let host = &self.hosts[connection.host];
        let is_powered_off = host.process.is_none() && self.now < host.appears_alive_until;
        self.banks.are_offline
            || match direction {
                Direction::ToNode => {
                    is_powered_off || self.network.is_cut(home_node, connection.node)
                }
                Direction::ToClient => self.network.is_cut(connection.node, home_node),
            }
    }
}
