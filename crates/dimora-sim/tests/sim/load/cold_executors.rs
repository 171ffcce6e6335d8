//! Nodes that execute slower than the load arrives, as on a large id index with a cold page cache.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use dimora_consensus::{Effect, Event, Input};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{Load, Simulation, SimulationConfig, Violation};
use dimora_types::{BlockHeader, NodeId, Role, Rule};

use crate::support::*;

/// The load and the lanes' budget are this fraction of the peak's.
const SCALE: u32 = 100;
const TRANSFERS_PER_S: u32 = 40_000 / SCALE;
const COLD_PERIOD: Range<Duration> = from_s(5)..from_s(35);

/// Executes `percent` of the load during `period`.
#[derive(Default)]
struct ColdExecutor {
    percent: u32,
    period: Range<Duration>,
    /// When each block that the executor has taken is done.
    finish_times: VecDeque<Duration>,
    results: VecDeque<BlockHeader>,
}

impl Behavior for ColdExecutor {
    fn filter_effect(&mut self, effect: Effect, context: &mut Context) -> Option<Effect> {
        if let Effect::Execute(block) = &effect {
            let start = (self.finish_times.back()).map_or(context.now.uptime, |time| *time);
            let start = start.max(context.now.uptime);
            let count = block.transfer_count() as u32 * u32::from(self.period.contains(&start));
            let duration = from_s(100) * count / (TRANSFERS_PER_S * self.percent);
            self.finish_times.push_back(start + duration);
        }
        Some(effect)
    }

    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        let Input::Executed(header) = input else {
            return Some(input);
        };
        self.results.push_back(header);
        None
    }

    fn handle_tick(&mut self, context: &mut Context) {
        while (self.finish_times.front()).is_some_and(|time| *time <= context.now.uptime)
            && let Some(header) = self.results.pop_front()
        {
            self.finish_times.pop_front();
            context.inject_input(Input::Executed(header));
        }
    }
}

/// Runs 4 nodes until [`COLD_PERIOD`] has ended. Node 0 is the master's primary.
fn run_cold_nodes(cold_indexes: &[u8], percent: u32) -> Result<Simulation, Violation> {
    run_cold_cluster(
        SimulationConfig::new(1, 4),
        cold_indexes,
        percent,
        COLD_PERIOD,
    )
}

fn run_cold_cluster(
    mut config: SimulationConfig,
    cold_indexes: &[u8],
    percent: u32,
    period: Range<Duration>,
) -> Result<Simulation, Violation> {
    config.consensus.lane_budget_bytes /= SCALE as usize;
    let mut simulation = Simulation::new(config);
    for &index in cold_indexes {
        let behavior = ColdExecutor {
            percent,
            period: period.clone(),
            ..ColdExecutor::default()
        };
        add_behavior(&simulation, NodeId(index), behavior);
    }
    simulation.run_for(from_s(3))?;
    simulation.start_load(Load {
        size: 2..=2,
        ..Load::new(f64::from(TRANSFERS_PER_S / 2))
    });
    simulation.run_for(period.end - from_s(3))?;
    Ok(simulation)
}

#[test]
fn cold_primary_hands_over_before_it_is_replaced() -> TestResult {
    let period = COLD_PERIOD.start..from_s(65);
    let simulation = run_cold_cluster(SimulationConfig::new(1, 4), &[0], 10, period)?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Handover)]);
    assert!(simulation.get_longest_wait() < from_s(1));
    Ok(())
}

/// It hands over once it has trailed by 12 blocks for a second, long before it would stop voting.
#[test]
fn primary_that_cannot_execute_the_load_hands_over_within_seconds() -> TestResult {
    for (percent, timeout) in [(10, from_s(2)), (75, from_s(3)), (95, from_s(8))] {
        let period = COLD_PERIOD.start..COLD_PERIOD.start + timeout;
        let simulation = run_cold_cluster(SimulationConfig::new(1, 4), &[0], percent, period)?;
        assert_eq!(
            list_rules(&simulation),
            [Some(Rule::Handover)],
            "{percent}%"
        );
        let wait = simulation.get_longest_wait();
        assert!(wait < from_s(1), "{percent}%: {wait:?}");
    }
    Ok(())
}

#[test]
fn primary_that_keeps_up_stays_and_so_does_one_beside_a_cold_follower() -> TestResult {
    for (cold_index, percent) in [(0, 150), (2, 10)] {
        let simulation = run_cold_nodes(&[cold_index], percent)?;
        assert_eq!(list_rules(&simulation), [], "node {cold_index}");
    }
    Ok(())
}

#[test]
fn cold_quorum_ends_no_view_and_answers_every_request_once_it_is_warm() -> TestResult {
    for cold_indexes in [&[0, 1][..], &[0, 1, 2, 3]] {
        let mut simulation = run_cold_nodes(cold_indexes, 50)?;
        let has_no_backlog = |it: &Simulation| it.pending_request_count() < 100;
        assert!(simulation.run_until(from_s(40), has_no_backlog)?);
        assert_eq!(list_rules(&simulation), []);
    }
    Ok(())
}

/// Up to 10% they execute less than the least rate of acks. With a small window the nodes then reach its
/// end within the period, and their roles alternate.
#[test]
fn cold_primary_does_not_hand_over_to_equally_cold_nodes() -> TestResult {
    for (percent, reaches_window_end) in [(5, true), (10, true), (25, false)] {
        let mut config = SimulationConfig::new(1, 4);
        config.consensus.proposal_window = 32;
        let simulation = run_cold_cluster(config, &[0, 1, 2, 3], percent, COLD_PERIOD)?;
        let mut events = simulation.record().events.iter();
        let has_fallen_behind =
            events.any(|(_, _, event)| matches!(event, Event::RoleChanged(Role::CatchingUp)));
        assert_eq!(has_fallen_behind, reaches_window_end, "percent {percent}");
        assert_eq!(list_rules(&simulation), []);
    }
    Ok(())
}

/// A known issue: every quorum needs a cold node's acks, so the two warm nodes cannot serve the load.
#[test]
#[should_panic(expected = "banks wait for the cold nodes")]
fn more_than_f_cold_nodes_keep_no_bank_waiting() {
    let wait = run_cold_nodes(&[2, 3], 50).unwrap().get_longest_wait();
    assert!(wait < from_s(5), "banks wait for the cold nodes: {wait:?}");
}
