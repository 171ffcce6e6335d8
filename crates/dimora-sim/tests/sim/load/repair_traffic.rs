//! Repair must not overload a node that is merely late, or a short delay becomes a permanent one.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, Fault, LinkConditions, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{Batch, Fetch, NodeId, PeerMessage, Signature, Signed, View};

use crate::support::*;

const PRIMARY: NodeId = NodeId(0);

/// Returns 13 nodes with the production intervals, and with every bank's lane in use.
fn start_busy_cluster() -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 13));
    simulation.start_load(Load::new(1000.0));
    simulation.run_for(from_ms(1500))?;
    Ok(simulation)
}

/// The steady traffic takes 60% of the downlink.
#[test]
fn primary_with_a_slow_downlink_recovers_from_a_short_delay() -> TestResult {
    let mut simulation = start_busy_cluster()?;
    simulation.start_fault(Fault::SlowDownlink {
        node: PRIMARY,
        bytes_per_s: 8e6,
    });
    let delay = simulation.start_fault(Fault::Link {
        sources: (1..8).map(NodeId).collect(),
        targets: vec![PRIMARY],
        conditions: LinkConditions {
            delay: from_ms(300),
            ..Default::default()
        },
    });
    simulation.run_for(from_ms(500))?;
    simulation.stop_fault(delay);
    simulation.run_for(from_s(3))?;
    assert_eq!(simulation.get_view(), View(0));
    Ok(())
}

#[derive(Clone, Default)]
pub struct CountBatches {
    direct_count: Arc<AtomicUsize>,
    pub relayed_count: Arc<AtomicUsize>,
    relayed_bytes: Arc<AtomicUsize>,
}

impl Behavior for CountBatches {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message { from, message } = &input
            && let PeerMessage::Batch(batch) = message
        {
            let count = if batch.lane() == *from {
                &self.direct_count
            } else {
                (self.relayed_bytes).fetch_add(batch.payload_bytes(), Ordering::Relaxed);
                &self.relayed_count
            };
            count.fetch_add(1, Ordering::Relaxed);
        }
        Some(input)
    }
}

/// Each batch has 1.7 MB, and takes 400 ms to reach the 12 peers over 400 Mbit/s.
#[test]
fn large_batches_in_transit_are_not_fetched() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 13).with_interval(from_ms(20)));
    simulation.check_progress(from_s(5))?;
    let nodes: Vec<_> = simulation.committee().nodes().collect();
    simulation.start_fault(Fault::Link {
        sources: nodes.clone(),
        targets: nodes,
        conditions: LinkConditions {
            bulk_time_per_byte: from_s(12) / 50_000_000,
            ..Default::default()
        },
    });
    simulation.start_load(Load {
        size: 800..=800,
        details_bytes: 2000,
        ..Load::new(2.0)
    });
    simulation.run_for(from_s(3))?;
    let completed_count = simulation.record().completions.len();
    let fetches = Arc::default();
    add_behavior(&simulation, NodeId(12), RecordFetches(Arc::clone(&fetches)));
    simulation.run_for(from_s(3))?;
    assert!(simulation.record().completions.len() >= completed_count + 3);
    assert_eq!(fetches.lock().unwrap().len(), 0);
    Ok(())
}

/// Records the heights of the batches of lane 0 in the order of their arrival.
struct RecordHeights(Arc<Mutex<Vec<u64>>>);

impl Behavior for RecordHeights {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message { message, .. } = &input
            && let PeerMessage::Batch(batch) = message
            && batch.lane() == NodeId(0)
        {
            self.0.lock().unwrap().push(batch.height());
        }
        Some(input)
    }
}

/// Each can then be acked while the later ones are still on their way.
#[test]
fn batches_that_a_partition_has_lost_arrive_in_ascending_order() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    let nodes: Vec<_> = simulation.committee().nodes().collect();
    let load = simulation.start_load(Load::new(400.0));
    let partition = simulation.start_fault(Fault::Link {
        sources: nodes.clone(),
        targets: nodes,
        conditions: LinkConditions {
            loss_probability: 1.0,
            ..Default::default()
        },
    });
    simulation.run_for(from_ms(400))?;
    simulation.stop_load(load);
    simulation.run_for(from_ms(50))?;
    let heights = Arc::default();
    add_behavior(&simulation, NodeId(3), RecordHeights(Arc::clone(&heights)));
    simulation.stop_fault(partition);
    simulation.run_for(from_s(1))?;
    let heights = heights.lock().unwrap();
    assert!(heights[..10].is_sorted(), "{heights:?}");
    Ok(())
}

#[test]
fn delayed_batches_are_fetched_less_than_twice() -> TestResult {
    let (mut simulation, node) = (start_busy_cluster()?, NodeId(12));
    let counts = CountBatches::default();
    add_behavior(&simulation, node, counts.clone());
    simulation.start_fault(Fault::Link {
        sources: simulation.committee().nodes().collect(),
        targets: vec![node],
        conditions: LinkConditions {
            bulk_delay: from_ms(500),
            ..Default::default()
        },
    });
    simulation.run_for(from_s(3))?;
    let direct_count = counts.direct_count.load(Ordering::Relaxed);
    let relayed_count = counts.relayed_count.load(Ordering::Relaxed);
    assert!(
        (1..2 * direct_count).contains(&relayed_count),
        "{relayed_count} relayed and {direct_count} direct batches"
    );
    Ok(())
}

/// Each link carries 125 KB/s of bulk data, so the 30,000 transfers take seconds to arrive.
#[test]
fn node_with_slow_links_recovers_from_a_bulk_file() -> TestResult {
    let (mut simulation, node) = (Simulation::new(SimulationConfig::new(1, 7)), NodeId(6));
    simulation.start_load(Load::new(500.0));
    simulation.start_fault(Fault::Link {
        sources: simulation.committee().nodes().collect(),
        targets: vec![node],
        conditions: LinkConditions {
            delay: from_ms(150),
            bulk_time_per_byte: Duration::from_micros(8),
            ..Default::default()
        },
    });
    simulation.run_for(from_s(2))?;
    let bulk_file = simulation.start_load(Load {
        size: 1000..=1000,
        ..Load::new(60.0)
    });
    simulation.run_for(from_ms(500))?;
    simulation.stop_load(bulk_file);
    simulation.run_for(from_s(10))?;
    let distance = get_block_height(&simulation, PRIMARY) - get_block_height(&simulation, node);
    // The delay alone accounts for 15 blocks.
    assert!(distance <= 30, "{distance} blocks behind");
    Ok(())
}

/// Records the recipient and the uptime of each fetch of batches.
#[derive(Clone, Default)]
struct RecordFetches(Arc<Mutex<BTreeSet<(NodeId, Duration)>>>);

impl Behavior for RecordFetches {
    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        if let PeerMessage::Fetch(Fetch::Batches { .. }) = message {
            self.0.lock().unwrap().insert((peer, context.now.uptime));
        }
        Verdict::Pass
    }
}

#[test]
fn peer_is_asked_for_batches_once_however_long_its_answer_takes() -> TestResult {
    let (mut simulation, node) = (Simulation::new(SimulationConfig::new(1, 4)), NodeId(3));
    simulation.start_load(Load::new(100.0));
    simulation.run_for(from_s(1))?;
    let fetches = RecordFetches::default();
    add_behavior(&simulation, node, fetches.clone());
    simulation.start_fault(Fault::Link {
        sources: simulation.committee().nodes().collect(),
        targets: vec![node],
        conditions: LinkConditions {
            bulk_delay: from_s(7),
            ..Default::default()
        },
    });
    // Without a quorum no block follows, so the node does not turn to ranges of blocks.
    simulation.crash_node(NodeId(2), CrashKind::Kill);
    simulation.run_for(from_s(7))?;
    let sources: Vec<_> = fetches.0.lock().unwrap().iter().map(|it| it.0).collect();
    assert_eq!(sources, [PRIMARY, NodeId(1)]);
    Ok(())
}

/// Nothing is certified without node 1.
#[test]
fn lost_ends_of_answers_are_requested_again() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.crash_node(NodeId(3), CrashKind::Kill);
    let handle = simulation.get_adversary(NodeId(1)).clone();
    let behavior = handle.start_custom(Box::new(DropInputs(PeerMessage::is_bulk)));
    let request = simulation.submit_probe(NodeId(2));
    simulation.run_for(from_ms(1500))?;
    assert!(simulation.is_pending(&request));
    handle.stop(behavior);
    assert!(simulation.run_until(from_ms(1500), |it| !it.is_pending(&request))?);
    Ok(())
}

/// Drops the batches of the primary's lane, whoever sends them.
struct DropPrimaryBatches;

impl Behavior for DropPrimaryBatches {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        match &input {
            Input::Message {
                message: PeerMessage::Batch(batch),
                ..
            } if batch.lane() == PRIMARY => None,
            _ => Some(input),
        }
    }
}

#[test]
fn ranges_of_blocks_omit_the_batches_that_a_node_holds() -> TestResult {
    let mut simulation = Simulation::new(build_fast_block_config(1, 4));
    let node = NodeId(3);
    simulation.start_load(Load::new(500.0));
    simulation.run_for(from_s(1))?;
    let counts = CountBatches::default();
    add_behavior(&simulation, node, DropPrimaryBatches);
    add_behavior(&simulation, node, counts.clone());
    simulation.run_for(from_s(3))?;
    let distance = get_block_height(&simulation, PRIMARY) - get_block_height(&simulation, node);
    assert!(distance > 200, "only {distance} blocks behind");
    assert_eq!(counts.relayed_count.load(Ordering::Relaxed), 0);
    Ok(())
}

/// Sends the primary and three other nodes nothing but claims, so that they cannot form certificates.
struct SendOnlyClaims;

impl Behavior for SendOnlyClaims {
    fn filter_send(&mut self, peer: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let is_target = peer == PRIMARY || peer >= NodeId(10);
        if is_target && !matches!(message, PeerMessage::Progress(_)) {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    }
}

#[test]
fn primary_that_depends_on_forwarded_certificates_stays_within_the_margin() -> TestResult {
    let mut simulation = start_busy_cluster()?;
    for node in (5..9).map(NodeId) {
        simulation.mark_faulty(node);
        add_behavior(&simulation, node, SendOnlyClaims);
    }
    for _ in 0..150 {
        simulation.run_for(from_ms(20))?;
        let status = simulation.get_status(NodeId(1)).expect("node 1 runs");
        let lag_ms = status.watchdog.instances[0].lag_ms;
        assert!(lag_ms <= 250, "the master lags by {lag_ms} ms");
    }
    Ok(())
}

fn build_bulk_load(entry_node: NodeId) -> Load {
    Load {
        payers: Some(entry_node.0.into()..=entry_node.0.into()),
        size: 8000..=8000,
        ..Load::new(200.0)
    }
}

/// One answer holds at most 8 MB, from the highest batch down. Nothing is certified without node 1.
#[test]
fn uncertified_gap_larger_than_one_answer_is_repaired() -> TestResult {
    const OWNER: NodeId = NodeId(2);
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.crash_node(NodeId(3), CrashKind::Kill);
    let handle = simulation.get_adversary(NodeId(1)).clone();
    let filter =
        DropInputs(|message| matches!(message, PeerMessage::Batch(batch) if batch.lane() == OWNER));
    let behavior = handle.start_custom(Box::new(filter));
    let load = simulation.start_load(build_bulk_load(OWNER));
    assert!(simulation.run_until(from_ms(500), |simulation| {
        let status = simulation.get_status(OWNER).expect("the owner runs");
        status.nodes[OWNER.index()].lane_bytes > 9_000_000
    })?);
    simulation.stop_load(load);
    simulation.run_for(from_ms(200))?;
    handle.stop(behavior);
    simulation.check_progress(from_s(30))
}

/// Withholds its acks, and sends its batches to all but one node with a signature that no relay can use.
struct SendUnsignedBatches {
    excluded_node: NodeId,
}

impl Behavior for SendUnsignedBatches {
    fn filter_send(&mut self, peer: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Batch(batch) if peer != self.excluded_node => {
                let lane = batch.lane();
                let requests = batch.requests().iter().map(|it| it.to_shared()).collect();
                let content = Batch::new(lane, batch.parent(), batch.timestamp(), requests);
                let unsigned = Signed::from_parts(lane, content, Signature([0; 64]));
                Verdict::Replace(PeerMessage::Batch(Arc::new(unsigned)))
            }
            PeerMessage::Progress(_) => Verdict::Pass,
            _ => Verdict::Drop,
        }
    }
}

#[test]
fn unusable_batches_are_fetched_again_only_within_a_budget() -> TestResult {
    const DURATION_S: usize = 40;
    const RELAY_COUNT: usize = 2;
    const BUDGET_BYTES_PER_S: usize = 128_000;
    let (owner, excluded_node) = (NodeId(2), NodeId(3));
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.mark_faulty(owner);
    add_behavior(&simulation, owner, SendUnsignedBatches { excluded_node });
    let load = simulation.start_load(build_bulk_load(owner));
    simulation.run_for(from_ms(100))?;
    simulation.stop_load(load);
    simulation.run_for(from_s(3))?;
    let counts = CountBatches::default();
    add_behavior(&simulation, excluded_node, counts.clone());
    simulation.run_for(from_s(DURATION_S as u64))?;
    // A relay's last answer may overdraw its budget by the whole lane.
    let status = simulation.get_status(owner).expect("the owner runs");
    let lane_bytes = status.nodes[owner.index()].lane_bytes as usize;
    let max_bytes = RELAY_COUNT * (BUDGET_BYTES_PER_S * DURATION_S + lane_bytes);
    let relayed_bytes = counts.relayed_bytes.load(Ordering::Relaxed);
    assert!(
        (1..=max_bytes).contains(&relayed_bytes),
        "relayed_bytes is {relayed_bytes}, and max_bytes {max_bytes}"
    );
    simulation.check_progress(from_s(5))
}
