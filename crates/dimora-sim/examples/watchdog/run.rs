//! A simulated cluster under the reference network and traffic skew, with the measurements that
//! the cases share.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, ensure};
use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context};
use dimora_sim::{
    Completion, Fault, FaultId, LinkConditions, Load, LoadId, Simulation, SimulationConfig,
};
use dimora_types::{InstanceId, InstanceMeasurement, NodeId, PeerMessage};

pub const BANK_COUNT: u32 = 2400;
/// At this rate each lane seals a batch in most intervals, as it does at the production peak.
pub const BUSY_RATE: f64 = 1000.0;
/// The pacing of the cases that last minutes, and of the benign cases' tests. It is six times
/// cheaper to simulate.
pub const COARSE_INTERVAL: Duration = Duration::from_millis(25);
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const WARM_UP_MS: u64 = 1000;

/// Every node's view of the instances at one moment. A node that is down has none.
pub struct Sample {
    pub at: Duration,
    pub nodes: Vec<Vec<InstanceMeasurement>>,
}

pub struct Run {
    pub simulation: Simulation,
    /// `None` unless [`Self::start_sampling`] was called.
    pub samples: Option<Vec<Sample>>,
    loads: Vec<LoadId>,
}

impl Run {
    /// Returns a cluster that has served `requests_per_s` for 1 s.
    pub fn start(seed: u64, requests_per_s: f64) -> Result<Self> {
        Self::start_with(SimulationConfig::new(seed, 13), requests_per_s)
    }

    pub fn start_coarse(seed: u64, requests_per_s: f64) -> Result<Self> {
        Self::start_with(
            SimulationConfig::new(seed, 13).with_interval(COARSE_INTERVAL),
            requests_per_s,
        )
    }

    fn start_with(config: SimulationConfig, requests_per_s: f64) -> Result<Self> {
        let simulation = Simulation::new(SimulationConfig {
            bank_count: BANK_COUNT,
            ..config
        });
        let mut run = Self {
            simulation,
            samples: None,
            loads: Vec::new(),
        };
        run.advance(1000)?;
        run.set_rate(requests_per_s);
        run.advance(WARM_UP_MS)?;
        Ok(run)
    }

    pub fn start_sampling(&mut self) {
        self.samples = Some(Vec::new());
    }

    /// Replaces the background load. Payers and payees follow Zipf 1.2, in bands of ranks.
    pub fn set_rate(&mut self, requests_per_s: f64) {
        self.loads
            .drain(..)
            .for_each(|load| self.simulation.stop_load(load));
        let get_weight =
            |ranks: RangeInclusive<u32>| ranks.map(|rank| f64::from(rank).powf(-1.2)).sum::<f64>();
        let total = get_weight(1..=BANK_COUNT);
        let bands =
            (0..=BANK_COUNT.ilog2()).map(|band| 1 << band..=BANK_COUNT.min((2 << band) - 1));
        let bands: Vec<_> = bands
            .map(|ranks| (get_weight(ranks.clone()) / total, ranks))
            .collect();
        for (payer_share, payers) in bands.iter().filter(|_| requests_per_s > 0.0) {
            for (payee_share, payees) in bands
                .iter()
                .filter(|band| band.1 != (1..=1) || *payers != (1..=1))
            {
                let load = Load::new(requests_per_s * payer_share * payee_share);
                let load = Load {
                    payers: Some(payers.clone()),
                    payees: Some(payees.clone()),
                    ..load
                };
                self.loads.push(self.simulation.start_load(load));
            }
        }
    }

    pub fn advance(&mut self, duration_ms: u64) -> Result<()> {
        let end = self.simulation.now() + Duration::from_millis(duration_ms);
        while let Some(samples) = &mut self.samples {
            let at = samples
                .last()
                .map_or(self.simulation.now(), |last| last.at + SAMPLE_INTERVAL);
            let at = at.max(self.simulation.now());
            if at > end {
                break;
            }
            self.simulation.run_for(at - self.simulation.now())?;
            let statuses = self
                .simulation
                .committee()
                .nodes()
                .map(|node| self.simulation.get_status(node));
            let nodes = statuses.map(|status| {
                status
                    .map(|status| status.watchdog.instances)
                    .unwrap_or_default()
            });
            samples.push(Sample {
                at,
                nodes: nodes.collect(),
            });
        }
        Ok(self.simulation.run_for(end - self.simulation.now())?)
    }

    /// Applies `faults` for `duration_ms`.
    pub fn apply_faults(
        &mut self,
        faults: impl IntoIterator<Item = Fault>,
        duration_ms: u64,
    ) -> Result<()> {
        let ids = self.start_faults(faults);
        self.advance(duration_ms)?;
        ids.into_iter()
            .for_each(|id| self.simulation.stop_fault(id));
        Ok(())
    }

    pub fn start_faults(&mut self, faults: impl IntoIterator<Item = Fault>) -> Vec<FaultId> {
        faults
            .into_iter()
            .map(|fault| self.simulation.start_fault(fault))
            .collect()
    }

    /// Starts `behavior` on the primaries of `instances`. Instance i's primary is also the master's
    /// i-th successor.
    pub fn start_on_primaries(&mut self, instances: &[u8], behavior: BehaviorSpec) {
        let nodes: Vec<_> = instances
            .iter()
            .map(|index| self.simulation.get_primary(InstanceId(*index)))
            .collect();
        self.start_faults(nodes.into_iter().map(|node| Fault::Hostile {
            node,
            behavior: behavior.clone(),
        }));
    }

    pub fn get_master(&self) -> NodeId {
        self.simulation.get_master_primary()
    }

    pub fn list_nodes_except(&self, excluded: NodeId) -> Vec<NodeId> {
        self.simulation
            .committee()
            .nodes()
            .filter(|node| *node != excluded)
            .collect()
    }

    pub fn pause_master(&mut self, duration_ms: u64) -> Result<()> {
        self.apply_faults(
            [Fault::Pause {
                node: self.get_master(),
            }],
            duration_ms,
        )
    }

    /// Causes one replacement under the `lag` rule, and so starts the cooldown.
    pub fn enter_cooldown(&mut self) -> Result<()> {
        self.pause_master(3000)?;
        self.advance(3000)?;
        let status = self.simulation.get_status(self.get_master());
        ensure!(
            status.is_some_and(|status| status.watchdog.cooldown_remaining_ms > 0),
            "no cooldown"
        );
        Ok(())
    }

    /// Drops all complaints, so that an attack goes on while each node's watchdog still reports it.
    pub fn drop_complaints(&mut self) {
        for node in self.simulation.committee().nodes() {
            self.simulation
                .get_adversary(node)
                .start_custom(Box::new(DropComplaints));
        }
    }

    /// Stops the background load and requires a receipt for every request.
    pub fn drain_requests(&mut self) -> Result<()> {
        self.set_rate(0.0);
        let is_drained = |simulation: &Simulation| simulation.pending_request_count() == 0;
        ensure!(
            self.simulation
                .run_until(Duration::from_secs(10), is_drained)?,
            "requests are unanswered"
        );
        Ok(())
    }

    /// Returns the waits of the answered requests that were submitted from `start` on, sorted.
    pub fn list_waits(&self, start: Duration) -> Vec<Duration> {
        let completions = self.simulation.record().completions.iter();
        let mut waits: Vec<_> = completions
            .filter(|completion| completion.submitted_at >= start)
            .map(Completion::wait)
            .collect();
        waits.sort();
        waits
    }
}

pub fn delay_links(sources: Vec<NodeId>, targets: Vec<NodeId>, delay_ms: u64) -> Fault {
    let conditions = LinkConditions {
        delay: Duration::from_millis(delay_ms),
        ..Default::default()
    };
    Fault::Link {
        sources,
        targets,
        conditions,
    }
}

struct DropComplaints;

impl Behavior for DropComplaints {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        Some(input).filter(|input| {
            !matches!(
                input,
                Input::Message {
                    message: PeerMessage::Complaint { .. },
                    ..
                }
            )
        })
    }
}
