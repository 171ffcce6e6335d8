//! One run: connect the banks, send the load, fire the events, drain, audit and report.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use dimora_types::{Committee, Height, ReplicaStatus};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::checker::{LedgerImage, ViolationKind, Violations, check_liveness, check_safety};
use crate::clock::RunClock;
use crate::deployment::Deployment;
use crate::history::{AccountSnapshot, History};
use crate::load::{BankPlacement, GeneratorPool};
use crate::network::{NetworkState, Topology};
use crate::process_usage::read_process_usage;
use crate::progress::{Progress, RunObserver};
use crate::report::{
    ClusterSample, FiredEvent, LoadSummary, Observations, Report, check_expectations,
};
use crate::scenario::{Edge, Occurrence, Scenario};
use crate::terms::{ViewLog, list_terms};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
const START_DELAY: Duration = Duration::from_millis(200);
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long after the drain every healthy node has to hold every saved block.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// The nodes of a run: child processes on this host, or a cluster that someone else runs.
pub trait ClusterUnderTest {
    fn deployment(&self) -> &Deployment;

    fn bank_placement(&self) -> BankPlacement;

    fn set_clock(&mut self, clock: RunClock);

    /// Processes what the nodes have reported. Called every millisecond.
    fn poll_nodes(&mut self) -> Result<()>;

    /// Returns the nodes that the event's selectors resolved to.
    fn start_event(&mut self, id: usize, occurrence: &Occurrence) -> Result<Vec<usize>>;

    fn end_event(&mut self, id: usize) -> Result<()>;

    fn get_network_state(&self) -> NetworkState;

    fn get_topology(&self) -> Option<Arc<Topology>>;

    /// The newest status of a correct node.
    fn get_status(&self) -> Option<&ReplicaStatus>;

    fn take_sample(&mut self) -> ClusterSample;

    /// Returns the nodes that should vote and hold block `height`, and do not.
    fn list_lagging_nodes(&self, height: Height) -> Vec<usize>;

    fn audit_ledger(
        &mut self,
        openings: &[AccountSnapshot],
        violations: &Violations,
    ) -> Result<Audit>;
}

pub struct Audit {
    pub ledger: LedgerImage,
    pub views: ViewLog,
    pub observations: Observations,
}

/// Notes the signals that end a run, so that it can clean up first.
#[derive(Clone)]
pub struct Interruption(Arc<AtomicBool>);

impl Interruption {
    pub fn register() -> Result<Self> {
        let is_interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        Ok(Self(is_interrupted))
    }

    fn check_signals(&self) -> Result<()> {
        ensure!(!self.0.load(Ordering::Relaxed), "interrupted by a signal");
        Ok(())
    }

    pub fn sleep_until(&self, time: SystemTime) -> Result<()> {
        loop {
            self.check_signals()?;
            if SystemTime::now() >= time {
                return Ok(());
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}

pub struct Run<'a, Cluster: ?Sized> {
    pub cluster: &'a mut Cluster,
    pub generators: GeneratorPool,
    interruption: Interruption,
    samples: Vec<ClusterSample>,
    events: Vec<FiredEvent>,
    testbed_cpu_s: f64,
    /// The ends of events that are still due after the drain, earliest first.
    late_ends: VecDeque<(Instant, usize)>,
}

pub fn run_scenario(
    scenario: &Scenario,
    cluster: &mut dyn ClusterUnderTest,
    observer: &mut dyn RunObserver,
) -> Result<(Report, History)> {
    let mut run = Run::start(scenario, cluster, Interruption::register()?, None)?;
    ensure!(
        run.wait_until(START_TIMEOUT, Run::is_ready)?,
        "the cluster is not ready after {START_TIMEOUT:?}"
    );
    run.send_load(scenario, RunClock::start_after(START_DELAY), observer)?;
    run.stop_load()?;

    let violations = Violations::default();
    let (history, openings) = run.generators.take_results();
    run.check_convergence(&history, CONVERGENCE_TIMEOUT, &violations)?;
    let observed = run.into_observations();
    let audit = cluster.audit_ledger(&openings, &violations)?;
    check_safety(&history, &audit.ledger, &violations);
    let observations = Observations {
        samples: observed.samples,
        events: observed.events,
        testbed_cpu_s: observed.testbed_cpu_s,
        ..audit.observations
    };
    let report = evaluate_run(
        scenario,
        cluster.deployment().cluster.committee(),
        &audit.views,
        (&LoadSummary::new(scenario, &history), &history),
        observations,
        &violations,
    );
    Ok((report, history))
}

/// Checks P3 to P5 and the scenario's expectations, and returns the report with all `violations`.
pub fn evaluate_run(
    scenario: &Scenario,
    committee: &Committee,
    views: &ViewLog,
    (summary, history): (&LoadSummary, &History),
    observations: Observations,
    violations: &Violations,
) -> Report {
    let terms = list_terms(committee, views, history);
    check_liveness(history, &terms, &observations.faults, violations);
    let mut report = Report::build(scenario, summary, history, &terms, observations);
    check_expectations(scenario, &report, violations);
    report.violations = violations.list_messages();
    report
}

impl<'a, Cluster: ClusterUnderTest + ?Sized> Run<'a, Cluster> {
    /// Starts to connect the banks. `clock` is set if the start of the load is already fixed.
    pub fn start(
        scenario: &Scenario,
        cluster: &'a mut Cluster,
        interruption: Interruption,
        clock: Option<RunClock>,
    ) -> Result<Self> {
        let generators = GeneratorPool::start(
            scenario,
            cluster.deployment(),
            cluster.bank_placement(),
            cluster.get_topology(),
            clock,
        )?;
        Ok(Self {
            cluster,
            generators,
            interruption,
            samples: Vec::new(),
            events: Vec::new(),
            testbed_cpu_s: 0.0,
            late_ends: VecDeque::new(),
        })
    }

    pub fn is_ready(&self) -> bool {
        self.generators.is_ready()
            && self
                .cluster
                .list_lagging_nodes(Height::default())
                .is_empty()
    }

    fn poll_processes(&mut self) -> Result<()> {
        thread::sleep(POLL_INTERVAL);
        self.interruption.check_signals()?;
        while let Some((_, id)) = self.late_ends.pop_front_if(|(at, _)| *at <= Instant::now()) {
            self.cluster.end_event(id)?;
        }
        self.cluster.poll_nodes()?;
        self.generators.poll_reports()
    }

    /// Returns false if `timeout` passes first.
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<bool> {
        let deadline = Instant::now() + timeout;
        loop {
            self.poll_processes()?;
            if is_done(self) || Instant::now() >= deadline {
                return Ok(is_done(self));
            }
        }
    }

    pub fn stop_load(&mut self) -> Result<()> {
        self.testbed_cpu_s += self.read_testbed_cpu_s();
        self.generators.stop_load();
        ensure!(
            self.wait_until(START_TIMEOUT, |run| run.generators.is_stopped())?,
            "a generator does not stop"
        );
        Ok(())
    }

    /// Waits until every healthy node votes and holds every block of `history`.
    pub fn check_convergence(
        &mut self,
        history: &History,
        timeout: Duration,
        violations: &Violations,
    ) -> Result<()> {
        let height = (history.blocks.last()).map_or(Height::default(), |(height, _)| *height);
        self.wait_until(timeout, |run| {
            run.cluster.list_lagging_nodes(height).is_empty()
        })?;
        for node in self.cluster.list_lagging_nodes(height) {
            let description =
                format!("node {node} does not vote or lacks block {height} after {timeout:.0?}");
            violations.add(ViolationKind::NodeFailure, description);
        }
        Ok(())
    }

    pub fn into_observations(self) -> Observations {
        Observations {
            samples: self.samples,
            events: self.events,
            testbed_cpu_s: self.testbed_cpu_s,
            ..Observations::default()
        }
    }

    fn read_testbed_cpu_s(&self) -> f64 {
        self.generators.read_cpu_s()
            + read_process_usage(std::process::id())
                .unwrap_or_default()
                .cpu_s
    }

    /// Returns once every event has started and every request has ended, or after the drain time.
    pub fn send_load(
        &mut self,
        scenario: &Scenario,
        clock: RunClock,
        observer: &mut dyn RunObserver,
    ) -> Result<()> {
        self.generators.start_load(clock);
        self.wait_until(clock.get_remaining(Duration::ZERO), |_| false)?;
        self.cluster.set_clock(clock);
        self.testbed_cpu_s = -self.read_testbed_cpu_s();
        let (occurrences, steps) = (scenario.list_occurrences(), scenario.list_steps());
        let last_start = occurrences
            .iter()
            .map(|it| it.start)
            .fold(scenario.load_duration(), Duration::max);
        let deadline = scenario.load_duration() + scenario.drain_s.as_seconds();
        let (mut steps, mut reported_count) = (steps.into_iter().peekable(), 0);
        loop {
            let now = Duration::from_micros(clock.get_elapsed_us());
            while let Some(step) = steps.next_if(|step| step.time <= now) {
                let (id, occurrence) = (step.occurrence_index, &occurrences[step.occurrence_index]);
                if step.edge == Edge::Start {
                    let nodes = self.cluster.start_event(id, occurrence)?;
                    let event = FiredEvent {
                        at_s: now.as_secs_f64(),
                        kind: occurrence.event.kind.clone(),
                        nodes,
                    };
                    observer.handle_event(self.events.push_mut(event));
                } else {
                    self.cluster.end_event(id)?;
                }
                self.generators
                    .set_network_state(self.cluster.get_network_state());
            }
            while self.samples.len() < now.as_secs() as usize {
                self.samples.push(self.cluster.take_sample());
                let calls = &self.generators.history.transfers[reported_count..];
                reported_count += calls.len();
                let (second, status) = (self.samples.len(), self.cluster.get_status());
                observer.handle_second(&Progress {
                    second,
                    calls,
                    status,
                });
            }
            if now >= deadline || now >= last_start && self.generators.is_drained() {
                let ends = steps.filter(|step| step.edge == Edge::End);
                self.late_ends = ends
                    .map(|it| (clock.get_instant(it.time), it.occurrence_index))
                    .collect();
                return Ok(());
            }
            self.poll_processes()?;
        }
    }
}
