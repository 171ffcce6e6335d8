//! Links that lose 1% of their packets, each under the 12 Mbit/s that it carries at the peak.

use dimora_sim::{Fault, Load, Property, Simulation, SimulationConfig, Transport};

use crate::support::*;

fn build_config() -> SimulationConfig {
    let mut config = SimulationConfig::new(1, 4);
    config.scale = 100;
    config
}

fn check_waits_under_loss(config: SimulationConfig) -> TestResult {
    let mut simulation = Simulation::new(config);
    simulation.start_load(Load::new(280.0));
    simulation.run_for(from_s(2))?;
    simulation
        .check_client_waits(from_ms(500))
        .expect("the load passes without loss");
    simulation.start_fault(Fault::PacketLoss {
        nodes: simulation.committee().nodes().collect(),
        probability: 0.01,
    });
    for _ in 0..10 {
        simulation.run_for(from_ms(200))?;
        simulation.check_client_waits(from_ms(500))?;
    }
    Ok(())
}

#[test]
fn default_transport_carries_the_peak() -> TestResult {
    check_waits_under_loss(build_config())
}

#[test]
fn tcp_with_cubic_does_not_carry_the_peak() {
    let result = check_waits_under_loss(SimulationConfig {
        transport: Transport::Tcp,
        ..build_config()
    });
    assert_eq!(result.map_err(|it| it.property), Err(Property::Wait));
}
