//! Turns a seed into a whole test: a configuration, a workload and a schedule of faults.
//!
//! A run has three stages. Faults are injected under load. Then the benign faults heal, hostile
//! nodes carry on, and the cluster must make progress, in some seeds also through an operators'
//! procedure. Then f nodes stop, so that every remaining
//! node, whatever it has been through, must serve in a bare quorum.

mod configuration;
mod hostility;
mod injector;
mod procedures;

use std::time::Duration;

use self::injector::Injector;
use self::procedures::wait_until_correct_nodes_vote;
pub use self::procedures::{repair_nodes_in_turn, revoke_key_during_outage};
use crate::{CrashKind, DiskDamage, Load, Mix, Random, Simulation, SimulationConfig, Violation};

/// The simulated time within which a healed cluster must make progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

/// The share of the seeds in which the hostile nodes return as correct ones. Their recovery is long.
const REINSTALL_PROBABILITY: f64 = 0.3;

/// The time in which every node scrubs its log and repairs it, before its source may stop.
const SCRUB_DURATION: Duration = Duration::from_millis(2500);

pub struct SeedRun {
    pub simulation: Simulation,
    pub result: Result<(), Violation>,
}

/// Runs `seed`. A panic anywhere in the production code is reported as a violation.
pub fn run_seed(seed: u64, is_traced: bool) -> SeedRun {
    run_seed_with(seed, |config| config.is_traced = is_traced)
}

/// Runs `seed` after `customize` has changed the configuration that it draws.
pub fn run_seed_with(seed: u64, customize: impl FnOnce(&mut SimulationConfig)) -> SeedRun {
    let mut random = Random::new(seed);
    let mut config = configuration::draw_config(&mut random.fork_stream());
    customize(&mut config);
    if config.is_traced {
        eprintln!("{:?}\n{:?}", config.topology, config.consensus);
    }
    let mut simulation = Simulation::new(config);
    let result = simulation.catch_panic(|simulation| run_stages(simulation, &mut random));
    SeedRun { simulation, result }
}

/// Restarts each node that has been hostile on an empty disk, as its owner would.
fn reinstall_faulty_nodes(simulation: &mut Simulation) {
    let correct_nodes = simulation.get_correct_nodes();
    for node in simulation.committee().nodes() {
        if !correct_nodes.contains(&node) {
            simulation.damage_disk(node, DiskDamage::Wipe);
            simulation.start_node(node);
        }
    }
}

/// Only some seeds run one, because each takes about as long as the rest of a seed.
fn run_procedure(simulation: &mut Simulation, random: &mut Random) -> Result<(), Violation> {
    let is_healthy = simulation.get_correct_nodes().len() == simulation.committee().node_count()
        && simulation.history().last_key_change().is_none()
        && !simulation.has_queued_command();
    match random.draw_index(24) {
        0 if is_healthy => repair_nodes_in_turn(simulation, random),
        1 if is_healthy => revoke_key_during_outage(simulation, random.draw_bool(0.5), random),
        _ => Ok(()),
    }
}

fn run_stages(simulation: &mut Simulation, random: &mut Random) -> Result<(), Violation> {
    let load = Load {
        mix: Mix::AllOperations,
        // Under the default window, no generation of the id log is due within a run.
        has_misdated_transfers: simulation.cluster().id_window() < dimora_types::DEFAULT_ID_WINDOW,
        size: 1..=random.choose_value(&[1, 4, 4, 16]),
        ..Load::new(random.choose_value(&[0.5, 3.0, 8.0, 8.0, 20.0, 50.0]))
    };
    let load_id = simulation.start_load(load);
    let mut injector = Injector::new(simulation, random.fork_stream());
    injector.inject_faults(simulation, random.draw_duration(2000..=12_000))?;

    simulation.heal_benign_faults();
    if random.draw_bool(0.3) {
        simulation.stop_load(load_id);
    }
    simulation.check_progress(PROGRESS_TIMEOUT)?;

    if injector.steps_all_clocks() {
        simulation.check_payment(PROGRESS_TIMEOUT)?;
    }
    if injector.damages_logs() {
        simulation.run_for(SCRUB_DURATION)?;
    }
    run_procedure(simulation, random)?;

    injector.stop_hostile_faults(simulation);
    if random.draw_bool(REINSTALL_PROBABILITY) {
        reinstall_faulty_nodes(simulation);
        simulation.check_all_lanes(PROGRESS_TIMEOUT)?;
    }
    let committee = simulation.committee().clone();
    let correct_nodes = simulation.get_correct_nodes();
    wait_until_correct_nodes_vote(simulation)?;
    let survivors = random.choose_subset(correct_nodes, committee.quorum());
    for node in committee.nodes().filter(|node| !survivors.contains(node)) {
        simulation.crash_node(
            node,
            random.choose_value(&[CrashKind::Kill, CrashKind::PowerLoss]),
        );
    }
    simulation.check_progress(PROGRESS_TIMEOUT)?;
    simulation.audit_stores()
}
