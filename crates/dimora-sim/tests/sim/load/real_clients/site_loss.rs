//! The master's primary loses power under load, alone or with its site and the busiest banks' entry nodes.

use std::num::NonZeroUsize;

use dimora_sim::{CrashKind, Fault, Load, RealBanks, Simulation, SimulationConfig, Violation};
use dimora_types::NodeId;

use super::fixture::{SMALL_BANKS, start_banks};
use crate::support::*;

/// Rates and budgets are divided by this, and the costs are multiplied by it.
const SCALE: u32 = 25;
const SITE_NODE_COUNT: u8 = 4;
/// Once the site is lost, every certificate needs this node.
const DISTANT_NODE: NodeId = NodeId(11);

/// The largest bank sends 22% of `transfers_per_s`.
fn start_cluster(transfers_per_s: u32) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1, 13).with_interval(from_ms(10));
    config.bank_count = *SMALL_BANKS.end();
    config.consensus.lane_budget_bytes /= SCALE as usize;
    config.execution_time_per_transfer = from_s(1) * SCALE / 1_000_000;
    let mut banks = RealBanks::default();
    let bytes_per_s = banks.client.entry_node_bytes_per_s.get() / SCALE as usize;
    banks.client.entry_node_bytes_per_s = NonZeroUsize::new(bytes_per_s).unwrap();
    banks.costs.signature_time = from_s(1) * SCALE / 600_000;
    config.real_banks = Some(banks);
    let mut simulation = start_banks(config)?;
    for (payers, share) in [
        (1..=1, 0.22),
        (2..=2, 0.10),
        (3..=3, 0.06),
        (4..=7, 0.12),
        (8..=20, 0.13),
        (21..=127, 0.37),
    ] {
        simulation.start_load(Load {
            payers: Some(payers),
            ..Load::new(f64::from(transfers_per_s / SCALE) * share)
        });
    }
    Ok(simulation)
}

/// Cuts the power of the first `node_count` nodes. No attempt may fail, and no bank may wait for `max_wait_ms`.
fn check_power_loss(mut simulation: Simulation, node_count: u8, max_wait_ms: u64) -> TestResult {
    simulation.run_for(from_s(3))?;
    assert_eq!(simulation.get_master_primary(), NodeId(0));
    for node in (0..node_count).map(NodeId) {
        simulation.crash_node(node, CrashKind::PowerLoss);
    }
    simulation.run_for(from_ms(max_wait_ms + 500))?;
    assert_eq!(simulation.record().failed_attempts.len(), 0);
    let wait = simulation.get_longest_wait();
    assert!(wait < from_ms(max_wait_ms), "{wait:?}");
    Ok(())
}

#[test]
fn loss_of_the_masters_site_at_250_000_per_s_delays_no_bank_by_3_s() -> TestResult {
    check_power_loss(start_cluster(250_000)?, SITE_NODE_COUNT, 3000)
}

/// The slow syncs lengthen the replacement and every round, but are no queue.
#[test]
fn loss_of_the_masters_site_beside_a_slow_disk_fails_no_request() -> TestResult {
    let mut simulation = start_cluster(250_000)?;
    simulation.start_fault(Fault::SlowDisk {
        node: DISTANT_NODE,
        delay: from_ms(120),
    });
    check_power_loss(simulation, SITE_NODE_COUNT, 4200)
}

#[test]
fn loss_of_the_master_at_450_000_per_s_delays_no_bank_by_2500_ms() -> TestResult {
    check_power_loss(start_cluster(450_000)?, 1, 2500)
}
