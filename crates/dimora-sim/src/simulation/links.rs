//! The path of a message, for peers and banks alike: its connection's congestion window, the
//! sender's uplink, the propagation delay and the receiver's downlink.
//!
//! A stage without a limit and without a backlog passes a message on at once. Connections share a
//! link equally, and the priority classes hold within one connection.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_service::ConnectionId;
use dimora_types::{
    ClientMessage, MAX_PEER_MESSAGE_BYTES, NodeId, NodeMessage, PeerMessage, PublicKey,
};

use super::connections::BankEvent;
use super::host::Task;
use super::{Simulation, Step};
use crate::config::Transport;
use crate::congestion::{CongestionWindow, MAX_RTT, Path};
use crate::fair_queue::{FairQueue, Job};
use crate::violation::CheckResult;

/// The bytes that one connection sends per turn.
const QUANTUM_BYTES: u64 = 6000;

/// One direction of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    Peer {
        source: NodeId,
        target: NodeId,
        is_bulk: bool,
    },
    FromBank(NodeId, ConnectionId),
    ToBank(NodeId, ConnectionId),
}

impl Flow {
    /// Returns the sending and the receiving node. `None` is a bank.
    fn get_nodes(self) -> [Option<NodeId>; 2] {
        match self {
            Self::Peer { source, target, .. } => [Some(source), Some(target)],
            Self::FromBank(node, _) => [None, Some(node)],
            Self::ToBank(node, _) => [Some(node), None],
        }
    }

    /// Returns the capacity of the send queue.
    fn get_max_bytes(self) -> u64 {
        match self {
            Self::Peer { is_bulk: false, .. } => MAX_PEER_MESSAGE_BYTES as u64,
            Self::Peer { is_bulk: true, .. } => 4 * MAX_PEER_MESSAGE_BYTES as u64,
            Self::FromBank(..) | Self::ToBank(..) => u64::MAX,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Control,
    LiveBatch,
    CatchUp,
}

#[derive(Clone)]
pub enum Payload {
    Peer {
        from: NodeId,
        host: usize,
        key: PublicKey,
        message: PeerMessage,
    },
    FromBank(ConnectionId, BankEvent<Box<ClientMessage>>),
    ToBank(ConnectionId, BankEvent<Box<NodeMessage>>),
}

#[derive(Clone)]
pub struct Packet {
    pub flow: Flow,
    pub priority: Priority,
    /// On one real connection. A bank's flow stands for `SimulationConfig::scale` connections.
    pub byte_count: u64,
    pub retransmission_delay: Duration,
    pub payload: Payload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Window(Flow),
    Uplink(NodeId),
    Downlink(NodeId),
}

#[derive(Default)]
pub struct Links {
    queues: BTreeMap<Stage, FairQueue<Flow, Packet>>,
    windows: BTreeMap<Flow, CongestionWindow>,
}

impl Links {
    /// Drops the messages that wait to be sent by `node`.
    pub fn clear_send_queues(&mut self, node: NodeId) {
        self.remove_flows(|flow| flow.get_nodes()[0] == Some(node));
    }

    pub fn remove_flows(&mut self, is_removed: impl Fn(&Flow) -> bool) {
        self.windows.retain(|flow, _| !is_removed(flow));
        self.queues.retain(|stage, queue| {
            queue.remove_flows(&is_removed);
            !matches!(stage, Stage::Window(flow) if is_removed(flow))
        });
    }
}

impl Simulation {
    pub(super) fn send_packet(&mut self, packet: Packet) {
        if let Some(packet) = self.enter_stage(Stage::Window(packet.flow), packet) {
            self.enter_uplink(packet);
        }
    }

    pub(super) fn enter_uplink(&mut self, packet: Packet) {
        let passed = match packet.flow.get_nodes()[0] {
            Some(node) => self.enter_stage(Stage::Uplink(node), packet),
            None => Some(packet),
        };
        if let Some(packet) = passed {
            self.propagate_packet(packet, self.now);
        }
    }

    pub(super) fn enter_downlink(&mut self, packet: Packet) -> CheckResult {
        let passed = match packet.flow.get_nodes()[1] {
            Some(node) => self.enter_stage(Stage::Downlink(node), packet),
            None => Some(packet),
        };
        passed.map_or(Ok(()), |packet| self.deliver_payload(packet.payload))
    }

    pub(super) fn deliver_payload(&mut self, payload: Payload) -> CheckResult {
        match payload {
            Payload::Peer {
                from,
                host,
                key,
                message,
            } => self.run_task(host, Task::Receive { from, key, message }),
            _ if self.clients.is_cut_off => {
                self.clients.held_payloads.push(payload);
                Ok(())
            }
            Payload::FromBank(connection, event) => {
                self.deliver_to_node(connection, event);
                Ok(())
            }
            Payload::ToBank(connection, event) => self.deliver_to_bank(connection, event),
        }
    }

    /// Returns `packet` if it passes `stage` without waiting.
    fn enter_stage(&mut self, stage: Stage, packet: Packet) -> Option<Packet> {
        let is_idle = (self.links.queues.get(&stage)).is_none_or(|queue| queue.is_idle(self.now));
        if is_idle && self.get_bytes_per_s(stage).is_none() {
            return Some(packet);
        }
        let (flow, weight) = (packet.flow, self.get_weight(packet.flow));
        let job = Job {
            priority: packet.priority as usize,
            cost: packet.byte_count * weight,
            value: packet,
        };
        let queue = self.links.queues.entry(stage).or_default();
        let is_scheduled = queue.get_deadline().is_some();
        queue.push_job(flow, job, QUANTUM_BYTES * weight, flow.get_max_bytes());
        if !is_scheduled {
            self.serve_stage(stage);
        }
        None
    }

    pub(super) fn serve_stage(&mut self, stage: Stage) {
        let bytes_per_s = self.get_bytes_per_s(stage).unwrap_or(f64::INFINITY);
        let Some(queue) = self.links.queues.get_mut(&stage) else {
            return;
        };
        let finished = queue.serve_turn(bytes_per_s, self.now);
        if let Some(deadline) = queue.get_deadline() {
            self.queue
                .push(deadline.max(self.now), Step::ServeStage(stage));
        }
        for (time, mut packet) in finished {
            match stage {
                Stage::Window(flow) => {
                    if let Some(path) = self.get_lossy_path(flow)
                        && let Some(window) = self.links.windows.get_mut(&flow)
                    {
                        packet.retransmission_delay =
                            window.send_message(&path, packet.byte_count, time, &mut self.random);
                        packet.byte_count += path.count_parity_bytes(packet.byte_count);
                    }
                    self.queue.push(time, Step::EnterUplink(packet));
                }
                Stage::Uplink(_) => self.propagate_packet(packet, time),
                Stage::Downlink(_) => self.queue.push(time, Step::Deliver(packet.payload)),
            }
        }
    }

    fn propagate_packet(&mut self, packet: Packet, sent_at: Duration) {
        let byte_count = packet.byte_count * self.get_weight(packet.flow);
        for (direction, node) in packet.flow.get_nodes().into_iter().enumerate() {
            if let Some(node) = node {
                self.record.link_byte_counts.entry(node).or_default()[direction] += byte_count;
            }
        }
        let Payload::Peer {
            from,
            host,
            message,
            ..
        } = &packet.payload
        else {
            if let Some(arrival) = self
                .clients
                .order_arrival(packet.flow, sent_at + packet.retransmission_delay)
            {
                self.queue.push(arrival, Step::EnterDownlink(packet));
            }
            return;
        };
        // A retransmission holds back the later messages of an ordered stream.
        let is_ordered =
            self.config.transport == Transport::Tcp || packet.priority != Priority::Control;
        let ordered_delay = packet.retransmission_delay * u32::from(is_ordered);
        let target = &self.hosts[*host];
        let later_delay = packet.retransmission_delay - ordered_delay + target.conditions.cpu_delay;
        let [arrival, duplicate] =
            self.network
                .draw_arrivals((*from, target.node), message, sent_at + ordered_delay);
        if let Some(time) = duplicate {
            self.queue
                .push(time + later_delay, Step::EnterDownlink(packet.clone()));
        }
        if let Some(time) = arrival {
            self.queue
                .push(time + later_delay, Step::EnterDownlink(packet));
        }
    }

    /// Returns the number of real connections that `flow` stands for.
    fn get_weight(&self, flow: Flow) -> u64 {
        match flow {
            Flow::Peer { .. } => 1,
            Flow::FromBank(..) | Flow::ToBank(..) => self.config.scale.into(),
        }
    }

    /// Returns `None` if `stage` has no limit.
    fn get_bytes_per_s(&mut self, stage: Stage) -> Option<f64> {
        match stage {
            Stage::Window(flow) => {
                let (path, weight) = (self.get_lossy_path(flow)?, self.get_weight(flow));
                let window = (self.links.windows.entry(flow))
                    .or_insert_with(|| CongestionWindow::new(&path));
                Some(window.get_bytes_per_s(&path) * weight as f64)
            }
            Stage::Uplink(node) | Stage::Downlink(node) => {
                self.hosts[node.index()].conditions.link_bytes_per_s
            }
        }
    }

    fn get_lossy_path(&self, flow: Flow) -> Option<Path> {
        let nodes = flow.get_nodes().into_iter().flatten();
        let probabilities =
            nodes.map(|node| self.hosts[node.index()].conditions.packet_loss_probability);
        let loss_probability = probabilities.fold(0.0, f64::max);
        if loss_probability == 0.0 {
            return None;
        }
        let (transport, rtt) = match flow {
            Flow::Peer { source, target, .. } => {
                (self.config.transport, self.network.get_rtt(source, target))
            }
            Flow::FromBank(_, id) | Flow::ToBank(_, id) => {
                (Transport::Tcp, self.clients.connections.get(&id)?.delay * 2)
            }
        };
        Some(Path {
            transport,
            rtt: rtt.min(MAX_RTT),
            loss_probability,
        })
    }
}
