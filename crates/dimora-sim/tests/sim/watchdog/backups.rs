//! A backup instance must never harm the master. Each kind has broken Indy Plenum.

use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Verdict};
use dimora_sim::{CrashKind, Fault, Load, Simulation};
use dimora_types::{InstanceId, InstanceStatus, NodeId, PeerMessage, View};

use crate::support::*;

const BACKUP: InstanceId = InstanceId(1);

fn get_backup_status(simulation: &Simulation) -> InstanceStatus {
    simulation
        .get_status(NodeId(0))
        .expect("node 0 runs")
        .instances[BACKUP.index()]
    .clone()
}

/// As in indy-plenum#1168.
#[test]
fn returning_or_slow_backup_primary_does_not_unseat_the_master() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    let pause = simulation.start_fault(Fault::Pause {
        node: simulation.get_primary(BACKUP),
    });
    simulation.run_for(from_s(10))?;
    simulation.stop_fault(pause);
    simulation.run_for(from_s(5))?;
    let behavior = BehaviorSpec::Stall {
        stall_ms: 1500,
        period_ms: 2000,
    };
    simulation.start_fault(Fault::Hostile {
        node: simulation.get_primary(BACKUP),
        behavior,
    });
    simulation.run_for(from_s(15))?;
    assert_eq!(simulation.get_view(), View(0));
    assert!(get_backup_status(&simulation).view.rotation > 0);
    Ok(())
}

/// As in indy-plenum#971.
#[test]
fn restarted_backup_primary_continues_its_chain() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
    let before = get_backup_status(&simulation);
    simulation.restart_node(before.primary, CrashKind::PowerLoss, from_ms(10));
    simulation.run_for(from_s(3))?;
    let after = get_backup_status(&simulation);
    assert_eq!(after.view, before.view);
    assert!(after.committed_height > before.committed_height + 30);
    Ok(())
}

/// Stops the backup under every primary.
struct DropBackupProposals;

impl Behavior for DropBackupProposals {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Proposal(proposal) if proposal.instance == BACKUP => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// As in indy-plenum#948.
#[test]
fn stalled_backup_pins_no_requests() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(3, 4))?;
    for node in simulation.committee().nodes() {
        simulation
            .get_adversary(node)
            .start_custom(Box::new(DropBackupProposals));
    }
    simulation.run_for(from_s(1))?;
    let stalled_height = get_backup_status(&simulation).committed_height;
    // About 5 MB pass through the lanes.
    simulation.start_load(Load {
        size: 100..=100,
        ..Load::new(50.0)
    });
    simulation.run_for(from_s(30))?;
    let status = simulation.get_status(NodeId(0)).expect("node 0 runs");
    let pending_bytes: u64 = status.nodes.iter().map(|node| node.lane_bytes).sum();
    assert_eq!(
        get_backup_status(&simulation).committed_height,
        stalled_height
    );
    assert!(pending_bytes < 100_000, "{pending_bytes} bytes are pending");
    assert!(simulation.get_longest_wait() < from_s(1));
    Ok(())
}

#[test]
fn every_backup_outlasts_the_loss_of_a_region() -> TestResult {
    let config = build_small_config(4, 13);
    let regions = config.topology.node_regions.clone();
    let (mut simulation, _) = start_cluster(config)?;
    let lost_region = regions[simulation.get_primary(BACKUP).index()];
    for node in simulation.committee().nodes() {
        if regions[node.index()] == lost_region {
            simulation.crash_node(node, CrashKind::Kill);
        }
    }
    simulation.run_for(from_s(4))?;
    let status = simulation.get_status(NodeId(0)).expect("node 0 runs");
    for instance in &status.watchdog.instances {
        assert!(instance.lag_ms < 500, "{:?}", status.watchdog.instances);
    }
    Ok(())
}
