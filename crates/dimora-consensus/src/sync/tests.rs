//! The fetcher, the links' measurements and the responses' bounds, without a replica.

use std::time::Duration;

use dimora_types::{
    Committee, Digest, Fetch, FetchId, Height, LaneHeight, Need, NodeId, PeerMessage, SecretKey,
};

use super::fetcher::{Fetcher, Outcome};
use super::needs::select_tips;
use super::sources::{Gap, Position, Priority, Subject};
use super::transit::BatchTransit;
use super::{TRANSIT_ALLOWANCE, build_response, measure_size};
use crate::timers::ROUND_TRIP;

const TICK_INTERVAL: Duration = Duration::from_millis(25);

fn create_committee() -> Committee {
    let keys = (0..13).map(|seed| (SecretKey::from_seed([seed; 32]).public_key(), "region"));
    Committee::new(Digest::default(), &keys.collect::<Vec<_>>()).unwrap()
}

fn build_gap(
    lane: u8,
    priority: Priority,
    height: u64,
    claims: impl Iterator<Item = (u8, u64)>,
) -> Gap {
    Gap {
        subject: Subject::Batches(NodeId(lane)),
        priority,
        wait: TRANSIT_ALLOWANCE,
        position: Position::from_heights([height]),
        claims: claims
            .map(|(peer, claim)| (NodeId(peer), Position::from_heights([claim])))
            .collect(),
    }
}

/// The fetcher of node 12, with the responses that are on their way to it.
struct Harness {
    fetcher: Fetcher,
    uptime: Duration,
    responses: Vec<(Duration, NodeId, FetchId, bool)>,
}

impl Harness {
    fn new() -> Self {
        let fetcher = Fetcher::new(&create_committee(), NodeId(12), FetchId(0));
        Self {
            fetcher,
            uptime: Duration::ZERO,
            responses: Vec::new(),
        }
    }

    fn schedule_response(
        &mut self,
        peer: NodeId,
        fetch: &Fetch,
        latency: Duration,
        is_sufficient: bool,
    ) {
        self.responses
            .push((self.uptime + latency, peer, fetch.id, is_sufficient));
    }

    fn run_tick(&mut self, gaps: &[Gap]) -> Vec<(NodeId, Fetch)> {
        self.uptime += TICK_INTERVAL;
        self.fetcher.update_gaps(gaps, self.uptime);
        for (_, peer, id, is_sufficient) in self.responses.extract_if(.., |it| it.0 <= self.uptime)
        {
            if let Some(fetch) = self.fetcher.take_fetch(peer, id) {
                let outcome = Outcome {
                    is_sufficient,
                    ..Outcome::default()
                };
                self.fetcher.record_outcome(&fetch, outcome, self.uptime);
            }
        }
        let build_need = |subject, _, _: &[&Need]| {
            let Subject::Batches(lane) = subject else {
                return None;
            };
            Some(Need::Batches {
                lane,
                tip: Default::default(),
                above_height: LaneHeight(0),
            })
        };
        self.fetcher.poll_fetches(|_| true, build_need, self.uptime)
    }
}

fn get_lane(fetch: &Fetch) -> Option<u8> {
    match fetch.need {
        Need::Batches { lane, .. } => Some(lane.0),
        _ => None,
    }
}

/// Four peers withdraw and renew their claims in turn. Each fetch from them yields `served_count`
/// elements after `latency`. After the first fetch they claim only `claimed_count` more.
fn measure_time_to_truthful_fetch(
    claimed_count: u64,
    served_count: u64,
    latency: Duration,
) -> Duration {
    let (mut harness, mut height, mut source) = (Harness::new(), 0, None);
    while source != Some(NodeId(5)) && harness.uptime < Duration::from_secs(10) {
        let get_claim = |node| match height {
            _ if source == Some(NodeId(node)) && served_count < claimed_count => 0,
            0 => 1000,
            _ => height + claimed_count,
        };
        let claims = (0..4)
            .map(|node| (node, get_claim(node)))
            .chain([(5, 1000)]);
        let gap = build_gap(0, Priority::CertifiedBatches, height, claims);
        source = None;
        for (peer, fetch) in harness.run_tick(&[gap]) {
            harness.schedule_response(peer, &fetch, latency, served_count >= claimed_count);
            if get_lane(&fetch).is_some() {
                (height, source) = (height + served_count, Some(peer));
            }
        }
    }
    harness.uptime
}

#[test]
fn hostile_peers_cost_one_timeout_each() {
    for (claimed_count, served_count) in [(1000, 0), (1000, 1), (1, 1)] {
        for latency in [0, 90, 5000].map(Duration::from_millis) {
            let time = measure_time_to_truthful_fetch(claimed_count, served_count, latency);
            assert!(
                time <= 5 * ROUND_TRIP,
                "claimed_count {claimed_count}, served_count {served_count}, latency {latency:?}: {time:?}"
            );
        }
    }
}

/// Four forked lanes fetch for ever from any peer, and the hostile peers answer at once. Only one slow
/// correct peer supplies the fifth lane.
#[test]
fn forked_lanes_and_idle_hostile_peers_do_not_starve_a_correct_lane() {
    for latency in (50..=3000).step_by(175).map(Duration::from_millis) {
        let (mut harness, mut fetched_at) = (Harness::new(), Duration::ZERO);
        let gaps: Vec<_> = (0..5)
            .map(|lane| {
                build_gap(
                    lane,
                    Priority::UncertifiedBatches,
                    0,
                    (0..5).map(|peer| (peer, 1)),
                )
            })
            .collect();
        while harness.uptime < Duration::from_secs(60) {
            for (peer, fetch) in harness.run_tick(&gaps) {
                let is_correct = peer == NodeId(4);
                let is_supplied = is_correct && get_lane(&fetch) == Some(4);
                harness.schedule_response(
                    peer,
                    &fetch,
                    latency * u32::from(is_correct),
                    is_supplied,
                );
                if is_supplied {
                    fetched_at = harness.uptime;
                }
            }
            let pause = harness.uptime - fetched_at;
            assert!(
                pause <= Duration::from_secs(1) + 5 * latency,
                "latency {latency:?}: {pause:?}"
            );
        }
    }
}

#[test]
fn late_peer_gets_only_empty_fetches_until_one_shows_the_loss() {
    let mut harness = Harness::new();
    let gaps = [build_gap(
        0,
        Priority::CertifiedBatches,
        0,
        [(0, 1)].into_iter(),
    )];
    let fetches: Vec<_> = (0..200)
        .flat_map(|_| harness.run_tick(&gaps))
        .map(|(_, fetch)| fetch)
        .collect();
    assert_eq!(fetches.iter().filter_map(get_lane).count(), 1);
    assert_eq!(fetches[1].need, Need::Nothing { is_bulk: true });

    harness.schedule_response(NodeId(0), &fetches[1], Duration::ZERO, false);
    assert_eq!(get_lane(&harness.run_tick(&gaps)[0].1), Some(0));
    // The empty response may have overtaken the first one, which still counts, once and from its source.
    let is_accepted = [1, 0, 0].map(|peer| {
        harness
            .fetcher
            .take_fetch(NodeId(peer), fetches[0].id)
            .is_some()
    });
    assert_eq!(is_accepted, [false, true, false]);
}

#[test]
fn certified_batch_does_not_wait_for_a_fetch_on_a_fork() {
    let mut harness = Harness::new();
    let build_gaps = |priority| [build_gap(0, priority, 0, (0..2).map(|peer| (peer, 1)))];
    while harness
        .run_tick(&build_gaps(Priority::UncertifiedBatches))
        .is_empty()
    {}
    assert!(
        harness
            .run_tick(&build_gaps(Priority::UncertifiedBatches))
            .is_empty()
    );
    assert_eq!(
        harness
            .run_tick(&build_gaps(Priority::CertifiedBatches))
            .len(),
        1
    );
}

/// Returns the time between the first two fetches of a gap, after `slow_count` peers have each taken 400 ms.
fn measure_timeout(slow_count: u8) -> Duration {
    let mut harness = Harness::new();
    let gaps: Vec<_> = (0..slow_count)
        .map(|peer| build_gap(peer, Priority::CertifiedBatches, 0, [(peer, 1)].into_iter()))
        .collect();
    for (peer, fetch) in (0..3)
        .flat_map(|_| harness.run_tick(&gaps))
        .collect::<Vec<_>>()
    {
        harness.schedule_response(peer, &fetch, 4 * ROUND_TRIP, true);
    }
    while !harness.responses.is_empty() {
        harness.run_tick(&[]);
    }
    let gaps = [build_gap(
        12,
        Priority::CertifiedBatches,
        0,
        (0..2).map(|peer| (peer, 1)),
    )];
    let [first_at, second_at] = [(); 2].map(|()| {
        while harness.run_tick(&gaps).is_empty() {}
        harness.uptime
    });
    second_at - first_at
}

#[test]
fn timeout_follows_the_latency_of_f_plus_1_peers_and_not_of_f() {
    assert_eq!([4, 5].map(measure_timeout), [ROUND_TRIP, 8 * ROUND_TRIP]);
}

#[test]
fn wait_for_a_batch_follows_the_lateness_of_f_plus_1_lanes_and_decays() {
    let (committee, lateness) = (create_committee(), Duration::from_millis(280));
    let mut transit = BatchTransit::new(&committee);
    for lane in (0..5).map(NodeId) {
        assert_eq!(
            transit.compute_wait(&committee, lateness),
            TRANSIT_ALLOWANCE
        );
        transit.record_announced_height(lane, LaneHeight(9), Duration::ZERO);
        transit.record_arrival(lane, LaneHeight(7), lateness);
    }
    assert_eq!(
        transit.compute_wait(&committee, lateness),
        TRANSIT_ALLOWANCE + lateness
    );
    assert!(
        transit.compute_wait(&committee, Duration::from_secs(10))
            < TRANSIT_ALLOWANCE + Duration::from_millis(1)
    );
}

#[test]
fn response_ends_with_the_item_that_reaches_its_target() {
    let item = PeerMessage::RecoveryRequest { nonce: 0 };
    let item_bytes = measure_size(&item) as u32;
    for (target_bytes, expected_count) in [
        (0, 0),
        (1, 1),
        (3 * item_bytes, 3),
        (3 * item_bytes + 1, 4),
        (u32::MAX, 2048),
    ] {
        let fetch = Fetch {
            id: FetchId(1),
            target_bytes,
            need: Need::Tips(Vec::new()),
        };
        let message = build_response(&fetch, std::iter::repeat(item.clone()));
        assert!(
            matches!(message, PeerMessage::FetchResponse(it) if it.items.len() == expected_count),
            "target_bytes {target_bytes}"
        );
    }
}

#[test]
fn later_tips_of_other_lanes_and_epochs_do_not_displace_the_highest_tip_of_a_chain() {
    let build_tip = |lane, height| (NodeId(lane), LaneHeight(height));
    let chain = (1..=200).map(|height| build_tip(1, height));
    let later = (1..=100).map(|height| build_tip(2, height));
    let tips: Vec<_> = chain.chain([build_tip(1, 1 << 40)]).chain(later).collect();
    let selected = select_tips(&tips, 256);
    assert_eq!(
        selected[..3],
        [build_tip(1, 200), build_tip(2, 100), build_tip(1, 1)]
    );
    assert_eq!(selected.len(), dimora_types::MAX_FETCHED_TIP_COUNT);
}

#[test]
fn certificates_are_not_assembled_for_a_fetch_whose_target_would_discard_them() {
    let (lanes, agreement, peers, mut context) = crate::testing::create_components(NodeId(0));
    let view = super::SyncView {
        config: &context.config,
        committee: &context.committee,
        role: context.role,
        peers: &peers,
        lanes: &lanes,
        instances: &agreement,
        delivery: &crate::delivery::Delivery::new(None, &context.config),
        durable_height: Height(0),
        is_disk_stalled: false,
        uptime: Duration::ZERO,
    };
    let mut server = super::Server::new(&context.committee);
    for (target_bytes, is_served) in [
        (0, false),
        (1, false),
        (dimora_types::MAX_TARGET_BYTES, true),
    ] {
        let need = Need::Tips(vec![(NodeId(2), LaneHeight(1))]);
        let fetch = Fetch {
            id: FetchId(1),
            target_bytes,
            need,
        };
        let result = server.handle_fetch(NodeId(1), fetch, view, &mut context.outbox);
        assert_eq!(result.is_ok(), is_served, "target_bytes {target_bytes}");
    }
}

/// A fetch for one span may cover the following ones. Its gap closes once the first span is complete.
#[test]
fn peer_that_serves_only_the_first_span_of_a_fetch_is_not_asked_for_the_next() {
    for is_sufficient in [true, false] {
        let mut fetcher = Harness::new().fetcher;
        let mut previous = None;
        let peers = [0, 1].map(|span| {
            let (subject, uptime) = (Subject::BlockBatches(span), TICK_INTERVAL * span as u32);
            let sources = (0..12).map(NodeId);
            let gap = Gap::with_sources(subject, Priority::BlockBatches, Duration::ZERO, sources);
            fetcher.update_gaps(&[gap], uptime);
            if let Some(fetch) = &previous {
                let outcome = Outcome {
                    is_sufficient,
                    ..Outcome::default()
                };
                fetcher.record_outcome(fetch, outcome, uptime);
            }
            let need = Need::BlockBatches {
                heights: Height(4 * span)..Height(32),
                filter: Default::default(),
            };
            let fetches = fetcher.poll_fetches(|_| true, |_, _, _| Some(need.clone()), uptime);
            let (peer, fetch) = &fetches[0];
            previous = fetcher.take_fetch(*peer, fetch.id);
            *peer
        });
        assert_eq!(peers[0] == peers[1], is_sufficient);
    }
}

/// Returns `target_bytes` of the last fetch to node 0. For two seconds before it, the announcement of
/// each tick has the queue delay that `get_delay_ms` returns.
fn measure_target_bytes(is_passive: bool, get_delay_ms: fn(u64) -> u64) -> u32 {
    let (_, _, mut peers, mut context) = crate::testing::create_components(NodeId(0));
    crate::testing::set_uptime(0, &mut peers, &mut context);
    let mut progress = peers[NodeId(1)].last_progress().unwrap().clone();
    let (mut harness, mut target_bytes) = (Harness::new(), 0);
    harness.fetcher.set_passive(is_passive);
    for tick in 0..90 {
        let delay_ms = get_delay_ms(tick) * u64::from(tick >= 10);
        progress.uptime_ms = harness.uptime.as_millis() as u64 - delay_ms;
        (harness.fetcher).record_progress(NodeId(0), &progress, harness.uptime);
        let gap = build_gap(0, Priority::CertifiedBatches, 0, [(0, 1)].into_iter());
        for (peer, fetch) in harness.run_tick(&[gap]) {
            harness.schedule_response(peer, &fetch, 2 * TICK_INTERVAL, true);
            target_bytes = fetch.target_bytes;
        }
    }
    target_bytes
}

#[test]
fn window_shrinks_under_a_standing_queue_whose_limit_is_doubled_on_a_passive_node() {
    assert_eq!(measure_target_bytes(false, |_| 40), 512 << 10);
    assert_eq!(measure_target_bytes(false, |_| 60), 16 << 10);
    assert_eq!(measure_target_bytes(true, |_| 90), 512 << 10);
    assert_eq!(measure_target_bytes(true, |_| 110), 16 << 10);
    assert_eq!(
        measure_target_bytes(false, |tick| tick % 2 * 200),
        512 << 10
    );
}
