//! Requests whose upload to the 12 peers takes longer than the client's resend delay.
//!
//! The links, the requests and the rate per entry node are 1/10 of the real ones, so an upload takes the real time.

use std::num::NonZeroUsize;

use dimora_sim::{Fault, LinkConditions, Load, RealBanks, Simulation, SimulationConfig, Violation};

use super::fixture::{check_duplicates, compute_duplicate_percent};
use crate::support::*;

const SCALE: u32 = 10;
/// A link of 400 Mbit/s, which 12 peers share.
const PEER_BYTES_PER_S: u32 = 50_000_000 / 12 / SCALE;
/// With 2,000 bytes of details each, these need under 30% of the links.
const TRANSFERS_PER_S: u32 = 6000 / SCALE;

fn run_load(transfers_per_request: u32) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1, 13).with_interval(from_ms(20));
    config.bank_count = 13;
    let mut banks = RealBanks::default();
    let bytes_per_s = banks.client.entry_node_bytes_per_s.get() / SCALE as usize;
    banks.client.entry_node_bytes_per_s = NonZeroUsize::new(bytes_per_s).unwrap();
    config.real_banks = Some(banks);
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    let nodes: Vec<_> = simulation.committee().nodes().collect();
    simulation.start_fault(Fault::Link {
        sources: nodes.clone(),
        targets: nodes,
        conditions: LinkConditions {
            bulk_time_per_byte: from_s(1) / PEER_BYTES_PER_S,
            ..LinkConditions::default()
        },
    });
    let size = u64::from(transfers_per_request);
    simulation.start_load(Load {
        size: size..=size,
        details_bytes: 2000,
        ..Load::new(f64::from(TRANSFERS_PER_S) / f64::from(transfers_per_request))
    });
    simulation.run_for(from_s(5))?;
    Ok(simulation)
}

#[test]
fn large_requests_on_links_with_spare_capacity_are_rarely_ordered_twice() -> TestResult {
    let percent = compute_duplicate_percent(&run_load(800 / SCALE)?);
    assert!(percent < 15.0, "{percent:.1}% are duplicates");
    Ok(())
}

/// The third request in a row on one lane takes longer than the client may wait for a censor.
#[test]
#[should_panic(expected = "large requests are ordered twice")]
fn large_requests_on_links_with_spare_capacity_are_ordered_once() {
    check_duplicates(&run_load(60 / SCALE).unwrap());
    let percent = compute_duplicate_percent(&run_load(800 / SCALE).unwrap());
    assert!(
        percent < 5.0,
        "large requests are ordered twice: {percent:.1}% are duplicates"
    );
}
