//! The limit on each lane's rate: it slows lanes that fill the disks, and spares a busy correct lane.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{Digest, NodeId, PeerMessage, SignedRequest};

use crate::support::*;

/// Sizes and rates are divided by this, and the costs of a byte and of a transfer are multiplied by it.
const SCALE: u32 = 50;
const TRANSFERS_PER_REQUEST: u64 = 10;
const SEEDS: RangeInclusive<u64> = 1..=8;

/// Drops a request that a correct node has sent in a batch. A busy bank's client resends just a few of its requests.
#[derive(Clone, Default)]
struct DropResends(Arc<Mutex<BTreeSet<Digest>>>);

impl Behavior for DropResends {
    fn filter_request(&mut self, request: &Arc<SignedRequest>, _: &mut Context) -> bool {
        !self.0.lock().unwrap().contains(&request.digest())
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        if let PeerMessage::Batch(batch) = message {
            let digests = batch.requests().iter().map(|request| request.digest());
            self.0.lock().unwrap().extend(digests);
        }
        Verdict::Pass
    }
}

fn build_config(seed: u64) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed, 7);
    config.consensus.lane_budget_bytes /= SCALE as usize;
    config
}

fn build_load(transfers_per_s: u32) -> Load {
    Load {
        size: TRANSFERS_PER_REQUEST..=TRANSFERS_PER_REQUEST,
        ..Load::new(f64::from(transfers_per_s / SCALE) / TRANSFERS_PER_REQUEST as f64)
    }
}

fn start_coalition(simulation: &mut Simulation, tactic: Tactic) {
    simulation.start_fault(Fault::Coalition {
        members: vec![NodeId(5), NodeId(6)],
        strategy: Strategy {
            tactics: vec![tactic],
            terms: Vec::new(),
        },
    });
}

pub fn start_filling_lanes(simulation: &mut Simulation) {
    start_coalition(simulation, Tactic::FillLane);
}

/// The disks write 5 MB/s, of which the banks need about half. The executor has no queue.
fn start_filling_disks(seed: u64) -> Result<Simulation, Violation> {
    let mut config = build_config(seed);
    config.disk_time_per_byte = from_s(1) * SCALE / 5_000_000;
    let mut simulation = Simulation::new(config);
    simulation.start_load(build_load(40_000));
    simulation.run_for(from_s(2))?;
    start_filling_lanes(&mut simulation);
    Ok(simulation)
}

#[test]
fn hostile_lanes_that_fill_the_disks_delay_no_bank_beyond_the_bound() -> TestResult {
    for seed in SEEDS {
        let mut simulation = start_filling_disks(seed)?;
        let filter = DropResends::default();
        for node in simulation.get_correct_nodes() {
            add_behavior(&simulation, node, filter.clone());
        }
        simulation.start_attack_checks(from_ms(4200));
        simulation.run_for(from_s(20))?;
        let blocks = simulation.history().blocks();
        let transfer_count: u64 = blocks.map(|block| block.transfer_count() as u64).sum();
        let record = simulation.record();
        // The attack has not ended: both hostile lanes have had the least limit for its 20 s.
        let bank_count = TRANSFERS_PER_REQUEST * record.completions.len() as u64;
        let hostile_per_s = (transfer_count - bank_count) * u64::from(SCALE) / (2 * 20);
        assert!(hostile_per_s >= 16_384, "seed {seed}: {hostile_per_s}");
        assert!(record.replacements.is_empty(), "seed {seed}");
    }
    Ok(())
}

/// No work queues, so only the greatest limit binds.
#[test]
fn hostile_lanes_store_no_more_than_the_window_of_their_bank() {
    const DURATION_S: u32 = 5;
    /// 512 KiB per 70 ms, at each of the two nodes.
    const MAX_BYTES_PER_S: u32 = 2 * 7_500_000;
    let mut simulation = Simulation::new(build_config(1));
    simulation.check_progress(from_s(5)).unwrap();
    start_filling_lanes(&mut simulation);
    simulation.run_for(from_s(DURATION_S.into())).unwrap();
    let batches = simulation.history().blocks().flat_map(|it| &it.batches);
    let byte_count: usize = batches.map(|batch| batch.payload_bytes()).sum();
    let bytes_per_s = byte_count as u32 / DURATION_S * SCALE;
    assert!(
        bytes_per_s <= MAX_BYTES_PER_S,
        "hostile lanes store {bytes_per_s} bytes/s"
    );
}

/// One bank sends 100,000 transfers/s, six times the least limit, to an executor that does 125,000.
#[test]
fn withheld_acks_do_not_throttle_a_correct_lane_that_has_most_of_the_capacity() -> TestResult {
    let mut config = build_config(1);
    config.execution_time_per_transfer = Duration::from_micros(8) * SCALE;
    let mut simulation = Simulation::new(config);
    simulation.start_load(Load {
        payers: Some(1..=1),
        ..build_load(100_000)
    });
    simulation.run_for(from_s(2))?;
    start_coalition(&mut simulation, Tactic::HideAcks);
    simulation.start_attack_checks(from_s(1));
    simulation.run_for(from_s(15))?;
    // A bank whose lane is throttled moves from one entry node to the next.
    let completions = &simulation.record().completions;
    let last_lane = completions.last().unwrap().lane;
    let lane_request_count = completions.iter().filter(|it| it.lane == last_lane).count();
    assert!(lane_request_count > completions.len() * 9 / 10);
    Ok(())
}

/// Banks with at most 4 pending requests resend all of them.
#[test]
fn hostile_lanes_that_fill_the_disks_delay_no_resending_bank_beyond_the_bound() -> TestResult {
    for seed in SEEDS {
        let mut simulation = start_filling_disks(seed)?;
        simulation.run_for(from_s(20))?;
        let wait = simulation.get_longest_wait();
        assert!(wait <= from_ms(4200), "seed {seed}: {wait:?}");
    }
    Ok(())
}
