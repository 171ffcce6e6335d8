//! A resignation ends its view, even if its message is lost or its signer restarts.

use dimora_sim::{CrashKind, Fault};
use dimora_types::View;

use crate::support::*;

/// The primary's vote would otherwise stand alone, and put a later recovery's floor in a view that
/// the cluster never enters.
#[test]
fn resignation_takes_effect_although_its_first_message_is_lost() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(7, 4))?;
    let primary = simulation.get_master_primary();
    let others = simulation
        .committee()
        .nodes()
        .filter(|node| *node != primary);
    let sides = vec![vec![primary], others.collect()];
    let partition = simulation.start_fault(Fault::Partition { sides });
    simulation.resign_primary(primary);
    simulation.run_for(from_ms(100))?;
    simulation.stop_fault(partition);
    simulation.run_for(from_s(1))?;
    assert_eq!(simulation.get_view(), View(1));
    simulation.check_progress(from_s(2))
}

/// Seed 793769.
#[test]
fn resignation_is_repeated_after_a_restart() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(7, 4))?;
    let primary = simulation.get_master_primary();
    let sides = simulation
        .committee()
        .nodes()
        .map(|node| vec![node])
        .collect();
    let partition = simulation.start_fault(Fault::Partition { sides });
    simulation.resign_primary(primary);
    simulation.run_for(from_ms(100))?;
    simulation.restart_node(primary, CrashKind::Kill, from_ms(10));
    simulation.stop_fault(partition);
    simulation.run_for(from_s(2))?;
    assert_eq!(simulation.get_view(), View(1));
    Ok(())
}
