//! What operators do to a cluster without hostile nodes, one step at a time. The faults add up to more
//! than f, but at most f are present at once.

use std::time::Duration;

use dimora_types::Role;

use super::PROGRESS_TIMEOUT;
use super::injector::draw_restore;
use crate::adversary::Collusion;
use crate::{CrashKind, DiskDamage, Fault, Random, Restore, Simulation, Violation};

/// Long enough for a node to start, and to fetch its next block.
const CATCH_UP_DURATION: Duration = Duration::from_secs(2);

/// Operators stop a node only while all others vote. `check_progress` does not ensure that: it skips
/// a node that is down, such as one whose restored copy was just refused.
pub(super) fn wait_until_correct_nodes_vote(simulation: &mut Simulation) -> Result<(), Violation> {
    for node in simulation.get_correct_nodes() {
        simulation.await_role(node, Role::Voting, PROGRESS_TIMEOUT)?;
    }
    Ok(())
}

/// Replaces the disks of f+1 nodes in turn, each as soon as the previous one votes. Handovers come in
/// between, and one node may be absent throughout.
pub fn repair_nodes_in_turn(
    simulation: &mut Simulation,
    random: &mut Random,
) -> Result<(), Violation> {
    wait_until_correct_nodes_vote(simulation)?;
    let committee = simulation.committee().clone();
    let mut nodes = random.choose_subset(committee.nodes(), committee.weak_quorum() + 1);
    let spare_node = nodes.remove(0);
    if committee.max_faulty() > 1 && random.draw_bool(0.5) {
        simulation.crash_node(spare_node, CrashKind::Kill);
    }
    for node in nodes {
        if random.draw_bool(0.5) {
            simulation.damage_disk(node, DiskDamage::Wipe);
        } else {
            let restore = Restore {
                is_snapshot: false,
                ..draw_restore(spare_node, random)
            };
            simulation.restore_node(node, restore);
        }
        simulation.start_node(node);
        simulation.run_for(random.draw_duration(0..=1000))?;
        if random.draw_bool(0.7) {
            simulation.resign_primary(simulation.get_master_primary());
        }
        simulation.await_role(node, Role::Voting, PROGRESS_TIMEOUT)?;
    }
    simulation.start_node(spare_node);
    simulation.check_progress(PROGRESS_TIMEOUT)
}

/// Revokes a node's key while another node is down. f further nodes have stolen that key, and offer
/// the returning node a fork. It must refuse that, also with an old cluster file.
pub fn revoke_key_during_outage(
    simulation: &mut Simulation,
    has_old_cluster_file: bool,
    random: &mut Random,
) -> Result<(), Violation> {
    wait_until_correct_nodes_vote(simulation)?;
    let committee = simulation.committee().clone();
    let mut members = random.choose_subset(committee.nodes(), committee.max_faulty() + 2);
    let (absent_node, owner) = (members.remove(0), members.remove(0));
    let mut signers: Vec<_> = (members.iter().map(|it| simulation.get_identity(*it))).collect();
    signers.push(simulation.get_identity(owner));
    // The members record the blocks from here on.
    let fault = simulation.start_fault(Fault::Collusion {
        members,
        signers,
        collusion: Collusion::FalseHistory {
            target: absent_node,
        },
    });
    simulation.run_for(Duration::from_millis(500))?;
    simulation.crash_node(absent_node, CrashKind::Kill);
    simulation.replace_node_key(owner, PROGRESS_TIMEOUT)?;
    if !has_old_cluster_file {
        simulation.update_cluster_file(absent_node);
    }
    simulation.start_node(absent_node);
    simulation.run_for(CATCH_UP_DURATION)?;
    simulation.stop_fault(fault);
    simulation.run_for(CATCH_UP_DURATION)?;
    simulation.check_progress(PROGRESS_TIMEOUT)
}
