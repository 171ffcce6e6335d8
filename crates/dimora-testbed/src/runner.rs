//! One run: connect the banks, send the load, fire the events, drain, audit and report.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use dimora_types::{Height, ReplicaStatus};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::checker::{LedgerImage, ViolationKind, Violations, check_liveness, check_safety};
use crate::clock::RunClock;
use crate::deployment::Deployment;
use crate::history::{AccountSnapshot, History};
use crate::load::{BankPlacement, GeneratorPool, check_presign_age};
use crate::network::Reachability;
use crate::process_usage::read_process_usage;
use crate::progress::{Progress, RunObserver};
use crate::report::{ClusterSample, FiredEvent, Observations, Report, check_expectations};
use crate::scenario::{Edge, Occurrence, Scenario};
use crate::terms::{ViewLog, list_terms};
use crate::thread_usage::ThreadUsage;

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

    /// Called once, when the last phase has ended, `duration` after the start of the load.
    fn end_load(&mut self, _duration: Duration) {}

    /// Processes what the nodes have reported. Called every millisecond.
    fn poll_nodes(&mut self) -> Result<()>;

    /// Returns the nodes that the event's selectors resolved to.
    fn start_event(&mut self, id: usize, occurrence: &Occurrence) -> Result<Vec<usize>>;

    fn end_event(&mut self, id: usize) -> Result<()>;

    fn get_reachability(&self) -> Reachability;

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

struct Run<'a> {
    cluster: &'a mut dyn ClusterUnderTest,
    generators: GeneratorPool,
    is_interrupted: Arc<AtomicBool>,
    samples: Vec<ClusterSample>,
    events: Vec<FiredEvent>,
    /// Set when the last phase has ended.
    generator_threads: Option<Vec<ThreadUsage>>,
    /// The ends of events that are still due after the drain, earliest first.
    late_ends: VecDeque<(Instant, usize)>,
}

pub fn run_scenario(
    scenario: &Scenario,
    cluster: &mut dyn ClusterUnderTest,
    observer: &mut dyn RunObserver,
) -> Result<(Report, History)> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    let started_at = Instant::now();
    let generators =
        GeneratorPool::start(scenario, cluster.deployment(), cluster.bank_placement())?;
    let mut run = Run {
        cluster,
        generators,
        is_interrupted,
        samples: Vec::new(),
        events: Vec::new(),
        generator_threads: None,
        late_ends: VecDeque::new(),
    };
    // Presigning takes every core, which must not starve a ledger that is already running.
    while !run.generators.is_prepared() {
        run.poll_processes()?;
    }
    run.found_ledger()?;
    run.generators.connect_banks();
    let is_ready =
        |run: &Run| run.generators.is_ready() && run.cluster.list_lagging_nodes(0).is_empty();
    ensure!(
        run.wait_until(START_TIMEOUT, is_ready)?,
        "the cluster is not ready after {START_TIMEOUT:?}"
    );
    if scenario.is_presigned {
        let id_window_s = run.cluster.deployment().cluster.spec().id_window_s;
        check_presign_age(started_at.elapsed(), Duration::from_secs(id_window_s))?;
    }
    let initial_cpu_s = run.read_testbed_cpu_s();
    run.send_load(scenario, observer)?;
    let testbed_cpu_s = run.read_testbed_cpu_s() - initial_cpu_s;
    run.generators.stop_load();
    ensure!(
        run.wait_until(START_TIMEOUT, |run| run.generators.is_stopped())?,
        "a generator does not stop"
    );

    let violations = Violations::default();
    let height = run
        .generators
        .history
        .blocks
        .last()
        .map_or(0, |(height, _)| *height);
    run.wait_until(CONVERGENCE_TIMEOUT, |run| {
        run.cluster.list_lagging_nodes(height).is_empty()
    })?;
    for node in run.cluster.list_lagging_nodes(height) {
        let description = format!(
            "node {node} does not vote or lacks block {height} after {CONVERGENCE_TIMEOUT:?}"
        );
        violations.add(ViolationKind::NodeFailure, description);
    }
    let (history, openings) = run.generators.into_results();
    let audit = run.cluster.audit_ledger(&openings, &violations)?;
    let committee = run.cluster.deployment().cluster.committee();
    let terms = list_terms(committee, &audit.views, &history);
    check_safety(&history, &audit.ledger, &violations);
    check_liveness(&history, &terms, &audit.observations.faults, &violations);
    let observations = Observations {
        samples: run.samples,
        events: run.events,
        testbed_cpu_s,
        generator_threads: run.generator_threads.unwrap_or_default(),
        duplicate_percent: audit.ledger.duplicate_percent,
        ..audit.observations
    };
    let mut report = Report::build(scenario, &history, &terms, observations);
    check_expectations(scenario, &report, &violations);
    report.violations = violations.list_messages();
    Ok((report, history))
}

impl Run<'_> {
    fn poll_processes(&mut self) -> Result<()> {
        thread::sleep(POLL_INTERVAL);
        ensure!(
            !self.is_interrupted.load(Ordering::Relaxed),
            "interrupted by a signal"
        );
        while let Some((_, id)) = self.late_ends.pop_front_if(|(at, _)| *at <= Instant::now()) {
            self.cluster.end_event(id)?;
        }
        self.cluster.poll_nodes()?;
        self.generators.poll_reports()
    }

    /// Returns false if `timeout` passes first.
    fn wait_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) -> Result<bool> {
        let deadline = Instant::now() + timeout;
        while !is_done(self) && Instant::now() < deadline {
            self.poll_processes()?;
        }
        Ok(is_done(self))
    }

    /// The founding has its own thread, so that a signal or the exit of a node still ends the run.
    fn found_ledger(&mut self) -> Result<()> {
        let deployment = self.cluster.deployment().clone();
        let founding = thread::spawn(move || deployment.found_ledger());
        while !founding.is_finished() {
            self.poll_processes()?;
        }
        founding.join().expect("the founding does not panic")
    }

    fn read_testbed_cpu_s(&self) -> f64 {
        self.generators.read_cpu_s()
            + read_process_usage(std::process::id())
                .unwrap_or_default()
                .cpu_s
    }

    /// Returns once every event has started and every request has ended, or after the drain time.
    fn send_load(&mut self, scenario: &Scenario, observer: &mut dyn RunObserver) -> Result<()> {
        let clock = RunClock::start_after(START_DELAY);
        self.cluster.set_clock(clock);
        self.generators.start_load(clock);
        let (occurrences, steps) = (scenario.list_occurrences(), scenario.list_steps());
        let last_start = occurrences
            .iter()
            .map(|it| it.start)
            .fold(scenario.load_duration(), Duration::max);
        let deadline = scenario.load_duration() + scenario.drain_s.as_seconds();
        let (mut steps, mut reported_count) = (steps.into_iter().peekable(), 0);
        thread::sleep(clock.get_remaining(Duration::ZERO));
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
                    .set_reachability(self.cluster.get_reachability());
            }
            while self.samples.len() < now.as_secs() as usize {
                self.samples.push(self.cluster.take_sample());
                self.generators.measure_threads();
                let calls = &self.generators.history.transfers[reported_count..];
                reported_count += calls.len();
                let (second, status) = (self.samples.len(), self.cluster.get_status());
                observer.handle_second(&Progress {
                    second,
                    calls,
                    status,
                });
            }
            if now >= scenario.load_duration() && self.generator_threads.is_none() {
                self.cluster.end_load(now);
                self.generators.measure_threads();
                self.generator_threads = Some(self.generators.list_thread_usages(now));
            }
            if now >= deadline || now >= last_start && self.generators.is_drained() {
                let ends = steps.filter(|step| step.edge == Edge::End);
                let get_due_time = |time| Instant::now() + clock.get_remaining(time);
                self.late_ends = ends
                    .map(|it| (get_due_time(it.time), it.occurrence_index))
                    .collect();
                return Ok(());
            }
            self.poll_processes()?;
        }
    }
}
