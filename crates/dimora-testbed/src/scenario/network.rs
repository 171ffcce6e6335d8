//! The `[network]` table.

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{Percent, Quantity};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// Node indices are assigned to regions in this order.
    pub nodes_per_region: Vec<usize>,
    pub rtt_ms: Vec<Vec<Quantity>>,
    /// The upper bound of a uniformly random addition to each round trip.
    #[serde(default)]
    pub jitter_ms: Quantity,
    /// What a bank's access link adds to the round trip between regions.
    #[serde(default)]
    pub bank_rtt_ms: Quantity,
    /// Limits what a node sends to its peers, and separately what it receives from them.
    pub node_mbit_s: Option<Quantity>,
    /// Limits what the banks of one generator and region send together. The busiest bank has its own generator.
    pub bank_mbit_s: Option<Quantity>,
    /// The share of packets that each direction of each link drops, the banks' links included.
    #[serde(default)]
    pub loss_percent: Percent,
    /// With packets, keeps every connection under CUBIC, as on hosts without BBR.
    #[serde(default)]
    pub lacks_bbr: bool,
}

impl Network {
    pub fn build_loopback(node_count: usize) -> Self {
        Self {
            nodes_per_region: vec![node_count],
            rtt_ms: vec![vec![Quantity(0.0)]],
            jitter_ms: Quantity(0.0),
            bank_rtt_ms: Quantity(0.0),
            node_mbit_s: None,
            bank_mbit_s: None,
            loss_percent: Percent::default(),
            lacks_bbr: false,
        }
    }

    pub fn region_count(&self) -> usize {
        self.nodes_per_region.len()
    }

    /// Returns the region of each node, in index order.
    pub fn get_node_regions(&self) -> Vec<usize> {
        let counts = self.nodes_per_region.iter().enumerate();
        counts
            .flat_map(|(region, &count)| std::iter::repeat_n(region, count))
            .collect()
    }

    pub(super) fn validate(&self, node_count: usize) -> Result<()> {
        let total = self
            .nodes_per_region
            .iter()
            .fold(0usize, |sum, &n| sum.saturating_add(n));
        ensure!(
            total == node_count,
            "nodes_per_region sums to {total}, expected {node_count}"
        );
        let count = self.region_count();
        ensure!(
            self.rtt_ms.len() == count && self.rtt_ms.iter().all(|row| row.len() == count),
            "rtt_ms must have {count} rows of {count} values, one per region"
        );
        ensure!(
            self.node_mbit_s != Some(Quantity(0.0)),
            "node_mbit_s must be above 0"
        );
        ensure!(
            self.bank_mbit_s != Some(Quantity(0.0)),
            "bank_mbit_s must be above 0"
        );
        Ok(())
    }
}
