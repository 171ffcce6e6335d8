use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::timeout;

use super::link::{Capacity, Link, LinkConditions};
use super::*;
use crate::scenario::Network;

static EVENT_LOOP: LazyLock<EventLoop> = LazyLock::new(|| EventLoop::start("test").unwrap());

/// Returns the client's end, the server's end and the forward link.
fn connect_streams(conditions: LinkConditions) -> (DuplexStream, DuplexStream, Arc<Link>) {
    let ((client, relay_input), (relay_output, server)) = (duplex(4096), duplex(4096));
    let (forward, backward) = (Link::new(conditions), Link::new(LinkConditions::default()));
    let link = forward.clone();
    EVENT_LOOP.handle().spawn(async move {
        relay_connection(relay_input, relay_output, &forward, &backward).await
    });
    (client, server, link)
}

#[tokio::test]
async fn data_arrives_in_order_and_no_sooner_than_delay_and_bandwidth_allow() {
    let (mut client, mut server, _) = connect_streams(LinkConditions {
        delay: Duration::from_millis(20),
        jitter: Duration::from_millis(5),
        capacities: vec![Capacity::new(8.0)],
        ..LinkConditions::default()
    });
    let expected_bytes: Vec<u8> = (0..100_000u32).map(|index| (index % 251) as u8).collect();
    let (start, sent_bytes) = (Instant::now(), expected_bytes.clone());
    tokio::spawn(async move { client.write_all(&sent_bytes).await });
    let mut received_bytes = Vec::new();
    server.read_to_end(&mut received_bytes).await.unwrap();
    assert_eq!(received_bytes, expected_bytes);
    // 100 kB take 100 ms at 8 Mbit/s.
    assert!(start.elapsed() >= Duration::from_millis(120));
}

#[tokio::test]
async fn blocked_link_hides_data_and_the_close_until_it_opens() {
    let (mut client, mut server, link) = connect_streams(LinkConditions::default());
    client.write_u8(1).await.unwrap();
    assert_eq!(server.read_u8().await.unwrap(), 1);
    link.update_conditions(|conditions| conditions.is_blocked = true);
    client.write_u8(2).await.unwrap();
    drop(client);
    assert!(
        timeout(Duration::from_millis(100), server.read_u8())
            .await
            .is_err()
    );
    link.update_conditions(|conditions| conditions.is_blocked = false);
    let mut received_bytes = Vec::new();
    server.read_to_end(&mut received_bytes).await.unwrap();
    assert_eq!(received_bytes, [2]);
}

#[tokio::test]
async fn timer_wakes_every_task_and_none_early() {
    let start = Instant::now();
    let tasks = (0..200).map(|index| {
        let deadline = start + Duration::from_micros(index * 7919 % 20_000);
        EVENT_LOOP.handle().spawn(async move {
            sleep_until(deadline).await;
            Instant::now() >= deadline
        })
    });
    let results = timeout(
        Duration::from_secs(30),
        futures::future::try_join_all(tasks),
    )
    .await;
    assert_eq!(results.unwrap().unwrap(), [true; 200]);
}

#[test]
fn full_queue_drops_packets() {
    let link = Link::new(LinkConditions {
        capacities: vec![Capacity::new(0.0001)],
        ..LinkConditions::default()
    });
    // The first packet takes two minutes.
    assert!(link.transmit_packet(1500).is_some());
    assert!(link.transmit_packet(1).is_none());
}

#[test]
fn loss_of_an_event_applies_both_ways_and_to_banks_only_if_it_includes_them() {
    let mut topology = Topology::new(&Network::build_loopback(3));
    let list_lossy_links = |topology: &Topology| {
        let mut lossy_links = Vec::new();
        for source in 0..topology.endpoint_count() {
            let links = topology.list_links(source);
            let lossy = links.filter(|(_, link)| link.transmit_packet(1).is_none());
            lossy_links.extend(lossy.map(|(target, _)| (source, target)));
        }
        lossy_links
    };
    let mut impairment = Impairment {
        sources: &[0],
        targets: &[1],
        includes_banks: false,
        delay: Duration::ZERO,
        mbit_s: None,
        loss_ratio: 1.0,
    };
    topology.add_impairment(0, &impairment);
    assert_eq!(list_lossy_links(&topology), [(0, 1), (1, 0)]);
    impairment.includes_banks = true;
    topology.add_impairment(1, &impairment);
    topology.remove_impairment(0);
    assert_eq!(
        list_lossy_links(&topology),
        [(0, 1), (0, 3), (1, 0), (3, 0)]
    );
    topology.remove_impairment(1);
    assert_eq!(list_lossy_links(&topology), []);
}

fn build_reachability(sides: &[&[usize]], is_one_way: bool) -> Reachability {
    let sides = sides.iter().map(|side| side.to_vec()).collect();
    let partitions = vec![Partition { sides, is_one_way }];
    Reachability {
        node_regions: vec![0, 0, 0, 1, 1, 2, 2],
        partitions,
    }
}

#[test]
fn banks_stay_with_most_of_their_region() {
    let reachability = build_reachability(&[&[0, 3, 4], &[1, 2, 5, 6]], false);
    assert!(!reachability.can_bank_send(0, 0) && reachability.can_bank_send(0, 5));
    assert!(reachability.can_bank_receive(1, 0) && !reachability.can_bank_receive(1, 1));
}

#[test]
fn one_way_partition_drops_only_towards_later_sides() {
    let reachability = build_reachability(&[&[0, 1], &[2, 3, 4, 5, 6]], true);
    assert!(!reachability.can_send(0, 2) && reachability.can_send(2, 0));
    assert_eq!(
        reachability.get_largest_component_size(&[0, 1, 2, 3, 4, 5, 6]),
        5
    );
}

#[test]
fn node_on_no_side_connects_both_sides() {
    let reachability = build_reachability(&[&[0, 1, 2], &[3, 4, 5]], false);
    assert_eq!(
        reachability.get_largest_component_size(&[0, 1, 2, 3, 4, 5, 6]),
        7
    );
    assert_eq!(
        reachability.get_largest_component_size(&[0, 1, 2, 3, 4, 5]),
        3
    );
}
