//! Which endpoints a set of partitions separates.

use borsh::{BorshDeserialize, BorshSerialize};

/// A node that is on no side reaches every node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Partition {
    /// Disjoint lists of node indices.
    pub sides: Vec<Vec<usize>>,
    /// Drops only what a side sends to the sides after it.
    pub is_one_way: bool,
}

impl Partition {
    fn find_side(&self, node: usize) -> Option<usize> {
        self.sides.iter().position(|side| side.contains(&node))
    }

    /// Banks stay with most of their region's nodes. On a tie they stay with the larger side.
    fn find_bank_side(&self, region: usize, node_regions: &[usize]) -> Option<usize> {
        let rank_side = |side: &Option<usize>| {
            let members = (0..node_regions.len()).filter(|node| self.find_side(*node) == *side);
            (
                members
                    .clone()
                    .filter(|node| node_regions[*node] == region)
                    .count(),
                members.count(),
            )
        };
        (0..self.sides.len())
            .map(Some)
            .chain([None])
            .max_by_key(rank_side)
            .flatten()
    }

    fn is_blocked(&self, source_side: Option<usize>, target_side: Option<usize>) -> bool {
        source_side
            .zip(target_side)
            .is_some_and(|(source, target)| source < target || source > target && !self.is_one_way)
    }
}

/// The combined effect of the partitions in force.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Reachability {
    pub node_regions: Vec<usize>,
    pub partitions: Vec<Partition>,
}

impl Reachability {
    pub fn can_send(&self, source: usize, target: usize) -> bool {
        !self
            .partitions
            .iter()
            .any(|it| it.is_blocked(it.find_side(source), it.find_side(target)))
    }

    pub fn can_bank_send(&self, region: usize, node: usize) -> bool {
        !self.partitions.iter().any(|it| {
            it.is_blocked(
                it.find_bank_side(region, &self.node_regions),
                it.find_side(node),
            )
        })
    }

    pub fn can_bank_receive(&self, region: usize, node: usize) -> bool {
        !self.partitions.iter().any(|it| {
            it.is_blocked(
                it.find_side(node),
                it.find_bank_side(region, &self.node_regions),
            )
        })
    }

    /// Counts the nodes in `live_nodes`, `node` included, that exchange messages with `node`.
    pub fn count_neighbors(&self, node: usize, live_nodes: &[usize]) -> usize {
        let is_neighbor = |peer: usize| self.can_send(node, peer) && self.can_send(peer, node);
        live_nodes.iter().filter(|peer| is_neighbor(**peer)).count()
    }

    /// Returns the size of the largest subset of `live_nodes` in which every node can reach every
    /// other, through relays if need be. No larger set can agree on anything.
    pub fn get_largest_component_size(&self, live_nodes: &[usize]) -> usize {
        let count = live_nodes.len();
        let list_targets = |source: &usize| -> Vec<bool> {
            live_nodes
                .iter()
                .map(|target| self.can_send(*source, *target))
                .collect()
        };
        let mut has_path: Vec<_> = live_nodes.iter().map(list_targets).collect();
        for relay in 0..count {
            for (source, target) in (0..count * count).map(|pair| (pair / count, pair % count)) {
                has_path[source][target] |= has_path[source][relay] && has_path[relay][target];
            }
        }
        let get_size = |node: usize| {
            (0..count)
                .filter(|peer| has_path[node][*peer] && has_path[*peer][node])
                .count()
        };
        (0..count).map(get_size).max().unwrap_or(0)
    }
}
