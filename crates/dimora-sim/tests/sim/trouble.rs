//! Limited resources: the check of the banks' waits detects each, and a queue of batches ends no view.

use dimora_sim::{Costs, Fault, LinkConditions, Load, Property, Simulation, SimulationConfig};
use dimora_types::{NodeId, PeerMessage};

use crate::support::*;

#[test]
fn wait_check_fails_during_each_fault_and_passes_after_it() -> TestResult {
    let nodes: Vec<_> = (0..4).map(NodeId).collect();
    let faults = [
        Fault::BanksCutOff,
        Fault::LinkLimit {
            nodes: nodes.clone(),
            mbit_per_s: 0.02,
        },
        Fault::PacketLoss {
            nodes: nodes.clone(),
            probability: 0.5,
        },
        Fault::CoreLimit {
            nodes,
            core_count: 0.0001,
        },
    ];
    for fault in faults {
        let mut config = SimulationConfig::new(1, 4).with_interval(from_ms(10));
        config.costs = Costs::REFERENCE;
        let mut simulation = Simulation::new(config);
        simulation.start_load(Load::new(50.0));
        simulation.run_for(from_s(2))?;
        simulation.check_client_waits(from_ms(500))?;

        simulation.start_fault(fault.clone());
        simulation.run_for(from_s(1))?;
        let result = simulation.check_client_waits(from_ms(500));
        assert_eq!(
            result.map_err(|it| it.property),
            Err(Property::Wait),
            "{fault:?}"
        );

        simulation.heal_benign_faults();
        simulation.check_client_waits(from_s(5))?;
    }
    Ok(())
}

/// On a full downlink, forwarded and fetched certificates would displace further batches.
#[test]
fn primary_whose_batches_arrive_late_proposes_on_time_without_certificates_of_peers() -> TestResult
{
    let (mut simulation, _) = start_cluster(SimulationConfig::new(1, 7))?;
    let primary = simulation.get_master_primary();
    let filter = DropInputs(|message| {
        matches!(
            message,
            PeerMessage::CutCertificate(_) | PeerMessage::FetchResponse(_)
        )
    });
    add_behavior(&simulation, primary, filter);
    simulation.start_fault(Fault::Link {
        sources: simulation.committee().nodes().collect(),
        targets: vec![primary],
        conditions: LinkConditions {
            bulk_delay: from_ms(800),
            ..Default::default()
        },
    });
    simulation.run_for(from_s(5))?;
    assert!(simulation.record().replacements.is_empty());
    simulation.check_client_waits(from_s(2))
}
