//! A vote vector that is lost and that no later one supersedes.

use dimora_consensus::VerificationPolicy;
use dimora_sim::Simulation;
use dimora_types::{NodeId, PeerMessage, View};

use crate::support::*;

/// Under load the next batch causes a new vote vector, so only an idle cluster needs the repetition.
#[test]
fn only_request_of_an_idle_cluster_completes_although_all_first_acks_are_lost() -> TestResult {
    let mut config = build_small_config(1, 4);
    config.consensus.heartbeat_interval = from_s(60);
    // A substitute verifier would sign a new vote vector.
    config.consensus.verification = VerificationPolicy::All;
    let mut simulation = Simulation::new(config);
    simulation.run_for(from_s(2))?;
    let behaviors = [0, 1, 2, 3].map(NodeId).map(|node| {
        let behavior = DropInputs(|message| matches!(message, PeerMessage::VoteVector(_)));
        let adversary = simulation.get_adversary(node);
        (node, adversary.start_custom(Box::new(behavior)))
    });
    let request = simulation.submit_direct_read(NodeId(2));
    simulation.run_for(from_ms(800))?;
    assert_eq!(simulation.history().height().0, 0);
    for (node, behavior) in behaviors {
        simulation.get_adversary(node).stop(behavior);
    }
    assert!(simulation.run_until(from_s(1), |simulation| !simulation.is_pending(&request))?);
    assert_eq!(simulation.get_view(), View(0));
    Ok(())
}
