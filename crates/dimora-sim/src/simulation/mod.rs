//! A cluster of production cores, stores and ledgers under one seeded clock, network and disk.
//!
//! A run is a function of its configuration and of the calls made to it. A test alternates between
//! injecting faults and advancing time; every method that advances time returns the first
//! [`Violation`] of a safety property.

mod audit;
mod backups;
mod bars;
mod clients;
mod driver;
mod eras;
mod events;
mod faults;
mod host;
mod keys;
mod lifecycle;
mod maintenance;
mod messaging;
mod progress;
mod real_banks;
mod snapshots;
mod ticks;

use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Core;
use dimora_ledger::testing::TestCluster;
use dimora_types::{
    BankId, ClusterFile, Committee, Digest, InstanceId, NodeId, PublicKey, Receipt, ReplicaStatus,
    Rule, SecretKey, Timestamp, View,
};

use self::host::{Host, Task, convert_to_wall_time};
use self::real_banks::{BankState, BankStep};
use crate::adversary::{AdversaryHandle, BehaviorId, Identity};
use crate::banks::{Load, LoadId, PendingRequest, Workload};
use crate::checker::{AttackMonitor, History, ViewEndings};
use crate::config::{RealBanks, SimulationConfig};
use crate::fault::{Fault, FaultId};
use crate::network::Network;
use crate::queue::EventQueue;
use crate::random::Random;
use crate::record::Record;
use crate::violation::{CheckResult, Property, Violation};

/// How often [`Simulation::run_until`] evaluates its condition.
const CONDITION_INTERVAL: Duration = Duration::from_millis(10);

enum Step {
    /// `incarnation` is `None` for what arrives over the network, which any process may receive.
    Task {
        host: usize,
        incarnation: Option<u64>,
        task: Task,
    },
    StartHost {
        host: usize,
        incarnation: u64,
    },
    UpdateConnections,
    CheckTick,
    GenerateRequest(LoadId),
    /// The bank's attempt number `attempt_count` has timed out or was refused.
    Resend {
        request: Digest,
        attempt_count: usize,
    },
    DeliverReceipt(Box<Receipt>),
    Bank(BankStep),
    /// Reports what a call that does not advance time has found.
    Fail(Property, String),
}

struct ActiveFault {
    fault: Fault,
    behaviors: Vec<(NodeId, BehaviorId)>,
    twin_host: Option<usize>,
}

struct AttackChecks {
    monitor: AttackMonitor,
    max_wait: Duration,
    started_at: Duration,
    checked_completion_count: usize,
}

pub struct Simulation {
    config: SimulationConfig,
    has_submitted_bar: bool,
    cluster: ClusterFile,
    committee: Arc<Committee>,
    now: Duration,
    queue: EventQueue<Step>,
    random: Random,
    network: Network,
    /// One per node, in index order, followed by the twins.
    hosts: Vec<Host>,
    faults: BTreeMap<FaultId, ActiveFault>,
    loads: BTreeMap<LoadId, Load>,
    last_id: u64,
    workload: Workload,
    pending_requests: BTreeMap<Digest, PendingRequest>,
    /// The entry node of each bank that has moved away from its initial one.
    entry_nodes: BTreeMap<Option<BankId>, NodeId>,
    banks: BankState,
    /// The highest block for which a bank holds a receipt.
    saved_height: u64,
    /// The highest reading that the wall clock of a correct node had before a clock step.
    latest_clock: Timestamp,
    /// The highest master commit that any process has known of.
    committed_height: u64,
    attack_checks: Option<AttackChecks>,
    replacement_rules: BTreeMap<View, Rule>,
    view_endings: ViewEndings,
    /// The node keys that owners have generated since genesis.
    generated_keys: BTreeMap<PublicKey, SecretKey>,
    history: History,
    record: Record,
}

impl Simulation {
    /// Returns a cluster at genesis. Every node starts with the first step.
    pub fn new(config: SimulationConfig) -> Self {
        let mut spec = TestCluster::build_spec(config.node_count() as u8, config.bank_count);
        spec.id_window_s = config.id_window.as_secs();
        for (node, region) in spec.nodes.iter_mut().zip(&config.topology.node_regions) {
            node.region = format!("region-{region}");
        }
        let cluster = TestCluster::from_spec(spec).file;
        let committee = Arc::new(cluster.committee().clone());
        let mut random = Random::new(config.seed);
        let mut simulation = Self {
            has_submitted_bar: false,
            now: Duration::ZERO,
            queue: EventQueue::default(),
            network: Network::new(config.topology.clone(), random.fork_stream()),
            hosts: committee
                .nodes()
                .map(|node| Host {
                    node,
                    ..Host::default()
                })
                .collect(),
            faults: BTreeMap::new(),
            loads: BTreeMap::new(),
            last_id: 0,
            workload: Workload::new(&cluster, random.fork_stream()),
            pending_requests: BTreeMap::new(),
            entry_nodes: BTreeMap::new(),
            banks: BankState::default(),
            saved_height: 0,
            latest_clock: Timestamp::default(),
            committed_height: 0,
            attack_checks: None,
            replacement_rules: BTreeMap::new(),
            view_endings: ViewEndings::default(),
            generated_keys: BTreeMap::new(),
            history: History::new(&cluster),
            record: Record::default(),
            config,
            cluster,
            committee,
            random,
        };
        simulation
            .committee
            .nodes()
            .for_each(|node| simulation.start_node(node));
        if simulation.config.has_tick_checks {
            simulation.queue.push(Duration::ZERO, Step::CheckTick);
        }
        simulation
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.now + duration;
        while let Some((time, step)) = self.queue.pop_until(end) {
            self.now = time;
            self.record.step_count += 1;
            self.record.fingerprint.add_time(time);
            let result = self.run_step(step);
            self.convert_result(result)?;
        }
        self.now = end;
        Ok(())
    }

    /// Runs until `condition` holds and returns true, or for `timeout` and returns false.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let end = self.now + timeout;
        while !condition(self) {
            if self.now >= end {
                return Ok(false);
            }
            self.run_for(CONDITION_INTERVAL.min(end - self.now))?;
        }
        Ok(true)
    }

    /// Runs `run`, and reports a panic in it as a violation.
    pub(crate) fn catch_panic(
        &mut self,
        run: impl FnOnce(&mut Self) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        catch_unwind(AssertUnwindSafe(|| run(self))).unwrap_or_else(|payload| {
            let literal = payload.downcast_ref::<&str>().copied();
            let text = literal.or(payload.downcast_ref::<String>().map(String::as_str));
            Err(Violation {
                property: Property::NoHalt,
                at: self.now,
                detail: format!("panic: {}", text.unwrap_or_default()),
            })
        })
    }

    fn run_step(&mut self, step: Step) -> CheckResult {
        match step {
            Step::Task {
                host,
                incarnation,
                task,
            } => {
                if incarnation.is_none_or(|value| value == self.hosts[host].incarnation) {
                    self.run_task(host, task)?;
                }
            }
            Step::StartHost { host, incarnation } => {
                if incarnation == self.hosts[host].incarnation {
                    self.start_process(host)?;
                }
            }
            Step::Fail(property, detail) => return Err((property, detail)),
            Step::UpdateConnections => self.update_connections(),
            Step::CheckTick => self.check_tick()?,
            Step::GenerateRequest(load) => self.generate_request(load),
            Step::Resend {
                request,
                attempt_count,
            } => self.send_attempt(request, attempt_count),
            Step::DeliverReceipt(receipt) => self.accept_receipt(&receipt)?,
            Step::Bank(step) => self.run_bank_step(step)?,
        }
        Ok(())
    }

    fn convert_result<T>(&self, result: CheckResult<T>) -> Result<T, Violation> {
        result.map_err(|(property, detail)| Violation {
            property,
            at: self.now,
            detail,
        })
    }

    /// Panics if the banks are imitated.
    fn get_real_banks(&self) -> &RealBanks {
        (self.config.real_banks.as_ref()).expect("`real_banks` is set")
    }

    fn print_trace(&self, text: fmt::Arguments<'_>) {
        if self.config.is_traced {
            eprintln!("{:10.6} {text}", self.now.as_secs_f64());
        }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// The true wall clock, which is also the banks'.
    pub fn wall_time(&self) -> Timestamp {
        convert_to_wall_time(self.now)
    }

    pub fn cluster(&self) -> &ClusterFile {
        &self.cluster
    }

    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// Returns `None` if the node is down.
    pub fn get_status(&self, node: NodeId) -> Option<ReplicaStatus> {
        let host = &self.hosts[node.index()];
        Some(
            host.process
                .as_ref()?
                .core
                .get_status(host.read_clocks(self.now)),
        )
    }

    /// Returns the nodes that have never been hostile or had a twin.
    pub fn get_correct_nodes(&self) -> Vec<NodeId> {
        self.committee
            .nodes()
            .filter(|node| !self.hosts[node.index()].is_faulty)
            .collect()
    }

    /// Returns the highest master view that a correct node has entered.
    pub fn get_view(&self) -> View {
        self.record
            .replacements
            .last()
            .map(|replacement| replacement.view)
            .unwrap_or_default()
    }

    pub fn get_master_primary(&self) -> NodeId {
        self.committee.get_master_primary(self.get_view())
    }

    /// Returns the primary of `instance` in the highest view of any running correct node.
    pub fn get_primary(&self, instance: InstanceId) -> NodeId {
        let statuses = self
            .get_correct_nodes()
            .into_iter()
            .filter_map(|node| self.get_status(node));
        let view = statuses
            .map(|status| status.instances[instance.index()].view)
            .max();
        self.committee
            .get_primary(instance, view.unwrap_or(self.get_view().into()))
    }

    /// Returns the key that the ledger lists for `node`, with the committee of genesis.
    pub fn get_identity(&self, node: NodeId) -> Identity {
        Identity {
            node,
            key: self.get_current_key(node),
            committee: self.committee.clone(),
        }
    }

    /// Gives access to the behaviours of `node` without marking it faulty, for a behaviour that
    /// only observes, or that models a benign fault.
    pub fn get_adversary(&self, node: NodeId) -> &AdversaryHandle {
        &self.hosts[node.index()].adversary
    }
}
