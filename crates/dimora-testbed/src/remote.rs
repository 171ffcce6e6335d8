//! A cluster that is already running, usually on other machines.
//!
//! The testbed reaches it only as its banks do. It injects no faults, and it reads the ledger as
//! verified statements, so it checks everything that a bank can see.

use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_types::{Height, ReplicaStatus};
use tokio::runtime::Runtime;

use crate::audit::query_ledger;
use crate::checker::Violations;
use crate::clock::RunClock;
use crate::deployment::{BankOffset, Deployment};
use crate::fault_log::FaultLog;
use crate::history::AccountSnapshot;
use crate::load::BankPlacement;
use crate::network::Reachability;
use crate::report::{ClusterSample, Observations};
use crate::runner::{Audit, ClusterUnderTest};
use crate::scenario::{Action, Occurrence, Scenario};
use crate::terms::ViewLog;

const MAX_STATUS_AGE: Duration = Duration::from_secs(1);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub struct RemoteCluster {
    deployment: Deployment,
    region: Option<usize>,
    is_pruned: bool,
    statuses: Receiver<ReplicaStatus>,
    status: Option<(Instant, ReplicaStatus)>,
    clock: Option<RunClock>,
    views: ViewLog,
    /// Polls the nodes' status.
    _runtime: Runtime,
}

impl RemoteCluster {
    /// `directory` holds the cluster file and the banks' keys. All banks prefer the nodes of
    /// `region`, which should be where this machine is.
    pub fn attach(
        scenario: &Scenario,
        directory: &Path,
        region: Option<usize>,
        bank_offset: BankOffset,
    ) -> Result<Self> {
        ensure!(
            scenario.cluster.preloaded_id_count == 0,
            "cluster.preloaded_id_count needs nodes that the testbed starts, so not --attach"
        );
        for event in &scenario.events {
            let is_bank_event =
                matches!(event.action, Action::Traffic(_) | Action::BankFault { .. });
            ensure!(
                is_bank_event,
                "kind {:?} needs nodes that the testbed starts, so not --attach",
                event.kind
            );
        }
        let deployment = Deployment::open(directory, bank_offset)?;
        let spec = deployment.cluster.spec();
        let last_bank = bank_offset.0 as usize + scenario.banks.count as usize;
        ensure!(
            spec.nodes.len() == scenario.node_count() && spec.banks.len() >= last_bank,
            "the cluster has {} nodes and {} banks, and the scenario needs {} and {last_bank}",
            spec.nodes.len(),
            spec.banks.len(),
            scenario.node_count()
        );
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let context = ClusterContext::new(deployment.cluster.clone());
        let observer =
            runtime.block_on(async { Client::new_observer(context, ClientConfig::default()) });
        let (sender, statuses) = mpsc::channel();
        for node in deployment.cluster.committee().nodes() {
            let (observer, sender) = (observer.clone(), sender.clone());
            runtime.spawn(async move {
                loop {
                    if let Ok(status) = observer.get_status(node).await {
                        let _ = sender.send(status);
                    }
                    tokio::time::sleep(STATUS_INTERVAL).await;
                }
            });
        }
        Ok(Self {
            deployment,
            region,
            is_pruned: scenario.cluster.pruned_log_mib.is_some(),
            statuses,
            status: None,
            clock: None,
            views: ViewLog::default(),
            _runtime: runtime,
        })
    }
}

impl ClusterUnderTest for RemoteCluster {
    fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    fn bank_placement(&self) -> BankPlacement {
        BankPlacement::Remote {
            region: self.region,
        }
    }

    fn set_clock(&mut self, clock: RunClock) {
        (self.clock, self.views.first) = (Some(clock), self.views.current);
    }

    fn poll_nodes(&mut self) -> Result<()> {
        for status in self.statuses.try_iter() {
            self.views
                .enter_view(status.view, self.clock.map_or(0, RunClock::get_elapsed_us));
            let current = self
                .status
                .as_ref()
                .filter(|(at, _)| at.elapsed() < MAX_STATUS_AGE);
            let is_worse = !status.is_measuring && current.is_some_and(|(_, it)| it.is_measuring);
            if status.view == self.views.current && !is_worse {
                self.status = Some((Instant::now(), status));
            }
        }
        Ok(())
    }

    fn start_event(&mut self, _id: usize, _occurrence: &Occurrence) -> Result<Vec<usize>> {
        Ok(Vec::new())
    }

    fn end_event(&mut self, _id: usize) -> Result<()> {
        Ok(())
    }

    fn get_reachability(&self) -> Reachability {
        Reachability::default()
    }

    fn get_status(&self) -> Option<&ReplicaStatus> {
        let (received_at, status) = self.status.as_ref()?;
        (received_at.elapsed() < MAX_STATUS_AGE).then_some(status)
    }

    fn take_sample(&mut self) -> ClusterSample {
        ClusterSample::new(self.get_status(), 0.0)
    }

    fn list_lagging_nodes(&self, _height: Height) -> Vec<usize> {
        Vec::new()
    }

    fn audit_ledger(
        &mut self,
        openings: &[AccountSnapshot],
        violations: &Violations,
    ) -> Result<Audit> {
        let mut views = self.views.clone();
        let ledger = query_ledger(
            &self.deployment,
            openings,
            self.is_pruned,
            &mut views,
            violations,
        )?;
        let faults = FaultLog {
            is_incomplete: true,
            ..FaultLog::default()
        };
        let observations = Observations {
            faults,
            ..Observations::default()
        };
        Ok(Audit {
            ledger,
            views,
            observations,
        })
    }
}
