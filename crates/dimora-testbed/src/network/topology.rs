//! The links between all endpoints, and their conditions as the scenario and its events set them.
//!
//! The endpoints are the nodes, followed by the groups of banks. Group `g` is in region `g` modulo
//! the number of regions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::link::{Capacity, Link, LinkConditions};
use super::partition::Reachability;
use crate::scenario::Network;

/// What one `link` event adds to the links that it names.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Impairment {
    pub sources: Vec<usize>,
    pub targets: Vec<usize>,
    /// Whether loss and reordering also apply between `sources` and the banks.
    pub includes_banks: bool,
    pub delay_us: u64,
    pub mbit_s: Option<f64>,
    pub loss_ratio: f64,
    pub reorder_ratio: f64,
}

/// The effect of the events in force.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct NetworkState {
    pub reachability: Reachability,
    /// By occurrence index.
    pub impairments: BTreeMap<usize, Impairment>,
    /// Replaces `node_mbit_s`, by node.
    pub node_mbit_s: BTreeMap<usize, f64>,
}

pub struct Topology {
    network: Network,
    node_count: usize,
    /// By endpoint.
    regions: Vec<usize>,
    /// By source, then by target.
    links: Vec<Vec<Arc<Link>>>,
    /// Each node's egress, then its ingress.
    node_capacities: Vec<Arc<Capacity>>,
    /// By occurrence index, source and target. They keep their queues when another event fires.
    event_capacities: Mutex<BTreeMap<[usize; 3], Arc<Capacity>>>,
}

/// Returns the probability that at least one of two independent things happens.
fn combine_ratios(first: f64, second: f64) -> f64 {
    1.0 - (1.0 - first) * (1.0 - second)
}

impl Topology {
    pub fn new(network: &Network, bank_group_count: usize) -> Arc<Self> {
        let mut regions = network.get_node_regions();
        let node_count = regions.len();
        regions.extend((0..bank_group_count).map(|group| group % network.region_count()));
        let build_row = |_| {
            (regions.iter())
                .map(|_| Link::new(LinkConditions::default()))
                .collect()
        };
        let topology = Self {
            network: network.clone(),
            node_count,
            links: regions.iter().map(build_row).collect(),
            regions,
            node_capacities: (0..2 * node_count)
                .map(|_| Capacity::new(f64::INFINITY))
                .collect(),
            event_capacities: Mutex::default(),
        };
        topology.set_state(&NetworkState::default());
        Arc::new(topology)
    }

    pub fn endpoint_count(&self) -> usize {
        self.regions.len()
    }

    pub fn get_link(&self, source: usize, target: usize) -> &Arc<Link> {
        &self.links[source][target]
    }

    pub fn node_capacities(&self) -> &[Arc<Capacity>] {
        &self.node_capacities
    }

    pub fn set_state(&self, state: &NetworkState) {
        for (index, capacity) in self.node_capacities.iter().enumerate() {
            let event_mbit_s = state.node_mbit_s.get(&(index / 2)).copied();
            let mbit_s = event_mbit_s.or(self.network.node_mbit_s.map(|it| it.0));
            capacity.set_rate(mbit_s.unwrap_or(f64::INFINITY));
        }
        for (source, row) in self.links.iter().enumerate() {
            for (target, link) in row.iter().enumerate() {
                let conditions = self.build_conditions(state, source, target);
                link.update_conditions(|it| *it = conditions);
            }
        }
    }

    fn build_conditions(
        &self,
        state: &NetworkState,
        source: usize,
        target: usize,
    ) -> LinkConditions {
        let (network, reachability) = (&self.network, &state.reachability);
        let is_bank = |endpoint: usize| endpoint >= self.node_count;
        let mut rtt = network.rtt_ms[self.regions[source]][self.regions[target]].as_milliseconds();
        if is_bank(source) || is_bank(target) {
            rtt += network.bank_rtt_ms.as_milliseconds();
        }
        let is_open = match (is_bank(source), is_bank(target)) {
            (true, _) => reachability.can_bank_send(self.regions[source], target),
            (_, true) => reachability.can_bank_receive(self.regions[target], source),
            _ => reachability.can_send(source, target),
        };
        let egress = self.node_capacities.get(2 * source);
        let mut conditions = LinkConditions {
            delay: rtt / 2,
            jitter: network.jitter_ms.as_milliseconds() / 2,
            capacities: egress.into_iter().cloned().collect(),
            ingress: self.node_capacities.get(2 * target + 1).cloned(),
            is_blocked: !is_open,
            loss_ratio: network.loss_percent.as_ratio(),
            reorder_ratio: network.reorder_percent.as_ratio(),
        };
        for (id, impairment) in &state.impairments {
            let is_named = |from, to| {
                impairment.sources.contains(&from)
                    && (impairment.targets.contains(&to)
                        || impairment.includes_banks && is_bank(to))
            };
            if is_named(source, target) || is_named(target, source) {
                conditions.loss_ratio =
                    combine_ratios(conditions.loss_ratio, impairment.loss_ratio);
                conditions.reorder_ratio =
                    combine_ratios(conditions.reorder_ratio, impairment.reorder_ratio);
            }
            if !is_named(source, target) || is_bank(target) {
                continue;
            }
            conditions.delay += Duration::from_micros(impairment.delay_us);
            if let Some(mbit_s) = impairment.mbit_s {
                let mut capacities = self.event_capacities.lock();
                let entry = capacities.entry([*id, source, target]);
                let capacity = entry.or_insert_with(|| Capacity::new(mbit_s));
                conditions.capacities.insert(0, capacity.clone());
            }
        }
        conditions
    }
}
