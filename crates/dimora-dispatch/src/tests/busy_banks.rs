//! A bank whose rate needs several entry nodes.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use dimora_types::{NodeId, Refusal};

use super::create_model;
use super::model::{LATENCY, Mode, Model, REFUSAL_TIME};
use crate::config::DispatchConfig;

/// The requests per second for which the bank uses one entry node.
const NODE_RATE: u64 = 100;
/// This rate needs all f+1.
const FULL_RATE: u64 = 5 * NODE_RATE;

fn build_config() -> DispatchConfig {
    let request = Model::new(DispatchConfig::default()).create_request();
    let bytes_per_s = request.encoded_len() * NODE_RATE as usize;
    DispatchConfig {
        entry_node_bytes_per_s: NonZeroUsize::new(bytes_per_s).unwrap(),
        ..DispatchConfig::default()
    }
}

/// Returns a model whose bank has sent `requests_per_s` for 3 s.
fn create_busy_model(config: DispatchConfig, requests_per_s: u64) -> Model {
    let mut model = create_model(config);
    model.run(3000, 3 * requests_per_s);
    model.results.clear();
    model
}

/// Sends `requests_per_s` for 2 s, and returns how many receipts name each lane.
fn count_lanes(model: &mut Model, requests_per_s: u64) -> BTreeMap<u8, usize> {
    model.results.clear();
    model.run(2000, 2 * requests_per_s);
    let mut counts = BTreeMap::new();
    for (_, result) in &model.results {
        *counts.entry(result.as_ref().unwrap().lane().0).or_default() += 1;
    }
    counts
}

fn list_slow_nodes(model: &Model) -> Vec<usize> {
    let reports = model.dispatcher.get_statistics().slow_nodes;
    let mut nodes: Vec<_> = reports.iter().map(|it| it.node.index()).collect();
    nodes.sort_unstable();
    nodes.dedup();
    nodes
}

#[test]
fn number_of_entry_nodes_follows_the_rate_up_to_f_plus_1() {
    for (rate, expected_count) in [(10, 1), (NODE_RATE, 1), (150, 2), (250, 3), (2000, 5)] {
        let mut model = create_busy_model(build_config(), rate);
        let counts = count_lanes(&mut model, rate);
        let lanes: Vec<_> = counts.keys().copied().collect();
        assert_eq!(lanes, Vec::from_iter(0..expected_count), "{rate}/s");
        let even_count = 2 * rate as usize / lanes.len();
        let is_even = |count: &usize| count.abs_diff(even_count) <= even_count / 10;
        assert!(counts.values().all(is_even), "{rate}/s: {counts:?}");
        let statistics = model.dispatcher.get_statistics();
        assert_eq!(statistics.entry_node_count, lanes.len());
        assert_eq!(statistics.resend_count + statistics.move_count, 0);
        assert_eq!(model.count_connections(), lanes.len().max(2) + 4);
    }
}

#[test]
fn bank_uses_the_nodes_of_its_region_from_a_quarter_of_the_rate() {
    let cases: [(u64, &[u8]); 4] = [
        (20, &[0]),
        (45, &[0, 4]),
        (150, &[0, 4, 8, 12]),
        (FULL_RATE, &[0, 1, 4, 8, 12]),
    ];
    for (rate, expected_lanes) in cases {
        let mut model = create_model(build_config());
        for node in [12, 8, 4, 0] {
            model.dispatcher.router.promote(NodeId(node));
        }
        model.run(3000, 3 * rate);
        let counts = count_lanes(&mut model, rate);
        assert!(counts.keys().eq(expected_lanes), "{rate}/s: {counts:?}");
        // A tie goes to the first node, which shows with under ten requests in flight.
        let even_count = 2 * rate as usize / counts.len();
        let is_even = |count: &usize| count.abs_diff(even_count) <= even_count / 5;
        assert!(counts.values().all(is_even), "{rate}/s: {counts:?}");
    }
}

#[test]
fn bank_returns_to_its_entry_node_after_its_peak() {
    let mut model = create_busy_model(build_config(), FULL_RATE);
    model.run(6000, 60);
    assert_eq!(count_lanes(&mut model, 10), [(0, 20)].into());
}

#[test]
fn bursts_use_one_entry_node() {
    let mut model = create_busy_model(build_config(), 10);
    for _ in 0..5 {
        model.run(10, 1000);
        model.run(990, 0);
    }
    let mut receipts = model.results.iter().map(|it| it.1.as_ref().unwrap());
    assert!(receipts.len() >= 5000 && receipts.all(|it| it.lane() == NodeId(0)));
}

/// Submits the parts of a file for 1 s beside small requests, and returns the lanes of those parts.
fn list_lanes_of_file(model: &mut Model, requests_per_s: u64) -> Vec<NodeId> {
    let mut digests = Vec::new();
    for _ in 0..10 {
        for _ in 0..3 {
            let request = model.create_bulk_request(1000);
            digests.push(request.digest());
            model.submit(request);
        }
        model.run(100, requests_per_s / 10);
    }
    model.run(1000, 0);
    let receipts = model.results.iter().map(|it| it.1.as_ref().unwrap());
    let parts = receipts.filter(|it| digests.contains(&it.request_digest()));
    parts.map(|it| it.lane()).collect()
}

#[test]
fn parts_of_a_file_use_one_entry_node_at_any_rate() {
    for (rate, expected_count) in [(10, 1), (FULL_RATE, 5)] {
        let mut model = create_busy_model(build_config(), rate);
        assert_eq!(list_lanes_of_file(&mut model, rate), [NodeId(0); 30]);
        let statistics = model.dispatcher.get_statistics();
        assert_eq!(statistics.entry_node_count, expected_count);
    }
}

#[test]
fn configured_entry_node_is_the_only_one() {
    let config = DispatchConfig {
        entry_node: Some(NodeId(0)),
        ..build_config()
    };
    let mut model = create_busy_model(config, FULL_RATE);
    assert_eq!(count_lanes(&mut model, FULL_RATE), [(0, 1000)].into());
}

#[test]
fn faulty_nodes_among_the_entry_nodes_delay_a_bank_at_most_1500_ms_and_are_left() {
    let modes = [
        Mode::Censoring,
        Mode::Paused,
        Mode::WithholdingReceipts,
        Mode::Delaying(Duration::from_secs(2)),
        Mode::Down,
        Mode::Refusing(Refusal::NotReady),
    ];
    let placements: [&[usize]; 6] = [
        &[0],
        &[3],
        &[0, 1, 2, 3],
        &[1, 2, 3, 4],
        &[1, 3, 5, 6],
        &[4, 5, 6, 7],
    ];
    for mode in modes {
        for faulty_nodes in placements {
            let case = format!("{mode:?} at {faulty_nodes:?}");
            let mut model = create_busy_model(build_config(), FULL_RATE);
            (faulty_nodes.iter()).for_each(|node| model.modes[*node] = mode.clone());
            model.run(8000, 8 * FULL_RATE);
            assert_eq!(model.count_receipts(), model.results.len(), "{case}");
            let wait = model.get_longest_wait();
            assert!(wait <= Duration::from_millis(1500), "{case}: {wait:?}");

            let counts = count_lanes(&mut model, FULL_RATE);
            // A node that has refused is tried again, which costs one request a round trip.
            assert!(model.get_longest_wait() <= LATENCY + REFUSAL_TIME, "{case}");
            assert!(counts.len() >= 4, "{case}: {counts:?}");
            let slow_nodes = list_slow_nodes(&model);
            assert!(
                slow_nodes.iter().all(|it| faulty_nodes.contains(it)),
                "{case}: {slow_nodes:?}"
            );
            if mode == Mode::Censoring {
                assert_eq!(slow_nodes, faulty_nodes, "{case}");
            }
        }
    }
}

#[test]
fn colluding_entry_nodes_delay_a_busy_bank_at_most_1900_ms() {
    for mode in [Mode::OrderingSamples, Mode::TakingTurns] {
        for faulty_nodes in [0..4, 1..5] {
            let mut model = create_busy_model(build_config(), FULL_RATE);
            model.modes[faulty_nodes.clone()].fill(mode.clone());
            model.run(5000, 5 * FULL_RATE);
            model.run(3000, 0);
            let case = format!("{mode:?} at {faulty_nodes:?}");
            assert_eq!(model.dispatcher.get_statistics().pending_count, 0, "{case}");
            let wait = model.get_longest_wait();
            assert!(wait <= Duration::from_millis(1900), "{case}: {wait:?}");
        }
    }
}

#[test]
fn probe_finds_one_of_the_entry_nodes_that_stays_under_the_resend_delay() {
    let mut model = create_busy_model(build_config(), 2 * NODE_RATE);
    model.modes[1] = Mode::Delaying(Duration::from_millis(90));
    model.run(35_000, 35 * 2 * NODE_RATE);
    assert_eq!(list_slow_nodes(&model), [1]);
    let counts = count_lanes(&mut model, 2 * NODE_RATE);
    assert_eq!(model.get_longest_wait(), LATENCY, "{counts:?}");
}

#[test]
fn bank_returns_to_the_entry_nodes_that_were_late_once() {
    for (rate, node_count) in [(10, 1), (FULL_RATE, 5)] {
        let mut model = create_busy_model(build_config(), rate);
        model.modes[..2].fill(Mode::Delaying(Duration::from_millis(700)));
        model.run(1500, 3 * rate / 2);
        model.modes.fill(Mode::Correct);
        model.run(1000, rate);
        assert!(!count_lanes(&mut model, rate).contains_key(&0), "{rate}/s");
        model.run(9000, 9 * rate);
        let lanes = count_lanes(&mut model, rate).into_keys();
        assert!(lanes.eq(0..node_count), "{rate}/s");
    }
}

/// The node is correct whenever the bank has left it, so it passes every probe.
#[test]
fn bank_returns_ever_later_to_a_node_that_censors_it_again() {
    let mut model = create_busy_model(build_config(), 10);
    let mut return_count = 0;
    for _ in 0..3000 {
        let is_entry_node = model.dispatcher.get_statistics().entry_node == NodeId(0);
        let mode = if is_entry_node {
            Mode::Censoring
        } else {
            Mode::Correct
        };
        return_count += usize::from(is_entry_node && model.modes[0] != mode);
        model.modes[0] = mode;
        model.run(100, 1);
    }
    assert!((3..=4).contains(&return_count), "{return_count}");
    assert!(model.get_longest_wait() <= Duration::from_millis(1500));
}

#[test]
fn stall_moves_no_request_of_a_busy_bank() {
    let mut model = create_busy_model(build_config(), FULL_RATE);
    model.is_stalled = true;
    model.run(2500, 5 * FULL_RATE / 2);
    model.is_stalled = false;
    model.run(2000, 2 * FULL_RATE);
    let statistics = model.dispatcher.get_statistics();
    assert_eq!(statistics.move_count, 0);
    assert!(statistics.resend_count <= 40, "{statistics:?}");
}
