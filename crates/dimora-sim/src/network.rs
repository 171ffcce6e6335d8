//! The simulated network: delays between regions, and the faults of each directed link.
//!
//! A link has one channel for bulk data and one for the rest. Each keeps order, as TCP does, unless
//! a fault reorders it.

use std::time::Duration;

use dimora_types::{NodeId, PeerMessage};

use crate::random::Random;

#[derive(Clone, Debug)]
pub struct Topology {
    /// Each node's region, as an index into `rtt_ms`.
    pub node_regions: Vec<usize>,
    pub rtt_ms: Vec<Vec<u64>>,
    /// The most that is added at random to a round trip.
    pub jitter: Duration,
    /// Added to the round trip between a bank's region and a node's.
    pub bank_rtt: Duration,
}

impl Topology {
    /// Four regions, 40 to 80 ms apart. 13 nodes are placed 4, 3, 3 and 3, in index order.
    pub fn build_reference(node_count: usize) -> Self {
        let rtt_ms = [
            [2, 40, 60, 80],
            [40, 2, 50, 70],
            [60, 50, 2, 40],
            [80, 70, 40, 2],
        ];
        Self {
            node_regions: (0..node_count)
                .map(|index| index * 4 / node_count)
                .collect(),
            rtt_ms: rtt_ms.map(Vec::from).into(),
            jitter: Duration::from_millis(2),
            bank_rtt: Duration::from_millis(6),
        }
    }

    /// Returns the one-way delay from `region` to `node`, without jitter.
    pub fn get_delay(&self, region: usize, node: NodeId) -> Duration {
        Duration::from_micros(self.rtt_ms[region][self.node_regions[node.index()]] * 500)
    }
}

/// What happens to the messages on a link. The default leaves them alone.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    /// Drops everything silently.
    pub is_cut: bool,
    pub delay: Duration,
    /// Added to `delay` on the bulk channel.
    pub bulk_delay: Duration,
    /// The time for which each byte occupies the bulk channel.
    pub bulk_time_per_byte: Duration,
    /// Delays each message by up to this much, independently of the others.
    pub reordering: Duration,
    pub loss_probability: f64,
    pub duplication_probability: f64,
}

#[derive(Clone, Default)]
struct Link {
    conditions: LinkConditions,
    /// The latest arrival time on each channel.
    last_arrivals: [Duration; 2],
}

#[derive(Clone, Default)]
struct Downlink {
    bytes_per_s: Option<f64>,
    /// When the last queued message has passed.
    idle_at: Duration,
}

impl Downlink {
    /// Queues `message`, and returns when it has passed.
    fn queue_message(&mut self, message: &PeerMessage, now: Duration) -> Duration {
        self.idle_at = self.idle_at.max(now);
        if let Some(bytes_per_s) = self.bytes_per_s {
            let byte_count = borsh::object_length(message).unwrap_or(0);
            self.idle_at += Duration::from_secs_f64(byte_count as f64 / bytes_per_s);
        }
        self.idle_at
    }
}

pub struct Network {
    topology: Topology,
    /// Indexed by source, then by target.
    links: Vec<Vec<Link>>,
    downlinks: Vec<Downlink>,
    random: Random,
}

impl Network {
    pub fn new(topology: Topology, random: Random) -> Self {
        let node_count = topology.node_regions.len();
        Self {
            topology,
            links: vec![vec![Link::default(); node_count]; node_count],
            downlinks: vec![Downlink::default(); node_count],
            random,
        }
    }

    pub fn clear_conditions(&mut self) {
        self.links
            .iter_mut()
            .flatten()
            .for_each(|link| link.conditions = Default::default());
        for downlink in &mut self.downlinks {
            downlink.bytes_per_s = None;
        }
    }

    pub fn limit_downlink(&mut self, node: NodeId, bytes_per_s: f64) {
        self.downlinks[node.index()].bytes_per_s = Some(bytes_per_s);
    }

    /// Adds `added` to the conditions that the link from `source` to `target` already has.
    pub fn add_conditions(&mut self, source: NodeId, target: NodeId, added: &LinkConditions) {
        let conditions = &mut self.links[source.index()][target.index()].conditions;
        conditions.is_cut |= added.is_cut;
        conditions.delay += added.delay;
        conditions.bulk_delay += added.bulk_delay;
        conditions.bulk_time_per_byte += added.bulk_time_per_byte;
        conditions.reordering += added.reordering;
        conditions.loss_probability += added.loss_probability;
        conditions.duplication_probability += added.duplication_probability;
    }

    pub fn is_cut(&self, source: NodeId, target: NodeId) -> bool {
        self.links[source.index()][target.index()].conditions.is_cut
    }

    /// Returns the arrival times of a message that is sent at `now`, and of its duplicate.
    pub fn draw_arrivals(
        &mut self,
        (source, target): (NodeId, NodeId),
        message: &PeerMessage,
        now: Duration,
    ) -> [Option<Duration>; 2] {
        let link = &mut self.links[source.index()][target.index()];
        let conditions = link.conditions;
        if conditions.is_cut || self.random.draw_bool(conditions.loss_probability) {
            return [None, None];
        }
        let delay = self
            .topology
            .get_delay(self.topology.node_regions[source.index()], target)
            + conditions.delay
            + conditions.bulk_delay * u32::from(message.is_bulk())
            + self.random.draw_up_to(self.topology.jitter / 2);
        let sent_at = self.downlinks[target.index()].queue_message(message, now);
        let last_arrival = &mut link.last_arrivals[usize::from(message.is_bulk())];
        *last_arrival = (sent_at + delay).max(*last_arrival);
        if message.is_bulk() && !conditions.bulk_time_per_byte.is_zero() {
            *last_arrival +=
                conditions.bulk_time_per_byte * borsh::object_length(message).unwrap_or(0) as u32;
        }
        let arrival = match conditions.reordering {
            Duration::ZERO => *last_arrival,
            limit => *last_arrival + self.random.draw_up_to(limit),
        };
        let is_duplicated = self.random.draw_bool(conditions.duplication_probability);
        [
            Some(arrival),
            is_duplicated.then(|| arrival + self.random.draw_duration(0..=5000)),
        ]
    }
}
