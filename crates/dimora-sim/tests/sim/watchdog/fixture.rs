//! Clusters and faults that several of the watchdog's tests use.

use std::time::Duration;

use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::adversary::{BehaviorSpec, Targets};
use dimora_sim::{CrashKind, Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{BankId, NodeId, PeerMessage, View};

use crate::support::*;

pub const P3_TIMEOUT: Duration = from_s(20);

pub fn start_steady_load(node_count: usize) -> Result<Simulation, Violation> {
    let config = SimulationConfig::new(1, node_count).with_interval(from_ms(20));
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(30.0));
    simulation.run_for(from_s(1))?;
    Ok(simulation)
}

/// The master is in view 1.
pub fn start_cluster_in_cooldown(node_count: usize) -> Result<Simulation, Violation> {
    let mut simulation = start_steady_load(node_count)?;
    start_cooldown(&mut simulation)?;
    simulation.run_for(from_s(3))?;
    assert_eq!(simulation.get_view(), View(1));
    Ok(simulation)
}

/// The `members` vote only in the backups, and complain about every correct primary.
pub fn hide_master_votes(simulation: &mut Simulation, members: Vec<NodeId>) {
    let strategy = Strategy {
        tactics: vec![Tactic::Accuse, Tactic::HideMasterVotes],
        terms: Vec::new(),
    };
    simulation.start_fault(Fault::Coalition { members, strategy });
}

pub fn list_nodes(simulation: &Simulation) -> Vec<NodeId> {
    simulation.committee().nodes().collect()
}

pub fn slow_all_disks(simulation: &mut Simulation, delay_ms: u64) {
    for node in list_nodes(simulation) {
        let delay = from_ms(delay_ms);
        simulation.start_fault(Fault::SlowDisk { node, delay });
    }
}

pub fn censor_one_bank(simulation: &mut Simulation) {
    let targets = Targets {
        payers: vec![BankId(5)],
        payees: Vec::new(),
    };
    simulation.start_fault(Fault::Hostile {
        node: simulation.get_master_primary(),
        behavior: BehaviorSpec::Censor {
            targets,
            delay_ms: None,
        },
    });
    let filter = DropInputs(|it| matches!(it, PeerMessage::Complaint { .. }));
    add_behavior(simulation, simulation.get_master_primary(), filter);
}

pub fn kill_master_primary(simulation: &mut Simulation) {
    simulation.crash_node(simulation.get_master_primary(), CrashKind::Kill);
}

/// Returns a cluster for runs of minutes, whose proposal window holds 5 s as in production.
pub fn start_coarse_cluster(
    node_count: usize,
    requests_per_s: f64,
) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1, node_count).with_interval(from_ms(40));
    config.consensus.proposal_window = 128;
    config.checkpoint_sync_count = 3;
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(requests_per_s));
    simulation.run_for(from_s(1))?;
    Ok(simulation)
}
