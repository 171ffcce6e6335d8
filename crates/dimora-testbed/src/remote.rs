//! A cluster that is already running, usually on other machines.
//!
//! The testbed reaches it only as its banks do. It injects no faults, and it reads the ledger as
//! verified statements, so it checks everything that a bank can see.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use dimora_types::{BankId, Height, ReplicaStatus};

use crate::audit::query_ledger;
use crate::checker::Violations;
use crate::clock::RunClock;
use crate::deployment::{BankOffset, Deployment};
use crate::fault_log::FaultLog;
use crate::history::AccountSnapshot;
use crate::load::{BankPlacement, BankRoute};
use crate::network::{NetworkState, Topology};
use crate::report::{ClusterSample, Observations};
use crate::runner::{Audit, ClusterUnderTest};
use crate::scenario::{Action, Occurrence, Scenario};
use crate::status_poller::StatusPoller;
use crate::terms::ViewLog;

const MAX_STATUS_AGE: Duration = Duration::from_secs(1);

pub struct RemoteCluster {
    deployment: Deployment,
    region: Option<usize>,
    is_pruned: bool,
    poller: StatusPoller,
    status: Option<(Instant, ReplicaStatus)>,
    clock: Option<RunClock>,
    views: ViewLog,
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
        for event in &scenario.events {
            let is_bank_event =
                matches!(event.action, Action::Traffic(_) | Action::BankFault { .. });
            ensure!(
                is_bank_event,
                "kind {:?} needs nodes that the testbed starts, so not --attach",
                event.kind
            );
        }
        ensure!(
            scenario.cluster.preloaded_id_count == 0,
            "cluster.preloaded_id_count needs nodes that the testbed starts, so not --attach"
        );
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
        let poller =
            StatusPoller::start(&deployment.cluster, deployment.cluster.committee().nodes())?;
        Ok(Self {
            deployment,
            region,
            is_pruned: scenario.cluster.pruned_log_mib.is_some(),
            poller,
            status: None,
            clock: None,
            views: ViewLog::default(),
        })
    }
}

impl ClusterUnderTest for RemoteCluster {
    fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    fn bank_placement(&self) -> BankPlacement {
        BankPlacement::place_on_this_host(BankRoute::Direct {
            region: self.region,
        })
    }

    fn set_clock(&mut self, clock: RunClock) {
        (self.clock, self.views.first) = (Some(clock), self.views.current);
    }

    fn poll_nodes(&mut self) -> Result<()> {
        while let Some((_, status)) = self.poller.poll_status() {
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

    fn get_network_state(&self) -> NetworkState {
        NetworkState::default()
    }

    fn get_topology(&self) -> Option<Arc<Topology>> {
        None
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
            &(1..=openings.len() as u32).map(BankId).collect::<Vec<_>>(),
            openings,
            self.is_pruned,
            None,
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
