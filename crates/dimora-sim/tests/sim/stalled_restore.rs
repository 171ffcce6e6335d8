//! A restore without the journal that stalls the ledger is undone by moving the old directory back.

use dimora_consensus::Event;
use dimora_sim::{CrashKind, DiskDamage};
use dimora_types::{NodeId, PeerMessage, Role};

use crate::support::*;

const RESTORED_NODE: NodeId = NodeId(1);
/// It answers recovery requests and does nothing else, like a node that cannot catch up.
const LAGGING_NODE: NodeId = NodeId(3);

fn undo_restore(has_handover: bool) -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    let is_dropped =
        |message: &PeerMessage| !matches!(message, PeerMessage::RecoveryRequest { .. });
    add_behavior(&simulation, LAGGING_NODE, DropInputs(is_dropped));
    simulation.run_for(from_s(1))?;
    simulation.crash_node(RESTORED_NODE, CrashKind::Kill);
    simulation.copy_disk(RESTORED_NODE);
    simulation.damage_disk(RESTORED_NODE, DiskDamage::Wipe);
    if has_handover {
        simulation.resign_primary(simulation.get_master_primary());
    }
    simulation.run_for(from_s(1))?;
    simulation.start_node(RESTORED_NODE);
    simulation.run_for(from_s(6))?;
    let status = simulation.get_status(RESTORED_NODE).unwrap();
    assert_eq!(status.role, Role::Recovering);

    let event_count = simulation.record().events.len();
    simulation.damage_disk(RESTORED_NODE, DiskDamage::Rollback);
    simulation.crash_node(LAGGING_NODE, CrashKind::Kill);
    simulation.start_node(RESTORED_NODE);
    simulation.check_payment(from_s(15))?;
    let mut events = simulation.record().events[event_count..].iter();
    assert!(!events.any(|(_, _, event)| matches!(event, Event::DiskOutdated { .. })));
    assert!((status.problems.iter()).any(|problem| problem.kind() == "recovery_stalled"));
    Ok(())
}

#[test]
fn old_directory_ends_the_stall() -> TestResult {
    undo_restore(false)
}

#[test]
fn old_directory_ends_the_stall_although_the_peers_have_voted_for_a_handover() -> TestResult {
    undo_restore(true)
}
