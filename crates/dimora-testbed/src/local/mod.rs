//! A cluster of child processes on this host, with real sockets and data directories.
//!
//! Dropping it kills every node and closes every link.

mod disk_events;
mod events;
mod faults;
mod preload;
mod process;
mod selection;
mod shutdown;

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use dimora_ledger::Ledger;
use dimora_types::{Height, ReplicaStatus, Role};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::net::TcpSocket;

use self::faults::ActiveEvent;
use self::process::NodeProcess;
use crate::checker::Violations;
use crate::clock::RunClock;
use crate::deployment::Deployment;
use crate::fault_log::FaultLog;
use crate::history::AccountSnapshot;
use crate::load::BankPlacement;
use crate::network::{ForwarderStatistics, Reachability, Shaper};
use crate::node::{NodeFaults, NodeReport, NodeSetup};
use crate::report::ClusterSample;
use crate::runner::{Audit, ClusterUnderTest};
use crate::scenario::{Action, Occurrence, Scenario};
use crate::terms::ViewLog;

pub struct LocalCluster {
    scenario: Scenario,
    nodes: Vec<NodeProcess>,
    shaper: Option<Shaper>,
    deployment: Deployment,
    /// The state before block 1.
    opening_ledger: Ledger,
    clock: Option<RunClock>,
    rng: ChaCha8Rng,
    /// By occurrence index.
    active_events: BTreeMap<usize, ActiveEvent>,
    faults: FaultLog,
    views: ViewLog,
    unexpected_exits: Vec<String>,
    /// Bound and not listening, so that no other socket takes a port while its node is down.
    _port_reservations: Vec<TcpSocket>,
}

fn reserve_port() -> Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

impl LocalCluster {
    /// Writes the cluster's files into `directory`, which must be empty, and starts the nodes.
    pub fn start(scenario: &Scenario, directory: &Path) -> Result<Self> {
        let reservations: Vec<_> = (0..scenario.node_count())
            .map(|_| reserve_port())
            .collect::<Result<_>>()?;
        let addresses: Vec<_> = reservations
            .iter()
            .map(TcpSocket::local_addr)
            .collect::<Result<_, _>>()?;
        let shaper = (scenario.needs_link_shaping())
            .then(|| Shaper::start(scenario, &addresses))
            .transpose()?;
        let get_route = |source, target: usize| {
            let route = (shaper.as_ref()?).get_route(source, target, addresses[target].port());
            route.map(|address| address.to_string())
        };
        let listen_host = (shaper.as_ref()).map_or(Ipv4Addr::LOCALHOST, Shaper::get_listen_host);
        let texts: Vec<_> = addresses.iter().map(ToString::to_string).collect();
        let mut deployment = Deployment::create(directory, scenario, &texts, get_route)?;
        let opening_ledger =
            preload::preload_nodes(&mut deployment, scenario).context("cannot preload the ids")?;
        let has_action =
            |is_match: fn(&Action) -> bool| scenario.events.iter().any(|it| is_match(&it.action));
        let mut nodes = Vec::new();
        for (index, address) in addresses.iter().enumerate() {
            let config_path = deployment.get_node_path(index, "node.toml");
            let setup = NodeSetup {
                config_path: config_path
                    .to_str()
                    .context("--dir is not valid UTF-8")?
                    .to_owned(),
                listen_address: format!("{listen_host}:{}", address.port()),
                seed: scenario.seed.wrapping_add(index as u64),
                core_count: scenario.cluster.core_count,
                can_lose_power: has_action(|action| matches!(action, Action::PowerLoss {})),
                can_be_hostile: has_action(Action::is_hostile),
                faults: NodeFaults::default(),
            };
            nodes
                .push_mut(NodeProcess::new(
                    index,
                    setup,
                    deployment.get_node_path(index, "node.log"),
                ))
                .start()?;
        }
        Ok(Self {
            scenario: scenario.clone(),
            nodes,
            shaper,
            deployment,
            opening_ledger,
            clock: None,
            rng: ChaCha8Rng::seed_from_u64(scenario.seed),
            active_events: BTreeMap::new(),
            faults: FaultLog::default(),
            views: ViewLog::default(),
            unexpected_exits: Vec::new(),
            _port_reservations: reservations,
        })
    }

    /// Reads 0 until the load starts.
    fn get_elapsed_us(&self) -> u64 {
        self.clock.map_or(0, RunClock::get_elapsed_us)
    }

    fn list_nodes(&self) -> std::ops::Range<usize> {
        0..self.nodes.len()
    }

    fn take_forwarder_statistics(&self) -> Option<ForwarderStatistics> {
        self.shaper.as_ref()?.take_forwarder_statistics()
    }

    fn handle_report(&mut self, report: NodeReport) {
        let now_us = self.get_elapsed_us();
        match report {
            NodeReport::Voted(view) => {
                self.views.get_end(view).first_vote_us.get_or_insert(now_us);
            }
            NodeReport::Entered(view) => self.views.enter_view(view, now_us),
            NodeReport::Status { .. } => {}
        }
    }
}

impl ClusterUnderTest for LocalCluster {
    fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    fn bank_placement(&self) -> BankPlacement {
        if self.scenario.needs_packets() {
            BankPlacement::Packets
        } else if self.shaper.is_some() {
            BankPlacement::Relayed
        } else {
            BankPlacement::Direct
        }
    }

    fn set_clock(&mut self, clock: RunClock) {
        self.clock = Some(clock);
        self.nodes.iter_mut().for_each(NodeProcess::reset_usage);
        // The report leaves out the packets of the banks' handshakes.
        self.take_forwarder_statistics();
    }

    fn end_load(&mut self, duration: Duration) {
        for node in &mut self.nodes {
            node.finish_thread_usage(duration);
        }
    }

    fn poll_nodes(&mut self) -> Result<()> {
        let list_voters =
            |nodes: &[NodeProcess]| nodes.iter().map(NodeProcess::has_voted).collect::<Vec<_>>();
        let (voters, mut has_exit) = (list_voters(&self.nodes), false);
        for node in self.list_nodes() {
            while let Some(report) = self.nodes[node].poll_report() {
                if !self.is_hostile(node) {
                    self.handle_report(report);
                }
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
        let heights = self.nodes.iter().filter_map(NodeProcess::get_status);
        let cluster_height = heights.map(|status| status.block_height).max();
        for node in &mut self.nodes {
            node.measure_rejoin(cluster_height.unwrap_or(0));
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

    fn get_reachability(&self) -> Reachability {
        let partitions = self
            .active_events
            .values()
            .filter_map(|event| event.partition.clone())
            .collect();
        Reachability {
            node_regions: self.scenario.get_network().get_node_regions(),
            partitions,
        }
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
            .map(NodeProcess::measure_usage)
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
