//! P3 while the quorum comes and goes.

use dimora_sim::{CrashKind, Fault};
use dimora_types::{NodeId, View};

use super::fixture::{P3_TIMEOUT, start_cluster_in_cooldown};
use crate::support::*;

/// Each period with a quorum is shorter than the time that a primary gets to start voting.
#[test]
fn dead_primary_is_replaced_in_the_cooldown_although_the_quorum_flaps() -> TestResult {
    for (outage_ms, quorum_ms) in [(1200, 3500), (3000, 3000)] {
        let mut simulation = start_cluster_in_cooldown(4)?;
        simulation.crash_node(simulation.get_master_primary(), CrashKind::PowerLoss);
        let crashed_at = simulation.now();
        while simulation.now() < crashed_at + P3_TIMEOUT {
            let sides = vec![vec![NodeId(0), NodeId(1), NodeId(2)], vec![NodeId(3)]];
            let partition = simulation.start_fault(Fault::Partition { sides });
            simulation.run_for(from_ms(outage_ms))?;
            simulation.stop_fault(partition);
            simulation.run_for(from_ms(quorum_ms))?;
        }
        assert_eq!(simulation.get_view(), View(2), "outage_ms {outage_ms}");
    }
    Ok(())
}
