use TrafficClass::{CatchUp, Live, Vote};

use super::*;

fn create_queue() -> SendQueue {
    SendQueue::new(&Limits::default(), NodeId(1))
}

fn create_frame(value: u8) -> Frame {
    Arc::new(vec![value])
}

fn drain_values(queue: &SendQueue, class: TrafficClass, now: Instant) -> Vec<u8> {
    let mut values = Vec::new();
    let collect_value = |frame: &[u8]| {
        values.push(frame[0]);
        true
    };
    assert!(queue.drain_class(class, now, collect_value));
    assert_eq!(queue.get_limit(class).usage(), 0);
    values
}

#[test]
fn full_queue_drops_its_oldest_frames() {
    let queue = create_queue();
    let frame_bytes = queue.get_limit(Vote).capacity() / 2;
    (1..=4).for_each(|value| queue.push(Vote, Arc::new(vec![value; frame_bytes])));
    assert_eq!(queue.measure_backlog().0, 2 * frame_bytes);
    assert_eq!(drain_values(&queue, Vote, Instant::now()), [3, 4]);
}

#[test]
fn expired_vote_is_dropped_alone_and_expired_batch_with_its_successors() {
    let (queue, start) = (create_queue(), Instant::now());
    for class in TrafficClass::ALL {
        queue.push_at(class, create_frame(1), start);
        queue.push_at(class, create_frame(2), start + MAX_LIVE_AGE / 2);
    }
    let now = start + MAX_LIVE_AGE * 5 / 4;
    assert_eq!(drain_values(&queue, Vote, now), [2]);
    assert!(drain_values(&queue, Live, now).is_empty());
    assert_eq!(drain_values(&queue, CatchUp, now), [1, 2]);
}

#[test]
fn vote_vector_is_replaced_only_by_a_successor_and_is_sent_first() {
    let (queue, start) = (create_queue(), Instant::now());
    queue.push(Vote, create_frame(1));
    queue.push_newest(Series::Progress, None, create_frame(2));
    queue.push_newest(Series::Progress, None, create_frame(3));
    for sequence in [10, 12, 11] {
        queue.push_newest(
            Series::VoteVector,
            Some(sequence.into()),
            create_frame(sequence),
        );
    }
    assert_eq!(drain_values(&queue, Vote, start), [12, 3, 1, 11]);
}

#[test]
fn refused_messages_stay_queued() {
    let (queue, start) = (create_queue(), Instant::now());
    queue.push_newest(Series::VoteVector, Some(1), create_frame(1));
    queue.push(Vote, create_frame(2));
    assert!(!queue.drain_class(Vote, start, |_| false));
    assert_eq!(drain_values(&queue, Vote, start), [1, 2]);
}
