//! Nodes that start on other nodes' backups and snapshots, and logs that are repaired from peers (T1).

use dimora_sim::{BackupForgery, CrashKind, Restore, Simulation, Violation};
use dimora_types::NodeId;

use crate::support::*;

const SOURCE: NodeId = NodeId(1);
const TARGET: NodeId = NodeId(3);

/// Restores each form of copy in turn, and returns the cluster after a bare quorum has served with it.
fn restore_copies(forgery: Option<BackupForgery>) -> Result<Simulation, Violation> {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    simulation.run_for(from_s(2))?;
    for (is_snapshot, is_in_place) in [(true, true), (false, true), (true, false), (false, false)] {
        let restore = Restore {
            source: SOURCE,
            forgery,
            is_snapshot,
            is_in_place,
        };
        let restore_count = simulation.record().restore_count;
        simulation.restore_node(TARGET, restore);
        // No snapshot can be made in the round trip in which its checkpoint has no certificate yet.
        if forgery.is_none() && simulation.record().restore_count == restore_count {
            simulation.run_for(from_s(1) / 10)?;
            simulation.restore_node(TARGET, restore);
        }
        simulation.start_node(TARGET);
        simulation.run_for(from_s(1))?;
        simulation.audit_stores()?;
    }
    check_bare_quorum(&mut simulation, TARGET, from_s(30))?;
    Ok(simulation)
}

#[test]
fn honest_backups_and_snapshots_are_restored() -> TestResult {
    let simulation = restore_copies(None)?;
    let record = simulation.record();
    assert_eq!((record.restore_count, record.refused_backup_count), (4, 0));
    Ok(())
}

#[test]
fn forged_tail_is_cut() -> TestResult {
    assert!(
        restore_copies(Some(BackupForgery::Tail))?
            .record()
            .restore_count
            >= 2
    );
    Ok(())
}

#[test]
fn forged_checkpoint_and_truncated_file_are_refused() -> TestResult {
    for forgery in [BackupForgery::Checkpoint, BackupForgery::Cut] {
        assert!(restore_copies(Some(forgery))?.record().refused_backup_count >= 2);
    }
    Ok(())
}

#[test]
fn forged_history_is_not_served() -> TestResult {
    assert!(
        restore_copies(Some(BackupForgery::History))?
            .record()
            .restore_count
            > 0
    );
    Ok(())
}

#[test]
fn flipped_bits_in_all_logs_heal_although_sources_alter_the_blocks() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
    for _ in 0..4 {
        simulation.run_for(from_s(2))?;
        for node in (0..4).map(NodeId) {
            simulation.flip_log_bit(node);
            simulation.restart_node(node, CrashKind::Kill, from_ms(100));
        }
        simulation.check_progress(from_s(20))?;
    }
    simulation.run_for(from_s(3))?;
    let record = simulation.record();
    assert!(record.repaired_segment_count >= 8 && record.altered_repair_count > 0);
    assert!((0..4).all(|index| !has_reported_loss(&simulation, NodeId(index))));
    check_bare_quorum(&mut simulation, NodeId(0), from_s(20))
}
