//! Power loss and damaged disks. Each kind has broken a released consensus system.

use dimora_sim::{CrashKind, DiskDamage, Simulation};
use dimora_types::{NodeId, Role};

use crate::support::*;

const NODE: NodeId = NodeId(2);

/// As in tendermint#3089.
#[test]
fn torn_tail_at_any_write_needs_no_repair() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    for operation_count in 0..40 {
        simulation.schedule_disk_failure(NODE, operation_count, CrashKind::PowerLoss, from_ms(10));
        let has_crashed = |s: &Simulation| s.record().write_crash_count > operation_count;
        assert!(simulation.run_until(from_s(5), has_crashed)?);
        let is_voting = |s: &Simulation| s.get_status(NODE).is_some_and(|s| s.role == Role::Voting);
        assert!(simulation.run_until(from_s(1), is_voting)?);
    }
    check_bare_quorum(&mut simulation, NODE, from_s(5))
}

#[test]
fn power_loss_at_any_write_of_a_recovery_loses_nothing() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
    for operation_count in 0..20 {
        simulation.restart_node(NODE, CrashKind::Kill, from_ms(10));
        simulation.schedule_disk_failure(NODE, operation_count, CrashKind::PowerLoss, from_ms(10));
        simulation.run_for(from_ms(600))?;
    }
    assert_eq!(simulation.record().write_crash_count, 20);
    check_bare_quorum(&mut simulation, NODE, from_s(5))
}

/// As in cometbft#6031. Every second group commit replaces the journal by a rename.
#[test]
fn power_loss_on_all_nodes_during_checkpoints_forgets_no_vote() -> TestResult {
    let mut config = build_small_config(3, 4);
    config.consensus.checkpoint_bytes = 0;
    let (mut simulation, _) = start_cluster(config)?;
    for round in 0..16 {
        for node in simulation.committee().nodes() {
            let operation_count = round + u64::from(node.0);
            simulation.schedule_disk_failure(
                node,
                operation_count,
                CrashKind::PowerLoss,
                from_ms(300),
            );
        }
        simulation.run_for(from_s(2))?;
    }
    assert!(simulation.record().write_crash_count >= 48);
    simulation.heal_benign_faults();
    check_bare_quorum(&mut simulation, NODE, from_s(10))
}

#[test]
fn any_nine_of_thirteen_resume_within_ten_seconds_of_a_power_loss() -> TestResult {
    for first_absent in [0, 5, 9] {
        let (mut simulation, _) = start_cluster(build_small_config(first_absent.into(), 13))?;
        let nodes = simulation.committee().nodes();
        nodes
            .clone()
            .for_each(|node| simulation.crash_node(node, CrashKind::PowerLoss));
        simulation.run_for(from_s(1))?;
        let absent = first_absent..first_absent + 4;
        nodes
            .filter(|node| !absent.contains(&node.0))
            .for_each(|node| simulation.start_node(node));
        simulation.check_progress(from_s(10))?;
        simulation.audit_stores()?;
    }
    Ok(())
}

/// As in tigerbeetle#2767.
#[test]
fn node_with_empty_or_old_disk_reports_it_and_rejoins() -> TestResult {
    for (node, damage) in [0, 2].into_iter().flat_map(|index| {
        [DiskDamage::Wipe, DiskDamage::Rollback].map(|damage| (NodeId(index), damage))
    }) {
        let (mut simulation, _) = start_cluster(build_small_config(4, 4))?;
        simulation.copy_disk(node);
        simulation.run_for(from_s(1))?;
        simulation.damage_disk(node, damage);
        simulation.start_node(node);
        check_bare_quorum(&mut simulation, node, from_s(15))?;
        assert!(
            has_reported_loss(&simulation, node),
            "node {node} did not notice {damage:?}"
        );
    }
    Ok(())
}

/// The peers have forgotten the node's vote vectors, so only their acks of its lane show the loss.
#[test]
fn restart_after_catching_up_does_not_hide_an_old_disk() -> TestResult {
    let mut config = build_small_config(4, 4);
    config.consensus.checkpoint_bytes = 16 << 20;
    let (mut simulation, _) = start_cluster(config)?;
    let (node, straggler) = (NodeId(1), NodeId(3));
    simulation.copy_disk(node);
    simulation.run_for(from_s(1))?;
    simulation.damage_disk(node, DiskDamage::Rollback);
    simulation.run_for(from_s(2))?;
    for peer in [NodeId(0), NodeId(2), straggler] {
        simulation.restart_node(peer, CrashKind::PowerLoss, from_ms(10));
    }
    simulation.run_for(from_s(2))?;
    simulation.restart_node(straggler, CrashKind::PowerLoss, from_ms(800));
    simulation.start_node(node);
    simulation.run_for(from_ms(740))?;
    assert!(!has_reported_loss(&simulation, node));
    simulation.restart_node(node, CrashKind::PowerLoss, from_ms(100));
    simulation.run_for(from_s(3))?;
    assert!(has_reported_loss(&simulation, node));
    check_bare_quorum(&mut simulation, node, from_s(15))
}

/// As in tigerbeetle#2681.
#[test]
fn one_flipped_bit_changes_no_answer() -> TestResult {
    let mut report_count = 0;
    // Only a bit of the journal's current content costs votes, so that may take further seeds.
    for seed in 0..200 {
        if seed >= 24 && report_count > 0 {
            break;
        }
        let (mut simulation, _) = start_cluster(build_small_config(seed, 4))?;
        simulation.run_for(from_s(1))?;
        simulation.damage_disk(NODE, DiskDamage::FlipBits { bit_count: 1 });
        simulation.start_node(NODE);
        check_bare_quorum(&mut simulation, NODE, from_s(15))?;
        report_count += usize::from(has_reported_loss(&simulation, NODE));
    }
    assert!(report_count > 0, "no flipped bit hit the journal");
    Ok(())
}

/// As in tigerbeetle#2544. The audit reads every account's history from every node.
#[test]
fn statements_keep_every_row_across_restarts() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(5, 4))?;
    for node in simulation.committee().nodes() {
        simulation.run_for(from_s(3))?;
        simulation.restart_node(node, CrashKind::PowerLoss, from_ms(200));
    }
    simulation.run_for(from_s(1))?;
    assert!(
        simulation
            .history()
            .reference()
            .1
            .entries
            .values()
            .flatten()
            .count()
            > 300
    );
    simulation.audit_stores()
}
