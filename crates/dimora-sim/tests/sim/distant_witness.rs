//! With f nodes silent, a replacement needs the complaint of a correct node that is far from its peers.

use std::time::Duration;

use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Load, Simulation, SimulationConfig, Violation};
use dimora_types::{NodeId, PeerMessage, View};

use crate::support::*;

/// Orders nothing, and neither complains nor resigns.
struct KeepView;

impl Behavior for KeepView {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::NewView(_)
            | PeerMessage::Proposal(_)
            | PeerMessage::Complaint { .. }
            | PeerMessage::Evidence(_) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// Returns how long the hostile primary of `view` stays, up to 20 s. View 1 follows a handover.
fn measure_view_duration(view: View, link_delay: Duration) -> Result<Duration, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(20.0));
    let [first, primary, witness] =
        [View(0), view, View(3)].map(|view| simulation.committee().get_master_primary(view));
    delay_links(&mut simulation, witness, link_delay);
    simulation.run_for(from_s(4))?;
    simulation.mark_faulty(primary);
    add_behavior(&simulation, primary, KeepView);
    if first != primary {
        simulation.resign_primary(first);
    }
    let started_at = simulation.now();
    simulation.run_until(from_s(20), |it| it.get_view() > view)?;
    Ok(simulation.now() - started_at)
}

/// P3: the view may last longer by the witness's round trip, and by 500 ms.
#[test]
fn complaint_counts_although_its_round_trip_exceeds_its_lifetime() -> TestResult {
    let control = measure_view_duration(View(0), Duration::ZERO)?;
    for link_delay in [550, 1500].map(from_ms) {
        let duration = measure_view_duration(View(0), link_delay)?;
        assert!(
            duration < control + 2 * link_delay + from_ms(500),
            "link_delay: {link_delay:?}, duration: {duration:?}, control: {control:?}"
        );
    }
    Ok(())
}

/// The witness's new-view timeout is three of its pings of 1.2 s, and its complaint takes a fourth.
#[test]
fn distant_witness_does_not_veto_the_new_view_timeout() -> TestResult {
    let duration = measure_view_duration(View(1), from_ms(550))?;
    assert!(duration < from_s(5), "duration: {duration:?}");
    Ok(())
}
