//! Helpers for scripted scenarios. All times are simulated.

use std::time::Duration;

use dimora_consensus::Event;
use dimora_sim::{CrashKind, Load, LoadId, Mix, Simulation, SimulationConfig, Violation};
use dimora_types::{Height, NodeId};

pub type TestResult = Result<(), Violation>;

pub const fn from_s(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub const fn from_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Returns a configuration whose windows, journal and segments are so small that a run of seconds
/// passes each several times.
pub fn build_small_config(seed: u64, node_count: usize) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed, node_count).with_interval(from_ms(20));
    config.consensus.lane_window = 16;
    config.consensus.proposal_window = 32;
    config.consensus.checkpoint_bytes = 16 << 10;
    config.store.segment_bytes = 16 << 10;
    config.store.checkpoint_block_count = 32;
    config
}

/// Returns a cluster that has served every kind of operation for one second, and its load.
pub fn start_cluster(config: SimulationConfig) -> Result<(Simulation, LoadId), Violation> {
    let mut simulation = Simulation::new(config);
    let load = Load {
        mix: Mix::AllOperations,
        size: 1..=4,
        ..Load::new(30.0)
    };
    let load_id = simulation.start_load(load);
    simulation.run_for(from_s(1))?;
    Ok((simulation, load_id))
}

/// Requires progress, then stops f nodes other than `node` and requires progress again.
pub fn check_bare_quorum(
    simulation: &mut Simulation,
    node: NodeId,
    timeout: Duration,
) -> TestResult {
    simulation.check_progress(timeout)?;
    let committee = simulation.committee().clone();
    let correct_nodes = simulation.get_correct_nodes();
    let mut others: Vec<_> = committee.nodes().filter(|other| *other != node).collect();
    others.sort_by_key(|other| correct_nodes.contains(other));
    for other in &others[..committee.max_faulty()] {
        simulation.crash_node(*other, CrashKind::Kill);
    }
    simulation.check_progress(timeout)?;
    simulation.audit_stores()
}

pub fn has_reported_loss(simulation: &Simulation, node: NodeId) -> bool {
    let mut events = simulation.record().events.iter();
    events.any(|(_, source, event)| *source == node && matches!(event, Event::DiskOutdated { .. }))
}

/// Returns 0 for a node that is down.
pub fn get_block_height(simulation: &Simulation, node: NodeId) -> Height {
    simulation
        .get_status(node)
        .map_or(0, |status| status.block_height)
}
