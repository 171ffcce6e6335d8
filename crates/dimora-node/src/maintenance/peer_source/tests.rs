use std::cell::{Cell, RefCell};

use dimora_ledger::testing::TestCluster;
use dimora_types::{Block, Timestamp};

use super::super::peer_speeds::MEASUREMENT_DURATION;
use super::*;

fn build_blocks() -> Vec<Block> {
    let (cluster, mut blocks) = (TestCluster::new(4, 1), Vec::<Block>::new());
    for _ in 0..300 {
        blocks.push(cluster.build_block(blocks.last(), Timestamp(1), Vec::new()));
    }
    blocks
}

fn create_plan(peers: &[u8]) -> PeerPlan {
    PeerPlan {
        peers: peers.iter().copied().map(NodeId).collect(),
        timeout_factor: 1,
        speeds: PeerSpeeds::default(),
    }
}

fn parse_request(envelope: &Envelope) -> (NodeId, Range<Height>) {
    let (
        Recipient::Node(peer),
        PeerMessage::Fetch(Fetch::Blocks {
            first_height,
            count,
            ..
        }),
    ) = (&envelope.recipient, &envelope.message)
    else {
        panic!("a repair asks only one peer for blocks");
    };
    assert!((1..=FETCH_BLOCK_COUNT).contains(count));
    (*peer, *first_height..first_height + Height::from(*count))
}

fn offer_blocks(
    inbox: &RepairInbox,
    peer: NodeId,
    blocks: &[Block],
    heights: Range<Height>,
    block_bytes: usize,
) {
    for block in heights.rev().map(|height| &blocks[height as usize - 1]) {
        let message = PeerMessage::Block {
            proposal: block.proposal.clone(),
            certificate: None,
        };
        inbox.offer_message(peer, &message, block_bytes);
        for batch in &block.batches {
            inbox.offer_message(peer, &PeerMessage::Batch(batch.clone()), 0);
        }
    }
}

fn fetch_blocks(
    heights: &[Height],
    block_bytes: usize,
    has_silent_peer: bool,
) -> (Vec<Range<Height>>, Vec<NodeId>) {
    fetch_blocks_with(heights, block_bytes, |source| {
        source.plan.peers = (u8::from(!has_silent_peer)..2).map(NodeId).collect();
    })
}

/// Fetches `heights` from node 1, which sends each block `block_bytes` long. No other peer answers.
/// Returns the requests to node 1, and the new order of the peers.
fn fetch_blocks_with(
    heights: &[Height],
    block_bytes: usize,
    configure: impl FnOnce(&mut PeerSource<'_>),
) -> (Vec<Range<Height>>, Vec<NodeId>) {
    let (blocks, plan) = (build_blocks(), create_plan(&[1]));
    let (inbox, requests) = (RepairInbox::default(), RefCell::new(Vec::new()));
    let send = |envelope: &Envelope| {
        let (NodeId(1), heights) = parse_request(envelope) else {
            return;
        };
        let request = inbox.response.lock().as_ref().unwrap().heights.clone();
        (requests.borrow_mut()).extend((request.start == heights.start).then_some(request));
        offer_blocks(&inbox, NodeId(1), &blocks, heights, block_bytes);
    };
    let stop_signal = CancellationToken::new();
    let mut source = PeerSource::new(&inbox, &send, &stop_signal, plan, 301);
    configure(&mut source);
    for &height in heights {
        assert!(source.fetch_proposal(height).is_some());
        let digest = blocks[height as usize - 1].batches[0].digest();
        assert!(source.fetch_batch(&digest).is_some(), "{height}");
    }
    (requests.take(), source.plan().peers.clone())
}

#[test]
fn a_request_grows_only_while_consecutive_blocks_are_needed() {
    let (requests, _) = fetch_blocks(&[1, 2, 3, 4, 20, 30], 0, false);
    assert_eq!(requests, [1..2, 2..4, 4..8, 20..21, 30..31]);
}

#[test]
fn pipelining_takes_three_fetches_per_round_trip_unless_the_blocks_are_large() {
    let heights: Vec<_> = (1..=300).collect();
    let list_requests = |block_bytes, block_count| {
        fetch_blocks_with(&heights, block_bytes, |it| {
            it.enable_pipelining(block_count)
        })
        .0
    };
    assert_eq!(list_requests(0, 96), [1..97, 97..289, 289..301]);
    assert_eq!(list_requests(0, 32)[..3], [1..33, 33..97, 97..225]);
    assert_eq!(list_requests(1 << 20, 32)[..3], [1..33, 33..65, 65..97]);
    assert_eq!(fetch_blocks(&heights, 0, false).0[5..7], [32..64, 64..96]);
}

/// A known issue: a request waits for the previous response, and a peer queues three fetches.
#[test]
#[should_panic(expected = "the ledger outruns the rebuild")]
fn a_rebuild_outruns_100_blocks_per_second_at_a_round_trip_of_one_second() {
    let heights: Vec<_> = (1..=300).collect();
    let configure = |it: &mut PeerSource<'_>| it.enable_pipelining(MAX_PIPELINED_BLOCK_COUNT);
    let round_trip_count = fetch_blocks_with(&heights, 0, configure).0.len();
    // Each round trip is followed by a pause of the same length.
    let new_block_count = 2 * 100 * round_trip_count;
    assert!(
        new_block_count < heights.len(),
        "the ledger outruns the rebuild"
    );
}

#[test]
fn a_response_that_exceeds_its_limit_before_the_batches_is_requested_alone() {
    let (requests, _) = fetch_blocks(&[1, 2, 3], MAX_RESPONSE_BYTES / 2, false);
    assert_eq!(requests, [1..2, 2..4, 2..3, 3..4]);
}

#[test]
fn the_next_repair_asks_the_supplier_first() {
    assert_eq!(fetch_blocks(&[1], 0, true).1, [NodeId(1), NodeId(0)]);
}

/// Node 0 answers each request just within its timeout. Returns the number of blocks that the source
/// supplies of 40, and the number of requests to node 0.
fn fetch_beside_slow_peer(policy: SlowPeerPolicy) -> (usize, usize) {
    let (blocks, inbox, slow_count) = (build_blocks(), RepairInbox::default(), Cell::new(0));
    let send = |envelope: &Envelope| {
        let (peer, heights) = parse_request(envelope);
        if peer == NodeId(0) {
            slow_count.set(slow_count.get() + 1);
            std::thread::sleep(MEASUREMENT_DURATION / 2);
        }
        offer_blocks(&inbox, peer, &blocks, heights, 0);
    };
    let (plan, stop_signal) = (create_plan(&[0, 1]), CancellationToken::new());
    let mut source = PeerSource::new(&inbox, &send, &stop_signal, plan, 41);
    source.set_slow_peer_policy(policy);
    let fetched_count = (1..=40).map_while(|it| source.fetch_proposal(it)).count();
    assert_eq!(source.plan().peers, [NodeId(1), NodeId(0)]);
    assert_eq!(source.find_sole_supplier().is_some(), source.is_abandoned());
    (fetched_count, slow_count.get())
}

#[test]
fn a_fast_peer_replaces_a_slow_one() {
    let (fetched_count, slow_count) = fetch_beside_slow_peer(SlowPeerPolicy::Switch);
    assert!(fetched_count == 40 && slow_count <= 2, "{slow_count}");
}

#[test]
fn a_slow_peer_is_abandoned_if_only_one_may_supply_the_blocks() {
    let (fetched_count, slow_count) = fetch_beside_slow_peer(SlowPeerPolicy::Abandon);
    assert!(fetched_count < 40 && slow_count <= 2, "{slow_count}");
}

#[test]
fn correct_peers_that_lack_different_blocks_are_asked_before_the_last_peer() {
    let mut peers = [0, 1, 2].map(NodeId);
    let suppliers = [0, 1, 0].map(|lacking_index| {
        let ask = |peer| (peer != NodeId(lacking_index)).then_some(peer);
        ask_in_order(&mut peers, ask)
    });
    assert_eq!(suppliers, [1, 0, 1].map(|index| Some(NodeId(index))));
    assert_eq!(ask_in_order(&mut peers, |_| None::<()>), None);
}
