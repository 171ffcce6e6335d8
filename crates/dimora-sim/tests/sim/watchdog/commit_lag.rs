//! P3 speaks of commits. Hostile voters can delay those of the master, whoever its primary is.

use dimora_sim::Fault;
use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_types::NodeId;

use super::fixture::{list_nodes, start_coarse_cluster};
use crate::support::*;

/// P4 forbids another replacement in the cooldown, so P3 holds only if no backup gets 5 s ahead.
#[test]
fn hidden_master_votes_beside_a_late_voter_put_no_backup_five_seconds_ahead() -> TestResult {
    let mut simulation = start_coarse_cluster(4, 30.0)?;
    start_cooldown(&mut simulation)?;
    let nodes = list_nodes(&simulation);
    simulation.start_fault(Fault::Coalition {
        members: vec![NodeId(2)],
        strategy: Strategy {
            tactics: vec![Tactic::Accuse, Tactic::HideMasterVotes],
            terms: Vec::new(),
        },
    });
    let mut greatest_lag_ms = 0;
    for elapsed_s in 0..40 {
        if elapsed_s < 14 {
            simulation.start_fault(build_link_delay(&[NodeId(3)], &nodes, 500));
        }
        simulation.run_for(from_s(1))?;
        let status = simulation.get_status(NodeId(0)).expect("the node runs");
        greatest_lag_ms = greatest_lag_ms.max(status.watchdog.instances[0].lag_ms);
    }
    assert!(simulation.get_longest_wait() > from_s(7));
    assert_eq!(list_rules(&simulation).len(), 1);
    assert!(
        greatest_lag_ms < 5000,
        "a backup is {greatest_lag_ms} ms ahead"
    );
    Ok(())
}
