//! What QUIC delivers between correct ends.

use std::future::poll_fn;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use dimora_transport::TrafficClass::{self, CatchUp, Live, Vote};
use dimora_transport::{LinkSender, TransportError};
use dimora_types::MAX_PEER_MESSAGE_BYTES;
use tokio::time::timeout;

use crate::quic_link::Link;

fn create_messages(values: std::ops::Range<u8>, message_bytes: usize) -> Vec<Vec<u8>> {
    values.map(|value| vec![value; message_bytes]).collect()
}

#[tokio::test]
async fn every_message_arrives_once_over_a_lossy_path() {
    let mut link = Link::create(1, 2).await;
    link.relay.loss_percent.store(5, Ordering::Relaxed);
    let mut votes = create_messages(0..200, 1300);
    votes.push(vec![255; MAX_PEER_MESSAGE_BYTES]);
    let [live, catch_up] = [0..20, 20..40].map(|values| create_messages(values, 50_000));
    for (class, messages) in [(Vote, &votes), (Live, &live), (CatchUp, &catch_up)] {
        link.queue_messages(class, messages);
    }
    let is_done = |link: &Link| link.votes.len() == votes.len() && link.batches.len() == 40;
    link.run_until(is_done).await.unwrap();
    link.votes.sort();
    link.batches.sort_by_key(|batch| batch[0] >= 20);
    assert!(link.votes == votes && link.batches == [live, catch_up].concat());
    let statistics = link.sender.read_statistics().unwrap();
    assert!(
        statistics.lost_packet_count * 50 > statistics.sent_packet_count,
        "{statistics:?}"
    );
}

#[tokio::test]
async fn lost_packet_needs_no_retransmission_once_the_path_has_lost_one() {
    let mut link = Link::create(1, 2).await;
    for value in 0..20 {
        link.deliver_vote(&[value]).await;
    }
    // The first round is the control: a path without loss gets no parity.
    for (value, is_restored) in [(100, false), (101, true)] {
        (link.relay.drops_next_large_datagram).store(true, Ordering::Relaxed);
        assert!(link.sender.try_queue_message(Vote, &[value; 1000]));
        let context = &mut Context::from_waker(Waker::noop());
        link.sender.transmit(context).unwrap();
        let receive_vote = poll_fn(|context| {
            link.receiver.receive(context).unwrap();
            (link.receiver.read_vote().unwrap()).map_or(Poll::Pending, Poll::Ready)
        });
        let limit = Duration::from_millis(if is_restored { 10_000 } else { 200 });
        assert_eq!(timeout(limit, receive_vote).await.is_ok(), is_restored);
        // The statistics count a restored packet too.
        let expected_count = 1 + u64::from(is_restored);
        let count_losses = |link: &Link| link.sender.read_statistics().unwrap().lost_packet_count;
        let result = link.run_until(|link| count_losses(link) >= expected_count);
        result.await.unwrap();
        link.deliver_vote(&[value]).await;
    }
}

#[tokio::test]
async fn unread_batches_stay_with_the_sender_and_do_not_block_votes() {
    let mut link = Link::create(1, 2).await;
    link.reads_batches = false;
    for class in [Live, CatchUp] {
        link.queue_messages(class, &create_messages(0..6, 1 << 20));
    }
    let count_unsent = |link: &Link| [Live, CatchUp].map(|class| link.unsent[class as usize].len());
    link.run_until(|link| count_unsent(link) == [4, 4])
        .await
        .unwrap();
    for value in 0..50 {
        link.deliver_vote(&[value]).await;
    }
    assert_eq!(count_unsent(&link), [4, 4]);
    link.reads_batches = true;
    link.run_until(|link| link.batches.len() == 12)
        .await
        .unwrap();
}

#[tokio::test]
async fn votes_stay_with_the_caller_during_an_outage_and_arrive_after_it() {
    let mut link = Link::create(1, 2).await;
    link.deliver_vote(b"first").await;
    link.relay.loss_percent.store(100, Ordering::Relaxed);
    link.queue_messages(Vote, &create_messages(0..255, 1300));
    let max_frame_count = 32
        + link
            .sender
            .read_statistics()
            .unwrap()
            .round_trip
            .as_millis()
            / 2;
    let _ = timeout(Duration::from_millis(500), link.run_until(|_| false)).await;
    assert!(255 - link.unsent[0].len() as u128 <= max_frame_count);
    link.relay.loss_percent.store(0, Ordering::Relaxed);
    link.run_until(|link| link.votes.len() == 256)
        .await
        .unwrap();
}

#[tokio::test]
async fn both_keys_are_pinned() {
    let mut link = Link::create(1, 3).await;
    let error = link
        .run_until(|link| link.sender.is_established())
        .await
        .unwrap_err();
    assert!(error.to_string().contains("KeyMismatch"), "{error}");

    let mut link = Link::create(3, 2).await;
    link.queue_messages(Vote, &[b"forged".to_vec()]);
    link.run_until(|link| link.unsent[0].is_empty())
        .await
        .unwrap();
    let delivery = link.run_until(|link| !link.votes.is_empty());
    assert!(timeout(Duration::from_millis(500), delivery).await.is_err());
}

#[tokio::test]
async fn oversized_message_is_refused_by_its_length() {
    for class in TrafficClass::ALL {
        let mut link = Link::create(1, 2).await;
        link.queue_messages(class, &[vec![0; MAX_PEER_MESSAGE_BYTES + 1]]);
        let error = link.run_until(|_| false).await.unwrap_err();
        assert!(
            matches!(error, TransportError::FrameTooLarge { .. }),
            "{error}"
        );
    }
}
