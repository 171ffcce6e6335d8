//! Draws a cluster. Most seeds get few nodes and long intervals, which makes them cheap, and small
//! limits, so that a run of seconds crosses windows, checkpoints and segment boundaries.

use std::time::Duration;

use dimora_consensus::VerificationPolicy;

use crate::{Random, RealBanks, SimulationConfig, Topology, WorkCosts};

/// The other seeds keep the imitated banks, whose unlimited resends are harder on the core.
const REAL_BANKS_PROBABILITY: f64 = 0.5;

/// In one of this many seeds, nodes that are behind fetch snapshots.
const SNAPSHOT_SEED_DIVISOR: u64 = 4;

pub fn draw_config(random: &mut Random) -> SimulationConfig {
    let (node_count, intervals_ms): (usize, &[u64]) = match random.draw_index(100) {
        0..80 => (4, &[4, 10, 20, 20, 40, 40, 40, 40, 80, 80]),
        80..96 => (7, &[20, 40, 40, 80, 80]),
        _ => (13, &[40, 80, 80]),
    };
    let interval_ms = random.choose_value(intervals_ms);
    let mut config = SimulationConfig::new(random.draw_u64(), node_count)
        .with_interval(Duration::from_millis(interval_ms));
    config.bank_count = random.draw_range(2..=6) as u32;
    config.disk_latency = Duration::from_millis(random.choose_value(&[1, 1, 5, 20]));
    config.processing_latency = Duration::from_millis(random.choose_value(&[0, 1, 10]));
    if random.draw_bool(0.3) {
        config.id_window = Duration::from_secs(random.draw_range(2..=10));
    }
    // The threshold is 64 blocks, or 4 for an empty node.
    config.snapshot_lag_bytes = config
        .seed
        .is_multiple_of(SNAPSHOT_SEED_DIVISOR)
        .then_some(1 << 20);
    vary_topology(&mut config.topology, random);

    let consensus = &mut config.consensus;
    consensus.lane_window = random.choose_value(&[4, 16, 2560 / interval_ms.max(10)]);
    consensus.proposal_window = random.choose_value(&[8, 16, 32, 5120 / interval_ms.max(10)]);
    // Room for a window of empty batches and a few requests.
    let small_budget_bytes = (8 << 10) + 512 * consensus.lane_window as usize;
    consensus.lane_budget_bytes =
        random.choose_value(&[small_budget_bytes, consensus.lane_budget_bytes]);
    consensus.checkpoint_bytes =
        random.choose_value(&[8 << 10, 64 << 10, consensus.checkpoint_bytes]);
    consensus.verification =
        random.choose_value(&[VerificationPolicy::All, VerificationPolicy::Designated]);

    let store = &mut config.store;
    store.segment_bytes = random.choose_value(&[4 << 10, 32 << 10, store.segment_bytes]);
    store.checkpoint_transfer_count = random.choose_value(&[20, 100, 1000]);
    store.checkpoint_block_count = random.choose_value(&[16, 64, 1000]);
    store.id_memtable_record_count = store.checkpoint_transfer_count * 3 / 2;
    store.id_filter_bytes = random.choose_value(&[0, store.id_filter_bytes]);
    store.startup_verification_bytes = random.choose_value(&[0, store.startup_verification_bytes]);
    if random.draw_bool(REAL_BANKS_PROBABILITY) {
        let signature_time = Duration::from_micros(random.choose_value(&[0, 50, 2000]));
        config.real_banks = Some(RealBanks {
            costs: WorkCosts {
                handshake_time: 5 * signature_time,
                message_time: signature_time / 5,
                signature_time,
            },
            ..RealBanks::default()
        });
    }
    config
}

fn vary_topology(topology: &mut Topology, random: &mut Random) {
    let max_rtt_ms = match random.draw_index(4) {
        0 => 2,
        1 => 200,
        _ => return,
    };
    topology.jitter = random.draw_duration(0..=max_rtt_ms / 2);
    for first in 0..topology.rtt_ms.len() {
        for second in 0..first {
            let rtt_ms = random.draw_range(1..=max_rtt_ms);
            (
                topology.rtt_ms[first][second],
                topology.rtt_ms[second][first],
            ) = (rtt_ms, rtt_ms);
        }
    }
}
