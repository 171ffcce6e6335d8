//! L4: a primary that the watchdog tolerates delays the load, and cannot lower it.

use std::time::Duration;

use dimora_sim::adversary::BehaviorSpec;
use dimora_sim::{Fault, Load, RealBanks, Simulation, SimulationConfig, Violation};

use dimora_types::NodeId;

use crate::load::full_lanes::start_filling_lanes;
use crate::support::*;

/// Budgets and rates are divided by this, and the cost of a transfer is multiplied by it.
const SCALE: u32 = 100;
const BANK_COUNT: u32 = 28;
const ONSET_DURATION: Duration = from_s(3);
const MEASURED_DURATION: Duration = from_s(12);
/// A request that waits longer counts as lost, so a growing backlog does too.
const MAX_WAIT: Duration = from_s(3);

/// The figures are those of a real cluster, before `SCALE` is applied.
#[derive(Clone, Copy, Debug)]
struct Traffic {
    node_count: usize,
    payer_count: u32,
    transfers_per_s: u32,
    transfers_per_request: u64,
    details_bytes: usize,
    executor_transfers_per_s: u32,
    entry_node: Option<NodeId>,
    /// If set, f followers fill their lanes.
    has_hostile_lanes: bool,
}

/// 15 MB/s per lane.
const DETAILS: Traffic = Traffic {
    node_count: 4,
    payer_count: BANK_COUNT,
    transfers_per_s: 28_000,
    transfers_per_request: 1,
    details_bytes: 2000,
    executor_transfers_per_s: 1_000_000,
    entry_node: None,
    has_hostile_lanes: false,
};

/// 32 MB/s per lane.
const LARGE_DETAILS: Traffic = Traffic {
    transfers_per_s: 31_000,
    details_bytes: 4000,
    ..DETAILS
};

/// 125,000 transfers/s per lane.
const LARGE_REQUESTS: Traffic = Traffic {
    transfers_per_s: 500_000,
    transfers_per_request: 20,
    details_bytes: 0,
    ..DETAILS
};

/// The executor is busy for 80% of the time.
const BUSY_EXECUTOR: Traffic = Traffic {
    transfers_per_s: 200_000,
    executor_transfers_per_s: 250_000,
    ..LARGE_REQUESTS
};

/// The limit on the f busiest lanes applies.
const ONE_BANK: Traffic = Traffic {
    entry_node: Some(NodeId(3)),
    payer_count: 1,
    transfers_per_s: 100_000,
    executor_transfers_per_s: 200_000,
    ..LARGE_REQUESTS
};

const HOSTILE_LANES: Traffic = Traffic {
    node_count: 7,
    transfers_per_s: 4000,
    details_bytes: 0,
    has_hostile_lanes: true,
    ..DETAILS
};

#[derive(Clone, Copy, Debug)]
enum Lag {
    Constant {
        delay_ms: u64,
    },
    /// The primary proposes once per period.
    Periodic {
        period_ms: u64,
    },
    SlowDisk {
        sync_ms: u64,
    },
    /// The primary hides its votes, so the master awaits a voter with syncs of 450 ms.
    BesideSlowVoter {
        delay_ms: u64,
    },
}

fn start_lag(simulation: &mut Simulation, lag: Lag) {
    let node = simulation.get_master_primary();
    let build_fault = |behavior| Fault::Hostile { node, behavior };
    if matches!(lag, Lag::BesideSlowVoter { .. }) {
        simulation.start_fault(build_fault(BehaviorSpec::FavorBackups));
        let (node, delay) = (NodeId(0), from_ms(450));
        simulation.start_fault(Fault::SlowDisk { node, delay });
    }
    simulation.start_fault(match lag {
        Lag::Constant { delay_ms } | Lag::BesideSlowVoter { delay_ms } => {
            build_fault(BehaviorSpec::Delay { delay_ms })
        }
        Lag::Periodic { period_ms } => build_fault(BehaviorSpec::Stall {
            stall_ms: period_ms - 25,
            period_ms,
        }),
        Lag::SlowDisk { sync_ms } => Fault::SlowDisk {
            node,
            delay: from_ms(sync_ms),
        },
    });
}

/// Returns the percentage of `traffic` that is saved under `lag`, and the number of views that end.
fn measure_saved_percent(
    traffic: Traffic,
    lag: Lag,
    is_in_cooldown: bool,
) -> Result<(usize, usize), Violation> {
    let mut config = SimulationConfig::new(1, traffic.node_count).with_interval(from_ms(10));
    // The last bank signs the hostile requests.
    config.bank_count = BANK_COUNT + 1;
    config.consensus.lane_budget_bytes /= SCALE as usize;
    config.execution_time_per_transfer = from_s(1) * SCALE / traffic.executor_transfers_per_s;
    let mut real_banks = RealBanks {
        retry_delay: None,
        ..RealBanks::default()
    };
    real_banks.client.entry_node = traffic.entry_node;
    config.real_banks = Some(real_banks);
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    if is_in_cooldown {
        let load = simulation.start_load(Load::new(30.0));
        simulation.run_for(from_s(1))?;
        start_cooldown(&mut simulation)?;
        simulation.stop_load(load);
        simulation.run_for(from_s(2))?;
    }
    let view_count = list_rules(&simulation).len();
    assert_eq!(view_count, usize::from(is_in_cooldown));
    let size = traffic.transfers_per_request;
    let requests_per_s = f64::from(traffic.transfers_per_s / SCALE) / size as f64;
    let load = simulation.start_load(Load {
        payers: Some(1..=traffic.payer_count),
        size: size..=size,
        details_bytes: traffic.details_bytes,
        ..Load::new(requests_per_s)
    });
    if traffic.has_hostile_lanes {
        start_filling_lanes(&mut simulation);
    }
    simulation.run_for(from_s(4))?;
    start_lag(&mut simulation, lag);
    let start = simulation.now() + ONSET_DURATION;
    simulation.run_for(ONSET_DURATION + MEASURED_DURATION)?;
    simulation.stop_load(load);
    simulation.run_for(MAX_WAIT)?;
    let lost_per_mille = simulation.compute_lost_per_mille(start..simulation.now(), MAX_WAIT);
    let ended_count = list_rules(&simulation).len() - view_count;
    Ok(((1000 - lost_per_mille) / 10, ended_count))
}

fn check_lags(traffic: Traffic, lags: &[Lag], is_in_cooldown: bool) -> TestResult {
    for lag in lags {
        let (saved_percent, ended_count) = measure_saved_percent(traffic, *lag, is_in_cooldown)?;
        assert!(saved_percent >= 95, "{lag:?}: {saved_percent}% is saved");
        assert_eq!(ended_count, 0, "{lag:?}");
    }
    Ok(())
}

const LAGS_IN_COOLDOWN: [Lag; 3] = [
    Lag::Constant { delay_ms: 1000 },
    Lag::Periodic { period_ms: 1100 },
    Lag::SlowDisk { sync_ms: 450 },
];

#[test]
fn lag_in_the_cooldown_does_not_limit_transfers_with_details() -> TestResult {
    check_lags(DETAILS, &LAGS_IN_COOLDOWN, true)
}

#[test]
fn lag_in_the_cooldown_does_not_limit_transfers_with_large_details() -> TestResult {
    check_lags(LARGE_DETAILS, &LAGS_IN_COOLDOWN, true)
}

#[test]
fn lag_in_the_cooldown_does_not_limit_large_requests() -> TestResult {
    check_lags(LARGE_REQUESTS, &LAGS_IN_COOLDOWN, true)
}

#[test]
fn lag_in_the_cooldown_does_not_limit_the_load_of_a_busy_executor() -> TestResult {
    check_lags(BUSY_EXECUTOR, &LAGS_IN_COOLDOWN, true)
}

#[test]
fn lag_in_the_cooldown_does_not_limit_the_load_of_one_lane() -> TestResult {
    check_lags(ONE_BANK, &LAGS_IN_COOLDOWN, true)
}

#[test]
fn lag_in_the_cooldown_does_not_limit_the_load_beside_hostile_lanes() -> TestResult {
    check_lags(HOSTILE_LANES, &LAGS_IN_COOLDOWN, true)
}

/// Known issue: a second of 100 MB/s does not fit in a lane's eight budgets.
#[test]
#[should_panic(expected = "% is saved")]
fn lag_in_the_cooldown_does_not_limit_100_mb_per_s_in_each_lane() {
    let traffic = Traffic {
        transfers_per_s: 96_000,
        ..LARGE_DETAILS
    };
    let (saved_percent, _) =
        measure_saved_percent(traffic, Lag::Constant { delay_ms: 0 }, true).unwrap();
    assert!(saved_percent >= 95, "the control saves {saved_percent}%");
    check_lags(traffic, &[Lag::Constant { delay_ms: 1000 }], true).unwrap();
}

#[test]
fn lag_outside_the_cooldown_does_not_limit_the_load() -> TestResult {
    let lags = [
        Lag::Constant { delay_ms: 230 },
        Lag::Periodic { period_ms: 250 },
    ];
    check_lags(LARGE_DETAILS, &lags, false)
}

#[test]
fn lag_beside_hidden_votes_and_a_slow_voter_does_not_limit_the_load() -> TestResult {
    let traffic = Traffic {
        entry_node: Some(NodeId(3)),
        transfers_per_s: 14_000,
        ..LARGE_DETAILS
    };
    check_lags(traffic, &[Lag::BesideSlowVoter { delay_ms: 950 }], true)
}
