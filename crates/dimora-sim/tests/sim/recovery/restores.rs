//! Restores that keep the node's journal, as in "Restore while the ledger is stalled" of the operator's guide.

use dimora_sim::{CrashKind, DiskDamage, SimulatedDisk, Simulation};
use dimora_storage::Disk;
use dimora_types::{NodeId, Problem, Role};

use crate::support::*;

fn copy_journal(source: &SimulatedDisk, target: &SimulatedDisk) {
    let file = source.open_file("journal").unwrap();
    let mut bytes = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    target.remove_file("journal").unwrap();
    let file = target.create_file("journal").unwrap();
    file.write_at(0, &bytes).unwrap();
    file.sync().unwrap();
    target.sync_directory().unwrap();
}

/// Starts `node` on `disk` with the journal of its present disk, and returns that disk.
fn start_with_journal(
    simulation: &mut Simulation,
    node: NodeId,
    disk: &SimulatedDisk,
) -> SimulatedDisk {
    simulation.crash_node(node, CrashKind::Kill);
    let previous = simulation.get_disk(node).fork_disk();
    simulation.damage_disk(node, DiskDamage::Wipe);
    simulation.get_disk(node).restore_image(disk.copy_image());
    copy_journal(&previous, simulation.get_disk(node));
    simulation.start_node(node);
    previous
}

/// Every node goes back to an earlier log, so only the replaced disks hold the later blocks.
#[test]
fn stall_without_the_later_blocks_is_named_and_ends_on_the_replaced_disks() -> TestResult {
    for (stall_s, is_one_log_shorter) in [(15, false), (60, false), (15, true)] {
        let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
        // The last block of the longer logs has no certificate yet, so the other node cannot adopt it.
        let get_lead = |it: &Simulation| {
            let heights = [0, 1, 2].map(|node| get_block_height(it, NodeId(node)));
            heights.map(|height| height.saturating_sub(get_block_height(it, NodeId(3))))
        };
        if is_one_log_shorter {
            assert!(simulation.run_until(from_s(5), |it| get_lead(it) == [1; 3])?);
        }
        let nodes = [0, 1, 2, 3].map(NodeId);
        let backups = nodes.map(|node| simulation.get_disk(node).fork_disk());
        simulation.run_for(from_s(stall_s / 5))?;
        let last_height = simulation.history().height();
        let replaced =
            nodes.map(|node| start_with_journal(&mut simulation, node, &backups[node.index()]));
        simulation.run_for(from_s(stall_s))?;
        for node in nodes {
            let status = simulation.get_status(node).unwrap();
            assert!(status.block_height < last_height);
            assert!(matches!(status.role, Role::Voting | Role::CatchingUp));
            let height = status.block_height + 1;
            assert_eq!(status.problems, [Problem::BlockUnavailable { height }]);
        }
        for node in &nodes[..2] {
            start_with_journal(&mut simulation, *node, &replaced[node.index()]);
        }
        check_bare_quorum(&mut simulation, nodes[0], from_s(30))?;
        assert_eq!(simulation.get_status(nodes[0]).unwrap().problems, []);
    }
    Ok(())
}
