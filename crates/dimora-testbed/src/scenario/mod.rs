//! The scenario file: a cluster, its network, the load, the events and the expectations.
//!
//! A [`Scenario`] that [`Scenario::parse`] returns can be run: every key is known, and every
//! node index, bank rank and duration is in range.

mod action;
mod banks;
mod event;
mod expect;
mod network;
mod schedule;
mod selector;
#[cfg(test)]
mod tests;
mod traffic;
mod values;

use std::num::{NonZeroU64, NonZeroUsize};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dimora_types::MAX_NODE_COUNT;
use serde::Deserialize;

pub use action::{Action, BankFaultMode};
pub use banks::{Banks, IdOrder};
pub use event::Event;
pub use expect::Expect;
pub use network::Network;
pub use schedule::{Edge, Occurrence};
pub use selector::{NodeSelection, Selector};
pub use traffic::Traffic;
pub use values::{Interval, Percent, Quantity, Rate};

const MAX_DURATION_S: f64 = 7.0 * 86_400.0;
const MAX_PRELOADED_ID_COUNT: u64 = 100_000_000_000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The file itself, for the processes that parse it again.
    #[serde(skip)]
    pub text: String,
    /// Multiplies every rate and `transfer_count`. This and the next two come from the command line.
    #[serde(skip)]
    pub load_factor: f64,
    /// Whether the payments are signed before the load starts.
    #[serde(skip)]
    pub is_presigned: bool,
    /// Whether the links carry real packets even if none is lost.
    #[serde(skip)]
    pub forces_packets: bool,
    #[serde(default)]
    pub seed: u64,
    /// How long to wait for outstanding requests after the last phase.
    #[serde(default = "get_default_drain_s")]
    pub drain_s: Quantity,
    #[serde(default)]
    pub cluster: Cluster,
    pub network: Option<Network>,
    #[serde(default)]
    pub banks: Banks,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
    #[serde(default)]
    pub expect: Expect,
}

fn get_default_drain_s() -> Quantity {
    Quantity(40.0)
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cluster {
    pub node_count: usize,
    /// All nodes together run on this many processors, and the generators on the others.
    pub core_count: Option<NonZeroUsize>,
    pub id_window_s: Option<NonZeroU64>,
    /// Turns pruning on: each node keeps about this much of its log.
    pub pruned_log_mib: Option<u32>,
    /// Every node starts with this many settled ids.
    pub preloaded_id_count: u64,
    /// The preloaded records are those of rule version 1, which are 12 bytes shorter.
    pub preloads_short_records: bool,
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            node_count: 13,
            core_count: None,
            id_window_s: None,
            pruned_log_mib: None,
            preloaded_id_count: 0,
            preloads_short_records: false,
        }
    }
}

/// A period of background load from all banks.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub duration_s: Quantity,
    #[serde(default)]
    pub transfers_per_s: Rate,
    #[serde(default)]
    pub reads_per_s: Rate,
}

impl Scenario {
    pub fn parse(text: &str) -> Result<Self> {
        let scenario = Self {
            text: text.to_owned(),
            load_factor: 1.0,
            ..toml::from_str(text)?
        };
        scenario.validate()?;
        Ok(scenario)
    }

    pub fn node_count(&self) -> usize {
        self.cluster.node_count
    }

    /// 2f+1.
    pub fn quorum(&self) -> usize {
        self.node_count() / 3 * 2 + 1
    }

    /// Returns the configured network, or one region without delay for plain loopback.
    pub fn get_network(&self) -> Network {
        self.network
            .clone()
            .unwrap_or_else(|| Network::build_loopback(self.node_count()))
    }

    /// The total duration of the phases.
    pub fn load_duration(&self) -> Duration {
        self.phases
            .iter()
            .map(|phase| phase.duration_s.as_seconds())
            .sum()
    }

    /// Returns true if traffic has to pass through the link shaper.
    pub fn needs_link_shaping(&self) -> bool {
        self.network.is_some()
            || self.forces_packets
            || self
                .events
                .iter()
                .any(|event| matches!(event.action, Action::Partition { .. } | Action::Link { .. }))
    }

    /// Returns true if the link shaper has to forward IP packets instead of relaying byte streams.
    pub fn needs_packets(&self) -> bool {
        let has_loss = |event: &Event| match event.action {
            Action::Link { loss_percent, .. } => loss_percent.0 > 0.0,
            _ => false,
        };
        self.forces_packets
            || self.get_network().loss_percent.0 > 0.0
            || self.events.iter().any(has_loss)
    }

    fn validate(&self) -> Result<()> {
        let node_count = self.node_count();
        ensure!(
            (4..=MAX_NODE_COUNT).contains(&node_count) && node_count % 3 == 1,
            "cluster.node_count is {node_count}, expected 3f+1 from 4 to {MAX_NODE_COUNT}"
        );
        let id_count = self.cluster.preloaded_id_count;
        ensure!(
            id_count <= MAX_PRELOADED_ID_COUNT,
            "cluster.preloaded_id_count is {id_count}, expected at most {MAX_PRELOADED_ID_COUNT}"
        );
        self.get_network()
            .validate(node_count)
            .context("invalid [network]")?;
        self.banks.validate().context("invalid [banks]")?;
        let duration_s = self.load_duration().as_secs_f64();
        ensure!(
            duration_s > 0.0 && duration_s <= MAX_DURATION_S,
            "the phases last {duration_s} s in all, expected over 0 and at most {MAX_DURATION_S}"
        );
        for (index, event) in self.events.iter().enumerate() {
            event
                .validate(self)
                .with_context(|| format!("invalid [[event]] {}", index + 1))?;
        }
        self.expect.validate(self).context("invalid [expect]")
    }
}
