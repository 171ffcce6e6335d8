use dimora_types::{Batch, Digest, SecretKey, Signed, Timestamp};

use super::*;

const OWNER: NodeId = NodeId(0);

fn build_next_batch(lane: &Lane) -> StoredBatch {
    let batch = Batch::new(OWNER, lane.tip(), Timestamp::default(), Vec::new());
    let key = SecretKey::from_seed([1; 32]);
    let batch = Signed::sign(batch, OWNER, &key, &Digest::default());
    StoredBatch::new(Arc::new(batch), false, Verification::Valid)
}

/// Adds a batch, certifies its parent, and returns the height that the node then acks.
fn extend_lane(lane: &mut Lane, config: &Config) -> Height {
    lane.mark_certified(lane.tip());
    lane.insert(build_next_batch(lane), config);
    lane.advance_ack(config, &mut Vec::new());
    lane.own_ack().stored.height
}

fn create_lane() -> Lane {
    let mut lane = Lane::new(OWNER, 4, Tip::GENESIS, Ack::default(), &Config::default());
    lane.pacing.limit = Load {
        bytes: usize::MAX,
        operation_count: 1000,
    };
    lane
}

/// The ack floors of a recovery are bounds only if this holds.
#[test]
fn acks_stay_within_the_limit_above_the_committed_cut() {
    let mut lane = create_lane();
    let config = Config::default();
    let limit = get_uncommitted_limit(&config);
    let acked_height = (0..limit + 10)
        .map(|_| extend_lane(&mut lane, &config))
        .last();
    assert_eq!(acked_height, Some(limit));
    lane.mark_committed(lane.certified());
    assert_eq!(extend_lane(&mut lane, &config), limit + 11);
}

#[test]
fn acks_wait_while_the_outstanding_bytes_reach_the_limit() {
    let mut lane = create_lane();
    let config = Config::default();
    assert_eq!(extend_lane(&mut lane, &config), 1);
    lane.pacing.limit.bytes = 2 * lane.measure_outstanding_load().bytes;
    assert_eq!(extend_lane(&mut lane, &config), 2);
    assert_eq!(extend_lane(&mut lane, &config), 2);
    lane.store.deliver(lane.certified(), &mut Vec::new());
    lane.pacing.unexecuted.push_back(lane.pacing.limit);
    lane.measure_outstanding_load();
    assert_eq!(extend_lane(&mut lane, &config), 2);
    lane.pacing.unexecuted.pop_front();
    lane.store.deliver(lane.certified(), &mut Vec::new());
    lane.measure_outstanding_load();
    assert_eq!(extend_lane(&mut lane, &config), 5);
}

/// The next block spans 100 batches, and the newest certificate is far above it.
#[test]
fn digests_of_the_next_block_count_towards_the_limit() {
    let mut lane = create_lane();
    let build_tip = |height| Tip {
        height,
        digest: Digest::default(),
    };
    lane.prepare_delivery(build_tip(100));
    (1..=20_000).for_each(|height| lane.mark_certified(build_tip(height)));
    // As the links of an old certificate do.
    (10_000..10_500).for_each(|height| lane.store.mark_certified(build_tip(height), None));
    lane.prepare_delivery(build_tip(100));
    assert!(lane.store.count_entries().1 <= 2 * 4096 + 1);
    for height in (1..4000).chain(16_000..=20_000) {
        assert!(lane.is_certified(build_tip(height)), "height {height}");
    }
}

fn record_bare_proof(lane: &mut Lane, tip: Tip) {
    lane.record_proof(Proof {
        tip,
        vote_vectors: Vec::new(),
        links: Vec::new(),
    });
    lane.mark_certified(tip);
}

/// No link joins the tips, and the higher certificate arrives first.
#[test]
fn tip_below_an_unlinked_certificate_is_proven_until_it_is_committed() {
    let mut lane = create_lane();
    let [low, high] = [3, 9].map(|height| Tip {
        height,
        digest: Digest([height as u8; 32]),
    });
    record_bare_proof(&mut lane, high);
    assert!(!lane.can_prove(low));
    record_bare_proof(&mut lane, low);
    assert!(lane.can_prove(low));
    let list_proven_tips = |lane: &Lane| -> Vec<_> {
        let certificates = build_tip_certificates(std::slice::from_ref(lane), &[(OWNER, 3)]);
        certificates.iter().map(|it| it.lanes[0].tip).collect()
    };
    assert_eq!(list_proven_tips(&lane), [low, high]);
    lane.mark_committed(low);
    assert_eq!(lane.proofs.keys().collect::<Vec<_>>(), [&9]);
}

#[test]
fn lane_stores_one_batch_that_exceeds_its_whole_budget() {
    let mut lane = create_lane();
    let config = Config {
        lane_budget_bytes: 1,
        ..Config::default()
    };
    assert!(lane.is_admissible(&build_next_batch(&lane), &config));
    lane.insert(build_next_batch(&lane), &config);
    assert!(!lane.is_admissible(&build_next_batch(&lane), &config));
}

/// Only the parent lets the lane advance, so nothing else would free the child's bytes.
#[test]
fn child_that_arrives_first_and_fills_the_lane_does_not_exclude_its_parent() {
    let mut source = create_lane();
    let mut lane = create_lane();
    let config = Config {
        lane_budget_bytes: 1,
        ..Config::default()
    };
    let parent = build_next_batch(&source);
    source.insert(build_next_batch(&source), &config);
    lane.insert(build_next_batch(&source), &config);
    assert!(lane.is_admissible(&parent, &config));
    lane.insert(parent, &config);
    assert_eq!(lane.tip().height, 2);
    assert!(!lane.is_admissible(&build_next_batch(&lane), &config));
}
