//! Catch-up must outrun the highest rate at which a quorum may commit, and must not fill the link.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_consensus::{Effect, Input};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, Fault, LinkConditions, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{Height, Need, NodeId, PeerMessage};

use crate::support::*;

const NODE: NodeId = NodeId(6);

/// A node accepts 150 master heights per second (W8).
const MAX_COMMIT_RATE: f64 = 150.0;

/// Claims its blocks, and serves none.
struct ServeNoBlocks;

impl Behavior for ServeNoBlocks {
    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        (!matches!(effect, Effect::ServeBlocks { .. })).then_some(effect)
    }
}

/// Of a fetch that covers several spans of four blocks, serves only the first span.
struct ServeFirstSpan;

impl Behavior for ServeFirstSpan {
    fn filter_input(&mut self, mut input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message { message, .. } = &mut input
            && let PeerMessage::Fetch(fetch) = message
            && let Need::BlockBatches { heights, .. } = &mut fetch.need
        {
            let span_end = Height((heights.start.get_span_index(4) + 1) * 4);
            heights.end = heights.end.min(span_end);
        }
        Some(input)
    }
}

#[derive(Debug, Default)]
struct Traffic {
    bulk_bytes: usize,
    /// The transit time of each announcement. All simulated clocks are equal.
    delays_ms: Vec<u64>,
}

#[derive(Clone, Default)]
struct RecordTraffic(Arc<Mutex<Traffic>>);

impl Behavior for RecordTraffic {
    fn filter_input(&mut self, input: Input, context: &mut Context) -> Option<Input> {
        let mut traffic = self.0.lock().unwrap();
        match &input {
            Input::Message {
                message: PeerMessage::Progress(progress),
                ..
            } => (traffic.delays_ms).push(context.now.wall.0.saturating_sub(progress.clock.0)),
            Input::Message { message, .. } if message.is_bulk() => {
                traffic.bulk_bytes += borsh::object_length(message).unwrap();
            }
            _ => {}
        }
        Some(input)
    }
}

#[derive(Debug)]
struct CatchUp {
    blocks_per_s: f64,
    /// The bulk bytes that the node received, over the size of the batches that it stored.
    byte_ratio: f64,
    median_delay_ms: u64,
}

/// Restarts `NODE` after 15 s of 10,000 transfers/s, and waits until it is within 30 blocks.
fn measure_catch_up(prepare: impl FnOnce(&mut Simulation)) -> Result<CatchUp, Violation> {
    measure_catch_up_with_size(25, prepare)
}

/// The same with `request_size` transfers in each of the 400 requests/s.
fn measure_catch_up_with_size(
    request_size: u64,
    prepare: impl FnOnce(&mut Simulation),
) -> Result<CatchUp, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 7).with_full_pace());
    simulation.run_for(from_s(1))?;
    simulation.crash_node(NODE, CrashKind::Kill);
    simulation.start_load(Load {
        size: request_size..=request_size,
        ..Load::new(400.0)
    });
    simulation.run_for(from_s(15))?;
    let recorder = RecordTraffic::default();
    add_behavior(&simulation, NODE, recorder.clone());
    prepare(&mut simulation);
    simulation.start_node(NODE);
    let started_at = simulation.now();
    let is_current = |it: &Simulation| get_block_height(it, NODE) + 30 >= it.history().height();
    assert!(simulation.run_until(from_s(40), is_current)?);
    let batches = simulation.history().blocks().flat_map(|it| &it.batches);
    let sizes = batches.map(|batch| borsh::object_length(batch).unwrap());
    let mut traffic = recorder.0.lock().unwrap();
    traffic.delays_ms.sort_unstable();
    let duration = simulation.now() - started_at;
    let result = CatchUp {
        blocks_per_s: get_block_height(&simulation, NODE).0 as f64 / duration.as_secs_f64(),
        byte_ratio: traffic.bulk_bytes as f64 / sizes.sum::<usize>() as f64,
        median_delay_ms: traffic.delays_ms[traffic.delays_ms.len() / 2],
    };
    println!("{result:?} in {duration:?}, {} bytes", traffic.bulk_bytes);
    Ok(result)
}

#[test]
fn catch_up_outruns_the_commit_rate() -> TestResult {
    let result = measure_catch_up(|_| {})?;
    assert!(result.blocks_per_s > 3.0 * MAX_COMMIT_RATE, "{result:?}");
    assert!(result.byte_ratio < 1.3, "{result:?}");
    Ok(())
}

#[test]
fn catch_up_outruns_the_commit_rate_beside_silent_neighbors() -> TestResult {
    let result = measure_catch_up(|simulation| {
        for peer in [NodeId(4), NodeId(5)] {
            add_behavior(simulation, peer, ServeNoBlocks);
        }
    })?;
    assert!(result.blocks_per_s > 3.0 * MAX_COMMIT_RATE, "{result:?}");
    Ok(())
}

/// Live traffic takes about half of the downlink.
#[test]
fn catch_up_leaves_a_shared_downlink_to_the_votes() -> TestResult {
    let result = measure_catch_up(|simulation| {
        simulation.start_fault(Fault::SlowDownlink {
            node: NODE,
            bytes_per_s: 3e6,
        });
    })?;
    assert!(result.median_delay_ms < 150, "{result:?}");
    assert!(result.byte_ratio < 1.3, "{result:?}");
    Ok(())
}

/// Each link carries as much as all lanes together produce, and reorders as retransmissions do.
#[test]
fn catch_up_uses_slow_links_in_parallel() -> TestResult {
    let result = measure_catch_up(|simulation| {
        simulation.start_fault(Fault::Link {
            sources: simulation.committee().nodes().collect(),
            targets: vec![NODE],
            conditions: LinkConditions {
                bulk_time_per_byte: Duration::from_micros(2),
                reordering: from_ms(40),
                ..Default::default()
            },
        });
    })?;
    assert!(result.blocks_per_s > 1.5 * MAX_COMMIT_RATE, "{result:?}");
    Ok(())
}

#[test]
fn neighbors_that_serve_only_the_first_span_of_a_fetch_do_not_slow_the_catch_up() -> TestResult {
    let control = measure_catch_up_with_size(1, |_| {})?;
    let result = measure_catch_up_with_size(1, |simulation| {
        for peer in [NodeId(0), NodeId(1)] {
            add_behavior(simulation, peer, ServeFirstSpan);
        }
    })?;
    assert!(
        result.blocks_per_s > control.blocks_per_s / 2.0,
        "{result:?} against {control:?}"
    );
    Ok(())
}
