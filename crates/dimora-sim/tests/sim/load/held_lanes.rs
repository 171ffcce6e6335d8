//! Hostile lanes lower the share of execution, and hostile primaries then hold the lanes in turn.

use std::time::Duration;

use dimora_sim::adversary::coalition::{Ordering, Step, Strategy, Tactic, Term};
use dimora_sim::{Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::View;

use crate::support::*;

/// Sizes and rates are divided by this, and the cost of a transfer is multiplied by it.
const SCALE: u32 = 100;

fn build_term(duration_ms: u64) -> Term {
    let ordering = Ordering {
        duration_ms,
        ..Ordering::default()
    };
    Term {
        opening: vec![Step::Order(ordering)],
        ..Term::default()
    }
}

/// In the cooldown, one primary stalls, and the next one proposes the backlog and stalls. The
/// executor does 125,000 transfers/s, so full lanes bring the share down to its minimum.
fn count_twice_held_requests(tactics: &[Tactic]) -> Result<usize, Violation> {
    let mut config = SimulationConfig::new(1, 7);
    config.consensus.lane_budget_bytes /= SCALE as usize;
    config.execution_time_per_transfer = Duration::from_micros(8) * SCALE;
    let mut simulation = Simulation::new(config);
    simulation.start_load(Load {
        size: 10..=10,
        ..Load::new(4000.0 / f64::from(SCALE))
    });
    simulation.run_for(from_s(1))?;
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    simulation.run_for(from_s(2))?;
    simulation.stop_fault(pause);
    simulation.run_for(from_s(2))?;
    let members = [1, 2].map(|view| simulation.committee().get_master_primary(View(view)));
    simulation.start_fault(Fault::Coalition {
        members: members.into(),
        strategy: Strategy {
            tactics: tactics.to_vec(),
            terms: vec![build_term(8000), build_term(100)],
        },
    });
    simulation.run_for(from_s(18))?;
    assert_eq!(simulation.get_view(), View(3));
    // A request counts only once it has its receipt.
    simulation.run_for(from_s(5))?;
    let record = simulation.record();
    let first_stall_end = record.replacements[1].at;
    let completions = record.completions.iter();
    let late = completions
        .filter(|it| it.view == View(3) && it.submitted_at + from_s(1) < first_stall_end);
    Ok(late.count())
}

#[test]
fn lowered_share_does_not_make_a_request_wait_for_two_primaries() -> TestResult {
    let control = count_twice_held_requests(&[])?;
    let attack = count_twice_held_requests(&[Tactic::FillLane])?;
    assert_eq!((control, attack), (0, 0));
    Ok(())
}
