//! Which nodes check a lane's signatures, and what a slow or hostile one costs the banks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dimora_consensus::{Effect, Input};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{BankId, NodeId, Operation, Query, SignedRequest, Submitter};

use crate::support::*;

/// Gives the core each input for which `is_delayed` holds `delay` later, and up to one tick more.
struct DelayInputs {
    is_delayed: fn(&Input) -> bool,
    delay: Duration,
    results: VecDeque<(Duration, Input)>,
}

fn delay_checks(simulation: &Simulation, node: NodeId, delay: Duration) {
    let behavior = DelayInputs {
        is_delayed: |input| matches!(input, Input::BatchVerified { .. }),
        delay,
        results: VecDeque::new(),
    };
    add_behavior(simulation, node, behavior);
}

impl Behavior for DelayInputs {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        if !(self.is_delayed)(&input) {
            return Some(input);
        }
        (self.results).push_back((context.now.uptime + self.delay, input));
        None
    }

    fn handle_tick(&mut self, context: &mut Context) {
        let uptime = context.now.uptime;
        while let Some((_, input)) = self.results.pop_front_if(|(due_at, _)| *due_at <= uptime) {
            context.inject_input(input);
        }
    }
}

/// Counts the signatures that the node checks in other nodes' lanes.
struct CountChecks(Arc<AtomicUsize>);

impl Behavior for CountChecks {
    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        if let Effect::VerifyBatch(batch) = &effect {
            self.0.fetch_add(batch.requests().len(), Ordering::Relaxed);
        }
        Some(effect)
    }
}

fn count_checks(simulation: &Simulation, node: NodeId) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    add_behavior(simulation, node, CountChecks(count.clone()));
    count
}

/// Adds this many new requests to the node's lane at each tick, which is about every 20 ms.
struct FillLane(usize);

impl Behavior for FillLane {
    fn handle_tick(&mut self, context: &mut Context) {
        let identity = context.identity.clone();
        for index in 0..self.0 {
            let operation = Operation::Query {
                nonce: (context.now.uptime.as_nanos() + index as u128).to_le_bytes(),
                query: Query::Accounts,
            };
            let (era_id, submitter) = (identity.committee.era_id(), Submitter::Bank(BankId(1)));
            let request = SignedRequest::sign(era_id, submitter, &identity.key, &operation);
            context.inject_request(Arc::new(request.unwrap()));
        }
    }
}

/// Returns the waits of `count` requests to `node`, which are sent one after another.
fn measure_waits(
    simulation: &mut Simulation,
    node: NodeId,
    count: usize,
) -> Result<Vec<Duration>, Violation> {
    let measure_wait = |_| {
        let (start, request) = (simulation.now(), simulation.submit_probe(node));
        simulation.run_until(from_s(5), |it| !it.is_pending(&request))?;
        Ok(simulation.now() - start)
    };
    (0..count).map(measure_wait).collect()
}

fn measure_mean_wait(simulation: &mut Simulation, node: NodeId) -> Result<Duration, Violation> {
    let waits = measure_waits(simulation, node, 16)?;
    Ok(waits.iter().sum::<Duration>() / waits.len() as u32)
}

#[test]
fn verifier_that_lags_by_less_than_the_timeout_gets_a_substitute_while_it_lags() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 13).with_interval(from_ms(10)));
    simulation.check_progress(from_s(5))?;
    let owner = NodeId(7);
    let usual_wait = measure_mean_wait(&mut simulation, owner)?;
    // It is in the region of the owner, and its acks then come about 50 ms after the quorum's.
    delay_checks(&simulation, NodeId(8), from_ms(65));
    measure_waits(&mut simulation, owner, 1)?;
    let wait = measure_mean_wait(&mut simulation, owner)?;
    assert!(
        wait < usual_wait + from_ms(15),
        "{wait:?} against {usual_wait:?}"
    );
    Ok(())
}

#[test]
fn punctual_verifiers_get_no_substitute() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 13).with_interval(from_ms(10)));
    simulation.check_progress(from_s(5))?;
    simulation.run_for(from_s(3))?;
    let nodes: Vec<_> = simulation.committee().nodes().collect();
    let counts: Vec<_> = (nodes.iter().map(|node| count_checks(&simulation, *node))).collect();
    for node in &nodes {
        measure_waits(&mut simulation, *node, 2)?;
    }
    let check_count: usize = counts.iter().map(|it| it.load(Ordering::Relaxed)).sum();
    assert_eq!(
        check_count,
        2 * nodes.len() * simulation.committee().max_faulty()
    );
    Ok(())
}

/// Of the peers only node 2 finishes checks, each after `check_delay`. It is the substitute for node 1 in
/// lane 0, and always has more than 512 signatures of lane 1 outstanding. Returns the most that this adds to a wait.
fn measure_delay_by_a_hostile_verifier(check_delay: Duration) -> Result<Duration, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4).with_interval(from_ms(10)));
    simulation.check_progress(from_s(5))?;
    let usual_wait = measure_mean_wait(&mut simulation, NodeId(0))?;
    for node in [1, 3].map(NodeId) {
        delay_checks(&simulation, node, from_s(60));
    }
    delay_checks(&simulation, NodeId(2), check_delay);
    simulation.mark_faulty(NodeId(1));
    add_behavior(&simulation, NodeId(1), FillLane(600));
    simulation.run_for(from_ms(100))?;
    let waits = measure_waits(&mut simulation, NodeId(0), 6)?;
    Ok(waits.iter().max().unwrap().saturating_sub(usual_wait))
}

#[test]
fn busy_node_substitutes_for_a_hostile_verifier() -> TestResult {
    let delay = measure_delay_by_a_hostile_verifier(from_ms(15))?;
    assert!(delay < from_ms(250), "{delay:?}");
    Ok(())
}

/// That is the timeout of 1 s, a tick and the check.
#[test]
fn node_with_a_backlog_substitutes_for_a_hostile_verifier_after_a_second() -> TestResult {
    let delay = measure_delay_by_a_hostile_verifier(from_ms(80))?;
    assert!(delay < from_ms(1200), "{delay:?}");
    Ok(())
}

/// Without rates, node 1 verifies lane 0 and owns the other busy lane, and nodes 2 and 3 have less to do.
#[test]
fn busy_lanes_move_to_idle_verifiers_without_a_delay() -> TestResult {
    let mut config = SimulationConfig::new(1, 4).with_interval(from_ms(10));
    config.topology.node_regions.fill(0);
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(400.0));
    for node in [0, 1].map(NodeId) {
        simulation.mark_faulty(node);
        add_behavior(&simulation, node, FillLane(30));
    }
    let start = simulation.now();
    simulation.run_until(from_s(30), |it| get_block_height(it, NodeId(3)) > 512)?;
    simulation.run_for(from_ms(700))?;
    let counts = [0, 1, 2, 3].map(|index| count_checks(&simulation, NodeId(index)));
    simulation.run_for(from_s(1))?;
    let is_busy = counts
        .each_ref()
        .map(|it| it.load(Ordering::Relaxed) > 1000);
    assert_eq!(is_busy, [false, false, true, true], "{counts:?}");
    let longest_wait = simulation.get_longest_wait_since(start);
    assert!(longest_wait < from_ms(100), "{longest_wait:?}");
    Ok(())
}

#[test]
fn slow_verifier_of_a_busy_lane_withdraws_until_it_is_fast_again() -> TestResult {
    let mut config = SimulationConfig::new(1, 7).with_interval(from_ms(10));
    config.topology.node_regions.fill(0);
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    let (owner, verifier) = (NodeId(0), NodeId(1));
    simulation.start_load(Load::new(400.0));
    simulation.mark_faulty(owner);
    add_behavior(&simulation, owner, FillLane(25));
    simulation.run_until(from_s(30), |it| get_block_height(it, verifier) > 512)?;
    let count = count_checks(&simulation, verifier);
    let count_checks_in_2_s = |simulation: &mut Simulation| {
        count.store(0, Ordering::Relaxed);
        simulation.run_for(from_s(2))?;
        Ok::<_, Violation>(count.load(Ordering::Relaxed))
    };
    let usual_count = count_checks_in_2_s(&mut simulation)?;
    assert!(usual_count > 2000, "{usual_count}");

    let delay = from_ms(60);
    let fault = simulation.start_fault(Fault::SlowCpu {
        node: verifier,
        delay,
    });
    simulation.run_for(from_ms(500))?;
    let slow_count = count_checks_in_2_s(&mut simulation)?;
    let waits = measure_waits(&mut simulation, owner, 20)?;
    assert!(
        slow_count < usual_count / 3,
        "{slow_count} of {usual_count}"
    );
    assert!(waits.iter().all(|wait| *wait < from_ms(100)), "{waits:?}");

    simulation.stop_fault(fault);
    simulation.run_for(from_ms(1200))?;
    let last_count = count_checks_in_2_s(&mut simulation)?;
    assert!(
        last_count > usual_count * 9 / 10,
        "{last_count} of {usual_count}"
    );
    Ok(())
}

/// Holds the results of the node's checks during the next `duration`.
struct PauseChecks {
    duration: Duration,
    ends_at: Option<Duration>,
    results: Vec<Input>,
}

impl Behavior for PauseChecks {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let uptime = context.now.uptime;
        let ends_at = *self.ends_at.get_or_insert(uptime + self.duration);
        if uptime >= ends_at || !matches!(input, Input::BatchVerified { .. }) {
            return Some(input);
        }
        self.results.push(input);
        None
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if self.ends_at.is_some_and(|it| context.now.uptime >= it) {
            for input in self.results.drain(..) {
                context.inject_input(input);
            }
        }
    }
}

const HEAVY_LANE_OWNER: NodeId = NodeId(1);

type CheckCounts = Vec<(NodeId, Arc<AtomicUsize>)>;

/// Starts 30,000 requests/s in one lane. Returns the other nodes' counts of checks.
fn start_heavy_lane(node_count: usize) -> Result<(Simulation, CheckCounts), Violation> {
    let mut config = SimulationConfig::new(1, node_count).with_interval(from_ms(10));
    config.topology.node_regions.fill(0);
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    simulation.mark_faulty(HEAVY_LANE_OWNER);
    add_behavior(&simulation, HEAVY_LANE_OWNER, FillLane(600));
    let peers = (simulation.committee().nodes()).filter(|node| *node != HEAVY_LANE_OWNER);
    let counts = peers
        .map(|node| (node, count_checks(&simulation, node)))
        .collect();
    Ok((simulation, counts))
}

/// Returns the nodes that check signatures during the next 200 ms.
fn list_verifiers(
    simulation: &mut Simulation,
    counts: &CheckCounts,
) -> Result<Vec<NodeId>, Violation> {
    for (_, count) in counts {
        count.store(0, Ordering::Relaxed);
    }
    simulation.run_for(from_ms(200))?;
    let busy_counts = counts
        .iter()
        .filter(|(_, it)| it.load(Ordering::Relaxed) > 0);
    Ok(busy_counts.map(|(node, _)| *node).collect())
}

#[test]
fn pause_of_the_verifiers_at_the_start_of_a_heavy_load_leaves_no_substitute() -> TestResult {
    let (mut simulation, counts) = start_heavy_lane(4)?;
    for (node, _) in &counts {
        let pause = PauseChecks {
            duration: from_ms(250),
            ends_at: None,
            results: Vec::new(),
        };
        add_behavior(&simulation, *node, pause);
    }
    simulation.run_for(from_ms(200))?;
    assert_eq!(list_verifiers(&mut simulation, &counts)?.len(), 3);
    simulation.run_for(from_ms(1600))?;
    assert_eq!(list_verifiers(&mut simulation, &counts)?.len(), 1);
    Ok(())
}

#[test]
fn substitute_on_a_heavy_lane_leaves_soon_after_a_short_lag() -> TestResult {
    let (mut simulation, counts) = start_heavy_lane(7)?;
    simulation.run_for(from_ms(1500))?;
    let verifiers = list_verifiers(&mut simulation, &counts)?;
    assert_eq!(verifiers.len(), 2);
    let pause = PauseChecks {
        duration: from_ms(100),
        ends_at: None,
        results: Vec::new(),
    };
    add_behavior(&simulation, verifiers[0], pause);
    assert_eq!(list_verifiers(&mut simulation, &counts)?.len(), 3);
    simulation.run_for(from_ms(300))?;
    assert_eq!(list_verifiers(&mut simulation, &counts)?, verifiers);
    Ok(())
}

#[test]
fn verifier_whose_executor_lags_leaves_its_checks_to_a_substitute() -> TestResult {
    let (mut simulation, counts) = start_heavy_lane(7)?;
    simulation.run_for(from_ms(1500))?;
    let verifier = list_verifiers(&mut simulation, &counts)?[0];
    let behavior = DelayInputs {
        is_delayed: |input| matches!(input, Input::Executed(_)),
        delay: from_ms(800),
        results: VecDeque::new(),
    };
    add_behavior(&simulation, verifier, behavior);
    simulation.run_for(from_ms(1000))?;
    for _ in 0..7 {
        assert!(!list_verifiers(&mut simulation, &counts)?.contains(&verifier));
    }
    let waits = measure_waits(&mut simulation, HEAVY_LANE_OWNER, 5)?;
    assert!(waits.iter().all(|wait| *wait < from_ms(100)), "{waits:?}");
    Ok(())
}

#[test]
fn hostile_verifier_of_a_heavy_lane_delays_it_only_once() -> TestResult {
    let (mut simulation, counts) = start_heavy_lane(4)?;
    simulation.run_for(from_ms(1500))?;
    let verifiers = list_verifiers(&mut simulation, &counts)?;
    assert_eq!(verifiers.len(), 1);
    delay_checks(&simulation, verifiers[0], from_s(60));
    let first_wait = measure_waits(&mut simulation, HEAVY_LANE_OWNER, 1)?[0];
    assert!(
        (from_ms(300)..from_ms(450)).contains(&first_wait),
        "{first_wait:?}"
    );
    let end = simulation.now() + from_ms(2500);
    while simulation.now() < end {
        let wait = measure_waits(&mut simulation, HEAVY_LANE_OWNER, 1)?[0];
        assert!(wait < from_ms(150), "{wait:?}");
    }
    Ok(())
}
