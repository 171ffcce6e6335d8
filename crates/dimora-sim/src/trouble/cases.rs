//! The catalogue of cases. Node 0 is the first master, and its site holds nodes 0 to 3.

use std::time::Duration;

use dimora_types::{BankId, NodeId};

use super::{Action, BANK_COUNT, CORE_COUNT, Case, Event, Limits, NODE_COUNT, PEAK_PER_S};
use crate::adversary::{BehaviorSpec, Targets};
use crate::{Costs, CrashKind, Fault, LinkConditions, Topology};

/// The peak load, less the noise of its arrivals.
const FULL_LOAD_PER_S: f64 = 0.95 * PEAK_PER_S;
/// The requests per second that links of 150 Mbit/s carry.
const NARROW_CAPACITY_PER_S: f64 = 55_000.0;
const FAULTY_NODES: [u8; 4] = [2, 3, 6, 9];
/// The node that every quorum needs while `FAULTY_NODES` do not vote.
const FIFTH_NODE: NodeId = NodeId(11);

fn list_nodes(indexes: impl IntoIterator<Item = u8>) -> Vec<NodeId> {
    indexes.into_iter().map(NodeId).collect()
}

fn list_all_nodes() -> Vec<NodeId> {
    list_nodes(0..NODE_COUNT as u8)
}

fn limit_links(nodes: Vec<NodeId>, mbit_per_s: f64) -> Fault {
    Fault::LinkLimit { nodes, mbit_per_s }
}

/// Returns the requests per second that `core_count` cores on each node carry, if the banks spread
/// evenly over `node_count` nodes, of which f+1 check each signature.
fn compute_capacity(core_count: f64, node_count: u32, size: u64) -> f64 {
    let costs = Costs::REFERENCE;
    let shared_cost =
        (costs.bank_message + costs.signature * (NODE_COUNT as u32 / 3 + 1)) / node_count;
    core_count / (shared_cost + costs.request + costs.transfer * size as u32).as_secs_f64()
}

impl Case {
    fn new(name: &str, duration_s: u64) -> Self {
        Self {
            name: name.to_owned(),
            limits: Limits {
                min_goodput_per_s: 0.0,
                max_wait: Duration::MAX,
                max_attempt_p99: Duration::MAX,
                max_replacement_count: 0,
                max_small_bank_error_share: 1.0,
                max_catch_up_time: None,
                capacity_per_s: compute_capacity(CORE_COUNT, NODE_COUNT as u32, 1),
            },
            topology: Topology::build_reference(NODE_COUNT),
            permanent_faults: Vec::new(),
            warm_up: Duration::from_secs(3),
            joining_node: None,
            events: Vec::new(),
            duration: Duration::from_secs(duration_s),
            has_retries: true,
            is_scaled: true,
        }
    }

    fn with_event(mut self, start_ms: u64, end_ms: u64, action: Action) -> Self {
        let (start, end) = (
            Duration::from_millis(start_ms),
            Duration::from_millis(end_ms),
        );
        self.events.push(Event { start, end, action });
        self
    }

    /// `action` lasts for the whole `duration`.
    fn with_action(self, action: Action) -> Self {
        let end_ms = self.duration.as_millis() as u64;
        self.with_event(0, end_ms, action)
    }

    fn with_fault(self, fault: Fault) -> Self {
        self.with_action(Action::Fault(fault))
    }

    fn with_four_down(self) -> Self {
        self.with_action(Action::Crash(list_nodes(FAULTY_NODES), CrashKind::Kill))
    }

    fn with_hostile_nodes(self, nodes: &[u8], behavior: &BehaviorSpec) -> Self {
        nodes.iter().fold(self, |case, index| {
            case.with_fault(Fault::Hostile {
                node: NodeId(*index),
                behavior: behavior.clone(),
            })
        })
    }

    fn with_narrow_links(mut self) -> Self {
        self.permanent_faults
            .push(limit_links(list_all_nodes(), 150.0));
        self.limits.capacity_per_s = NARROW_CAPACITY_PER_S;
        self
    }

    /// The node lacks the 10 s of the warm-up, and must catch up within the case's `duration`.
    fn with_joining_node(mut self) -> Self {
        (self.joining_node, self.warm_up) = (Some(NodeId(12)), Duration::from_secs(10));
        self.limits.max_catch_up_time = Some(self.duration);
        self
    }

    fn without_retries(mut self) -> Self {
        self.has_retries = false;
        self
    }

    /// On a full link the intervals follow the load, and decide how much of it the votes take.
    fn without_interval_scale(mut self) -> Self {
        self.is_scaled = false;
        self
    }

    fn expect_goodput(mut self, per_s: f64) -> Self {
        self.limits.min_goodput_per_s = per_s;
        self
    }

    fn expect_wait(mut self, max_ms: u64) -> Self {
        self.limits.max_wait = Duration::from_millis(max_ms);
        self
    }

    fn expect_full_load(self, max_wait_ms: u64) -> Self {
        self.expect_goodput(FULL_LOAD_PER_S)
            .expect_wait(max_wait_ms)
    }

    fn expect_p99(mut self, max_ms: u64) -> Self {
        self.limits.max_attempt_p99 = Duration::from_millis(max_ms);
        self.is_scaled = max_ms >= 600;
        self
    }

    fn allow_replacements(mut self, count: usize) -> Self {
        self.limits.max_replacement_count = count;
        self
    }
}

pub fn list_cases() -> Vec<Case> {
    let groups = [
        list_link_cases(),
        list_bare_quorum_cases(),
        list_outage_cases(),
        list_load_cases(),
        list_loss_cases(),
    ];
    groups.concat()
}

fn list_link_cases() -> Vec<Case> {
    let kill = |index| Action::Crash(list_nodes([index]), CrashKind::Kill);
    let rolling_restart =
        (1..NODE_COUNT as u8).fold(Case::new("narrow-rolling-restart", 24), |case, index| {
            let start_ms = u64::from(index - 1) * 2000;
            case.with_event(start_ms, start_ms + 500, kill(index))
        });
    let mut long_round_trips = Case::new("long-round-trips", 6).expect_goodput(FULL_LOAD_PER_S);
    // From 40..80 ms to 150..300 ms.
    let rtts_ms = long_round_trips.topology.rtt_ms.iter_mut().flatten();
    rtts_ms
        .filter(|it| **it >= 40)
        .for_each(|it| *it = *it * 15 / 4);
    vec![
        Case::new("steady", 5).expect_full_load(400),
        Case::new("narrow-steady", 5)
            .with_narrow_links()
            .expect_full_load(700),
        Case::new("narrow-pause", 10)
            .with_narrow_links()
            .with_event(0, 900, Action::PauseMaster)
            .expect_full_load(2500),
        Case::new("narrow-kill", 10)
            .with_narrow_links()
            .with_event(0, 3000, kill(0))
            .expect_full_load(2500)
            .allow_replacements(1),
        rolling_restart.with_narrow_links().expect_full_load(2500),
        Case::new("narrow-empty-disk", 20)
            .with_narrow_links()
            .with_joining_node()
            .expect_full_load(700),
        Case::new("narrow-site", 12)
            .with_fault(limit_links(list_nodes(10..13), 100.0))
            .expect_full_load(2500),
        Case::new("full-links", 12)
            .with_fault(limit_links(list_all_nodes(), 100.0))
            .without_retries()
            .without_interval_scale()
            .expect_goodput(22_500.0),
        Case::new("full-links-80", 12)
            .with_fault(limit_links(list_all_nodes(), 80.0))
            .without_retries()
            .without_interval_scale()
            .expect_goodput(18_000.0),
        long_round_trips,
    ]
}

fn list_bare_quorum_cases() -> Vec<Case> {
    let conditions = LinkConditions {
        delay: Duration::from_millis(200),
        ..Default::default()
    };
    let delay_link = |sources, targets| Fault::Link {
        sources,
        targets,
        conditions,
    };
    let (withhold, fifth) = (
        BehaviorSpec::Withhold {
            to: list_all_nodes(),
        },
        vec![FIFTH_NODE],
    );
    vec![
        Case::new("four-down-narrow-fifth", 12)
            .with_four_down()
            .with_fault(limit_links(fifth.clone(), 80.0))
            .without_retries()
            .without_interval_scale()
            .expect_goodput(18_000.0),
        Case::new("four-down-distant-fifth", 20)
            .with_four_down()
            .with_fault(delay_link(fifth.clone(), list_all_nodes()))
            .with_fault(delay_link(list_all_nodes(), fifth.clone()))
            .expect_goodput(0.9 * PEAK_PER_S)
            .expect_wait(2500),
        Case::new("four-hostile-slow-fifth", 30)
            .with_hostile_nodes(&FAULTY_NODES, &withhold)
            .with_fault(Fault::SlowSync {
                node: FIFTH_NODE,
                delay: Duration::from_millis(400),
            })
            .expect_goodput(0.9 * PEAK_PER_S)
            .expect_wait(2700),
        (list_all_nodes().into_iter())
            .fold(Case::new("all-slow-syncs", 15), |case, node| {
                let delay = Duration::from_millis(120);
                case.with_fault(Fault::SlowSync { node, delay })
            })
            .expect_goodput(0.9 * PEAK_PER_S)
            .expect_wait(3000),
        Case::new("four-down-starved-fifth", 12)
            .with_four_down()
            .with_fault(Fault::CoreLimit {
                nodes: fifth,
                core_count: 1.0 / 3.0,
            })
            .without_retries()
            .expect_goodput(0.9 * compute_capacity(1.0 / 3.0, 9, 1))
            .expect_p99(1500),
    ]
}

fn list_outage_cases() -> Vec<Case> {
    let split = |count| Fault::Partition {
        sides: vec![list_nodes(0..count), list_nodes(count..NODE_COUNT as u8)],
    };
    let flapping = (0..5).fold(Case::new("flapping-partition", 30), |case, index| {
        case.with_event(index * 6000, index * 6000 + 3000, Action::Fault(split(7)))
    });
    let lose_master = |name, action| {
        Case::new(name, 6)
            .with_action(action)
            .expect_wait(1900)
            .allow_replacements(1)
    };
    let targets = Targets {
        payers: (1..=BANK_COUNT).map(BankId).collect(),
        payees: Vec::new(),
    };
    let censor = BehaviorSpec::CensorEntry {
        targets,
        delay_ms: None,
    };
    vec![
        flapping.expect_wait(5000).allow_replacements(5),
        Case::new("banks-cut-off", 20)
            .with_fault(Fault::BanksCutOff)
            .expect_wait(22_000),
        lose_master("master-frozen", Action::PauseMaster),
        lose_master("master-cut-off", Action::Fault(split(1))),
        lose_master(
            "master-without-power",
            Action::Crash(list_nodes([0]), CrashKind::PowerLoss),
        ),
        Case::new("master-frozen-in-cooldown", 12)
            .with_event(0, 3000, Action::PauseMaster)
            .with_event(6000, 12_000, Action::PauseMaster)
            .expect_wait(4200)
            .allow_replacements(2),
        Case::new("hostile-entry", 6)
            .with_hostile_nodes(&[1], &censor)
            .expect_full_load(1000),
        Case::new("colluding-entries", 6)
            .with_hostile_nodes(&[0, 1, 2, 3], &censor)
            .expect_full_load(1600),
        Case::new("random-stalls", 12)
            .with_fault(Fault::Stalls {
                nodes: list_all_nodes(),
                stalls_per_s: 4.0,
                max_duration: Duration::from_millis(500),
            })
            .expect_full_load(2500),
    ]
}

/// The cores are cut down, so that the peak load is about the capacity.
fn build_overload_case(size: u64, percent: u32, has_retries: bool) -> Case {
    const CORE_COUNT: f64 = 0.4;
    let capacity_per_s = compute_capacity(CORE_COUNT, NODE_COUNT as u32, size);
    // The peak load of single transfers goes on, and takes its share of the cores.
    let peak_share = PEAK_PER_S / compute_capacity(CORE_COUNT, NODE_COUNT as u32, 1);
    let requests_per_s = capacity_per_s * (f64::from(percent) / 100.0 - peak_share);
    let kind = if size == 1 { "single" } else { "batched" };
    let suffix = if has_retries { "-retried" } else { "" };
    let mut case = Case::new(&format!("{kind}-{percent}-percent{suffix}"), 10)
        .with_fault(Fault::CoreLimit {
            nodes: list_all_nodes(),
            core_count: CORE_COUNT,
        })
        .with_action(Action::Load {
            requests_per_s,
            size,
        })
        .expect_p99(600);
    case.has_retries = has_retries;
    case.limits.max_small_bank_error_share = 0.01;
    // A fair share of each bank's mix gets the offered load divided by the overload.
    let offered_per_s = PEAK_PER_S + requests_per_s * size as f64;
    case.expect_goodput(0.9 * offered_per_s * 100.0 / f64::from(percent))
}

fn list_load_cases() -> Vec<Case> {
    let flood = Action::Flood {
        requests_per_s: 20_000.0,
        size: 100,
    };
    let mut cases = vec![
        Case::new("one-bank-bulk", 6)
            .with_action(flood)
            .without_retries()
            .expect_goodput(FULL_LOAD_PER_S)
            .expect_p99(350),
    ];
    for size in [1, 100] {
        for percent in [150, 300] {
            cases.extend([false, true].map(|it| build_overload_case(size, percent, it)));
        }
    }
    cases
}

fn list_loss_cases() -> Vec<Case> {
    let lose = |nodes, percent: f64| Fault::PacketLoss {
        nodes,
        probability: percent / 100.0,
    };
    let build_case = |name, nodes, percent| Case::new(name, 6).with_fault(lose(nodes, percent));
    let conditions = LinkConditions {
        reordering: Duration::from_millis(10),
        ..Default::default()
    };
    let reordering = Fault::Link {
        sources: list_all_nodes(),
        targets: list_all_nodes(),
        conditions,
    };
    vec![
        build_case("loss-one-per-mille", list_all_nodes(), 0.1)
            .expect_full_load(700)
            .expect_p99(300),
        build_case("loss-one-percent", list_all_nodes(), 1.0)
            .expect_full_load(1000)
            .expect_p99(350),
        build_case("loss-master-site", list_nodes(0..4), 1.0)
            .expect_full_load(1000)
            .expect_p99(350),
        build_case("loss-three-percent", list_all_nodes(), 3.0)
            .expect_full_load(1500)
            .expect_p99(550),
        build_case("loss-reordering", list_all_nodes(), 1.0)
            .with_fault(reordering)
            .expect_full_load(1500)
            .expect_p99(550),
        // At three times the peak rate, the node gains 2 s of blocks per second.
        Case::new("loss-empty-disk", 6)
            .with_joining_node()
            .with_fault(lose(list_all_nodes(), 0.3))
            .expect_full_load(2000),
    ]
}
