//! A cluster of child processes on this host, with real sockets and data directories.
//!
//! Some of the nodes may be on other machines. Each machine fires the same events, so this one
//! follows those nodes' state from the events and from their public status, and changes nothing.
//!
//! Dropping it kills every node and stops the link shaper.

mod backup;
mod cpu;
mod disk_events;
mod events;
mod faults;
mod layout;
mod preload;
mod process;
mod selection;
mod shutdown;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail};
use dimora_ledger::Ledger;
use dimora_ledger::testing::IdPreload;
use dimora_types::{Digest, Height, ReplicaStatus, Role, Timestamp, convert_to_ms};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::backup::BackupJob;
use self::cpu::CpuQuota;
pub use self::disk_events::list_files;
use self::faults::ActiveEvent;
pub use self::layout::Layout;
use self::process::NodeProcess;
use crate::checker::Violations;
use crate::clock::RunClock;
use crate::deployment::Deployment;
use crate::duplicates::DuplicateCounter;
use crate::fault_log::FaultLog;
use crate::history::AccountSnapshot;
use crate::load::BankPlacement;
use crate::network::{NetworkState, Topology};
use crate::node::{NodeFaults, NodeReport, NodeSetup};
use crate::report::ClusterSample;
use crate::runner::{Audit, ClusterUnderTest};
use crate::scenario::{Action, Occurrence, Scenario};
use crate::status_poller::StatusPoller;
use crate::terms::ViewLog;

pub struct LocalCluster {
    scenario: Scenario,
    nodes: Vec<NodeProcess>,
    layout: Layout,
    deployment: Deployment,
    /// Of this host's nodes.
    opening_ledger: Ledger,
    /// Asks the nodes of other machines.
    poller: StatusPoller,
    clock: Option<RunClock>,
    rng: ChaCha8Rng,
    /// By occurrence index.
    active_events: BTreeMap<usize, ActiveEvent>,
    /// By node.
    cpu_quotas: BTreeMap<usize, CpuQuota>,
    unexpected_exits: Vec<String>,
    /// Each with its node.
    backups: Vec<(usize, BackupJob)>,
    pub faults: FaultLog,
    pub views: ViewLog,
    pub duplicates: DuplicateCounter,
    /// By node. It stays empty if all nodes are on this host, because their disks are read then.
    pub executed_chains: BTreeMap<usize, BTreeMap<Height, Digest>>,
}

impl LocalCluster {
    /// Writes the cluster's files into `directory`, which must be empty, and starts the nodes.
    pub fn start(scenario: &Scenario, directory: &Path, layout: Layout) -> Result<Self> {
        let mut cluster = Self::prepare(scenario, directory, layout)?;
        cluster.start_all_nodes()?;
        Ok(cluster)
    }

    pub fn start_all_nodes(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(NodeProcess::start)
    }

    /// Writes the cluster's files, with the preloaded ids, and starts no node.
    pub fn prepare(scenario: &Scenario, directory: &Path, layout: Layout) -> Result<Self> {
        let get_route = |source, target: usize| {
            let port = layout.addresses[target].port();
            Some(
                layout
                    .shaper
                    .as_ref()?
                    .get_route(source, target, port)?
                    .to_string(),
            )
        };
        let addresses: Vec<_> = layout.addresses.iter().map(ToString::to_string).collect();
        let mut deployment =
            Deployment::create(directory, scenario, &addresses, &layout.key_seed, get_route)?;
        let start = Timestamp(convert_to_ms(layout.load_start.duration_since(UNIX_EPOCH)?));
        let id_count = scenario.cluster.preloaded_id_count;
        deployment.preload = (id_count > 0).then(|| {
            let mut preload = IdPreload::new(&deployment.cluster, id_count, start);
            preload.has_version_1_records = scenario.cluster.preloads_short_records;
            preload
        });
        let opening_ledger = preload::preload_nodes(&deployment, scenario, &layout.local_nodes)
            .context("cannot preload the ids")?;
        let mut nodes = Vec::new();
        for (index, address) in layout.addresses.iter().enumerate() {
            let config_path = deployment.get_node_path(index, "node.toml");
            let setup = NodeSetup {
                config_path: config_path
                    .to_str()
                    .context("--dir is not valid UTF-8")?
                    .to_owned(),
                listen_address: format!("{}:{}", layout.listen_host, address.port()),
                seed: scenario.seed.wrapping_add(index as u64),
                can_lose_power: scenario.has_action(|it| matches!(it, Action::PowerLoss {})),
                can_be_hostile: scenario.has_action(Action::is_hostile),
                faults: NodeFaults::default(),
            };
            let log_path = deployment.get_node_path(index, "node.log");
            let is_local = layout.local_nodes.contains(&index);
            nodes.push(NodeProcess::new(index, setup, log_path, is_local));
        }
        let all_nodes = deployment.cluster.committee().nodes();
        let remote_nodes = all_nodes.filter(|node| !nodes[node.index()].is_local);
        Ok(Self {
            scenario: scenario.clone(),
            poller: StatusPoller::start(&deployment.cluster, remote_nodes)?,
            nodes,
            layout,
            deployment,
            opening_ledger,
            clock: None,
            rng: ChaCha8Rng::seed_from_u64(scenario.seed),
            active_events: BTreeMap::new(),
            cpu_quotas: BTreeMap::new(),
            unexpected_exits: Vec::new(),
            backups: Vec::new(),
            faults: FaultLog::default(),
            views: ViewLog::default(),
            duplicates: DuplicateCounter::default(),
            executed_chains: BTreeMap::new(),
        })
    }

    /// Reads 0 until the load starts.
    fn get_elapsed_us(&self) -> u64 {
        self.clock.map_or(0, RunClock::get_elapsed_us)
    }

    fn list_nodes(&self) -> std::ops::Range<usize> {
        0..self.nodes.len()
    }

    fn handle_report(&mut self, node: usize, report: NodeReport) {
        let (now_us, is_correct) = (self.get_elapsed_us(), !self.is_hostile(node));
        match report {
            NodeReport::Voted(view) if is_correct => {
                self.views.get_end(view).first_vote_us.get_or_insert(now_us);
            }
            NodeReport::Entered(view) if is_correct => self.views.enter_view(view, now_us),
            // A hostile node alters only what it sends, so its blocks count too.
            NodeReport::Block {
                height,
                chain_hash,
                view,
                samples,
            } => {
                let hostile_nodes: Vec<_> = self
                    .list_nodes()
                    .filter(|it| self.is_hostile(*it))
                    .collect();
                self.duplicates.add_block(height, &samples, &hostile_nodes);
                self.views.add_block(height, view);
                if self.layout.placement.machine_index.is_none() {
                    let chain = self.executed_chains.entry(node).or_default();
                    chain.insert(height, chain_hash);
                }
            }
            _ => {}
        }
    }
}

impl ClusterUnderTest for LocalCluster {
    fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    fn bank_placement(&self) -> BankPlacement {
        self.layout.placement
    }

    fn set_clock(&mut self, clock: RunClock) {
        self.clock = Some(clock);
        self.nodes.iter_mut().for_each(NodeProcess::reset_usage);
    }

    fn poll_nodes(&mut self) -> Result<()> {
        let list_voters =
            |nodes: &[NodeProcess]| nodes.iter().map(NodeProcess::has_voted).collect::<Vec<_>>();
        let (voters, mut has_exit) = (list_voters(&self.nodes), false);
        while let Some((node, status)) = self.poller.poll_status() {
            self.handle_report(node.index(), NodeReport::Entered(status.view));
            self.nodes[node.index()].set_status(Box::new(status));
        }
        for node in self.list_nodes() {
            while let Some(report) = self.nodes[node].poll_report() {
                self.handle_report(node, report);
            }
            let Some(status) = self.nodes[node].poll_exit() else {
                continue;
            };
            let description = format!(
                "node {node} ended with {status}: {}",
                self.nodes[node].read_last_log_lines()
            );
            if self.clock.is_none() {
                bail!(description);
            }
            has_exit = true;
            if !self.has_full_disk(node) {
                self.unexpected_exits.push(description);
            }
        }
        self.apply_suspensions();
        if has_exit || voters != list_voters(&self.nodes) {
            self.update_fault_log();
        }
        Ok(())
    }

    fn start_event(&mut self, id: usize, occurrence: &Occurrence) -> Result<Vec<usize>> {
        let (kind, at_s) = (&occurrence.event.kind, occurrence.start.as_secs_f64());
        self.fire_event(id, occurrence.event)
            .with_context(|| format!("cannot apply {kind:?} at {at_s} s"))
    }

    fn end_event(&mut self, id: usize) -> Result<()> {
        self.revert_event(id)
    }

    fn get_network_state(&self) -> NetworkState {
        self.build_network_state()
    }

    fn get_topology(&self) -> Option<Arc<Topology>> {
        Some(self.layout.shaper.as_ref()?.topology.clone())
    }

    fn get_status(&self) -> Option<&ReplicaStatus> {
        let correct_nodes = self.list_nodes().filter(|node| !self.is_hostile(*node));
        let statuses = correct_nodes.filter_map(|node| self.nodes[node].get_status());
        statuses.max_by_key(|status| {
            (
                status.view,
                status.is_measuring,
                status.role == Role::Voting,
                status.voting_node_count,
            )
        })
    }

    fn take_sample(&mut self) -> ClusterSample {
        let max_rss_mib = self
            .nodes
            .iter_mut()
            .map(|node| node.measure_usage().rss_mib)
            .fold(0.0, f64::max);
        ClusterSample::new(self.get_status(), max_rss_mib)
    }

    fn list_lagging_nodes(&self, height: Height) -> Vec<usize> {
        let is_current =
            |status: &ReplicaStatus| status.role == Role::Voting && status.block_height >= height;
        let mut nodes = self.list_healthy_nodes();
        nodes.retain(|node| !self.nodes[*node].get_status().is_some_and(is_current));
        nodes
    }

    fn audit_ledger(
        &mut self,
        openings: &[AccountSnapshot],
        violations: &Violations,
    ) -> Result<Audit> {
        self.stop_and_audit(openings, violations)
    }
}
