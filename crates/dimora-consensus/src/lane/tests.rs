use dimora_types::{Batch, Digest, LaneHeight, LaneTip, SecretKey, Signed, Timestamp, Tip};

use super::*;

const OWNER: NodeId = NodeId(0);

fn build_next_batch(lane: &Lane) -> StoredBatch {
    let batch = Batch::new(OWNER, lane.tip(), Timestamp::default(), Vec::new());
    let key = SecretKey::from_seed([1; 32]);
    let batch = Signed::sign(batch, OWNER, &key, &Digest::default());
    StoredBatch::new(Arc::new(batch), false, Verification::Valid)
}

/// Adds a batch, certifies its parent, and returns the height that the node then acks.
fn extend_lane(lane: &mut Lane, config: &Config) -> LaneHeight {
    lane.mark_certified(lane.tip());
    lane.insert(build_next_batch(lane), config);
    lane.advance_ack(config, &mut Vec::new());
    lane.own_ack().stored.height
}

fn create_lane() -> Lane {
    let mut lane = Lane::new(OWNER, 4, Tip::GENESIS, Ack::default());
    lane.pacing.limit = Load {
        bytes: usize::MAX,
        operation_count: 1000,
    };
    lane
}

/// The ack floors of a recovery are bounds only if this holds.
#[test]
fn acks_stay_within_the_limit_above_the_committed_cut() {
    let (mut lane, config) = (create_lane(), Config::default());
    let limit = get_uncommitted_limit(&config);
    let acked_height = (0..limit + 10)
        .map(|_| extend_lane(&mut lane, &config))
        .last();
    assert_eq!(acked_height, Some(LaneHeight(limit)));
    lane.mark_committed(lane.certified());
    assert_eq!(extend_lane(&mut lane, &config), LaneHeight(limit + 11));
}

#[test]
fn acks_wait_while_the_outstanding_bytes_reach_the_limit() {
    let (mut lane, config) = (create_lane(), Config::default());
    assert_eq!(extend_lane(&mut lane, &config), LaneHeight(1));
    lane.pacing.limit.bytes = 2 * lane.measure_outstanding_load().bytes;
    assert_eq!(extend_lane(&mut lane, &config), LaneHeight(2));
    assert_eq!(extend_lane(&mut lane, &config), LaneHeight(2));
    lane.store.deliver(lane.certified(), &mut Vec::new());
    lane.pacing.unexecuted.push_back(lane.pacing.limit);
    lane.measure_outstanding_load();
    assert_eq!(extend_lane(&mut lane, &config), LaneHeight(2));
    lane.pacing.unexecuted.pop_front();
    lane.store.deliver(lane.certified(), &mut Vec::new());
    lane.measure_outstanding_load();
    assert_eq!(extend_lane(&mut lane, &config), LaneHeight(5));
}

fn record_bare_proof(lane: &mut Lane, tip: LaneTip) {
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
    let [low, high] = [3, 9].map(|height| LaneTip {
        height: LaneHeight(height),
        digest: Digest([height as u8; 32]),
    });
    record_bare_proof(&mut lane, high);
    assert!(!lane.can_prove(low));
    record_bare_proof(&mut lane, low);
    assert!(lane.can_prove(low));
    let list_proven_tips = |lane: &Lane| -> Vec<_> {
        let certificates =
            build_tip_certificates(std::slice::from_ref(lane), &[(OWNER, LaneHeight(3))]);
        certificates.iter().map(|it| it.lanes[0].tip).collect()
    };
    assert_eq!(list_proven_tips(&lane), [low, high]);
    lane.mark_committed(low);
    assert_eq!(lane.proofs.keys().collect::<Vec<_>>(), [&LaneHeight(9)]);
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
    let (mut source, mut lane) = (create_lane(), create_lane());
    let config = Config {
        lane_budget_bytes: 1,
        ..Config::default()
    };
    let parent = build_next_batch(&source);
    source.insert(build_next_batch(&source), &config);
    lane.insert(build_next_batch(&source), &config);
    assert!(lane.is_admissible(&parent, &config));
    lane.insert(parent, &config);
    assert_eq!(lane.tip().height, LaneHeight(2));
    assert!(!lane.is_admissible(&build_next_batch(&lane), &config));
}

#[test]
fn node_that_has_acked_a_longer_fork_acks_the_certified_branch_at_once() {
    let (mut lane, config) = (create_lane(), Config::default());
    for _ in 0..3 {
        lane.insert(build_next_batch(&lane), &config);
    }
    lane.advance_ack(&config, &mut Vec::new());
    assert_eq!(lane.own_ack().stored.height, LaneHeight(3));
    lane.mark_certified(Tip {
        height: LaneHeight(1),
        digest: Digest([1; 32]),
    });
    assert_eq!(extend_lane(&mut lane, &config), LaneHeight(2));
    assert_eq!(lane.own_ack().stored, lane.tip());
}

/// Blocks that arrive with replies alone do not advance the committed cut, which prunes certificates.
#[test]
fn certificates_of_delivered_batches_are_bounded_without_a_commit() {
    let (mut lane, config) = (create_lane(), Config::default());
    for _ in 0..10 {
        lane.insert(build_next_batch(&lane), &config);
        let tip = lane.tip();
        record_bare_proof(&mut lane, tip);
        lane.store.deliver(tip, &mut Vec::new());
        lane.limit_delivered_proofs(4);
    }
    assert_eq!(lane.count_entries().0, 4);
}

#[test]
fn chain_end_equals_a_walk_through_the_parents_after_any_change() {
    use rand::{RngExt, SeedableRng};

    let (key, mut rng) = (
        SecretKey::from_seed([1; 32]),
        rand_chacha::ChaCha8Rng::seed_from_u64(1),
    );
    // Each batch extends one of the last two, which gives a tree with forks.
    let (mut tips, mut batches) = (vec![Tip::GENESIS; 2], Vec::new());
    for index in 0..30 {
        let parent = tips[tips.len() - rng.random_range(1..=2)];
        let batch = Batch::new(NodeId(index), parent, Timestamp::default(), Vec::new());
        let batch = Arc::new(Signed::sign(batch, OWNER, &key, &Digest::default()));
        tips.push(batch.tip());
        batches.push(batch);
    }
    let mut store = BatchStore::new(Tip::GENESIS);
    for _ in 0..2000 {
        let batch = batches[rng.random_range(0..batches.len())].clone();
        match rng.random_bool(0.8) {
            true => store.insert(StoredBatch::new(batch, false, Verification::Valid)),
            false => drop(store.remove(batch.height())),
        }
        for &tip in &tips {
            let ancestors = std::iter::successors(Some(tip), |it| Some(store.find(*it)?.parent()));
            assert_eq!(Some(store.find_chain_end(tip)), ancestors.last());
        }
    }
}
