//! The links between all endpoints, and their conditions as the scenario and its events set them.
//!
//! The endpoints are the nodes in index order, followed by one endpoint for each region's banks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::link::{Capacity, Link, LinkConditions};
use super::partition::Reachability;
use crate::scenario::Network;

/// A source endpoint and a target endpoint.
type Direction = (usize, usize);

/// What one `link` event adds to the links that it names.
pub struct Impairment<'a> {
    pub sources: &'a [usize],
    pub targets: &'a [usize],
    /// Whether the loss also applies between `sources` and the banks.
    pub includes_banks: bool,
    /// The delay and the limit apply from `sources` to `targets`, and the loss both ways.
    pub delay: Duration,
    pub mbit_s: Option<f64>,
    pub loss_ratio: f64,
}

struct Route {
    link: Arc<Link>,
    base_conditions: LinkConditions,
    /// What events add, by occurrence index.
    additions: BTreeMap<usize, LinkConditions>,
}

pub struct Topology {
    node_count: usize,
    endpoint_count: usize,
    routes: BTreeMap<Direction, Route>,
}

impl Route {
    fn apply_additions(&self) {
        self.link.update_conditions(|conditions| {
            *conditions = LinkConditions {
                is_blocked: conditions.is_blocked,
                ..self.base_conditions.clone()
            };
            for addition in self.additions.values() {
                conditions.delay += addition.delay;
                conditions
                    .capacities
                    .extend_from_slice(&addition.capacities);
                conditions.loss_ratio += (1.0 - conditions.loss_ratio) * addition.loss_ratio;
            }
        });
    }
}

impl Topology {
    pub fn new(network: &Network) -> Self {
        let mut regions = network.get_node_regions();
        let node_count = regions.len();
        regions.extend(0..network.region_count());
        let build_capacities = || -> Vec<_> {
            let build_capacity = |_| network.node_mbit_s.map(|rate| Capacity::new(rate.0));
            (0..node_count).map(build_capacity).collect()
        };
        let egress = build_capacities();
        let ingress = build_capacities();
        let mut routes = BTreeMap::new();
        for source in 0..regions.len() {
            let bank_mbit_s = network.bank_mbit_s.filter(|_| source >= node_count);
            let bank_uplink = bank_mbit_s.map(|rate| Capacity::new(rate.0));
            for target in (0..regions.len()).filter(|it| *it != source) {
                let mut rtt = network.rtt_ms[regions[source]][regions[target]].as_milliseconds();
                let mut capacities = Vec::new();
                if source.max(target) < node_count {
                    capacities.extend(egress[source].iter().chain(&ingress[target]).cloned());
                } else if source.min(target) < node_count {
                    rtt += network.bank_rtt_ms.as_milliseconds();
                    capacities.extend(bank_uplink.clone());
                } else {
                    continue;
                }
                let base_conditions = LinkConditions {
                    delay: rtt / 2,
                    jitter: network.jitter_ms.as_milliseconds() / 2,
                    capacities,
                    is_blocked: false,
                    loss_ratio: network.loss_percent.as_ratio(),
                };
                let route = Route {
                    link: Link::new(base_conditions.clone()),
                    base_conditions,
                    additions: BTreeMap::new(),
                };
                routes.insert((source, target), route);
            }
        }
        Self {
            node_count,
            endpoint_count: regions.len(),
            routes,
        }
    }

    pub fn endpoint_count(&self) -> usize {
        self.endpoint_count
    }

    pub fn get_bank_endpoint(&self, region: usize) -> usize {
        self.node_count + region
    }

    /// Returns the links that start at `source`, with their targets.
    pub fn list_links(&self, source: usize) -> impl Iterator<Item = (usize, &Arc<Link>)> {
        let routes = self.routes.range((source, 0)..(source + 1, 0));
        routes.map(|((_, target), route)| (*target, &route.link))
    }

    /// Returns the link from `source` to `target` and the link back. One of the two must be a node.
    pub fn get_link_pair(&self, source: usize, target: usize) -> [Arc<Link>; 2] {
        [(source, target), (target, source)].map(|direction| self.routes[&direction].link.clone())
    }

    pub fn add_impairment(&mut self, id: usize, impairment: &Impairment) {
        let is_named = |source, target| {
            let is_named_bank = impairment.includes_banks && target >= self.node_count;
            impairment.sources.contains(&source)
                && (impairment.targets.contains(&target) || is_named_bank)
        };
        for (&(source, target), route) in &mut self.routes {
            let mut addition = LinkConditions::default();
            if is_named(source, target) || is_named(target, source) {
                addition.loss_ratio = impairment.loss_ratio;
            }
            if is_named(source, target) && target < self.node_count {
                addition.delay = impairment.delay;
                addition.capacities = Vec::from_iter(impairment.mbit_s.map(Capacity::new));
            }
            route.additions.insert(id, addition);
            route.apply_additions();
        }
    }

    pub fn remove_impairment(&mut self, id: usize) {
        for route in self.routes.values_mut() {
            if route.additions.remove(&id).is_some() {
                route.apply_additions();
            }
        }
    }

    pub fn set_reachability(&self, reachability: &Reachability) {
        for (&(source, target), route) in &self.routes {
            let is_open = if let Some(region) = source.checked_sub(self.node_count) {
                reachability.can_bank_send(region, target)
            } else if let Some(region) = target.checked_sub(self.node_count) {
                reachability.can_bank_receive(region, source)
            } else {
                reachability.can_send(source, target)
            };
            route.link.update_conditions(|it| it.is_blocked = !is_open);
        }
    }
}
