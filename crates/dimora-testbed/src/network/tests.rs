use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::timeout;

use super::link::{Capacity, Link, LinkConditions};
use super::*;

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

fn build_topology(keys: &str) -> Arc<Topology> {
    let text = format!("nodes_per_region = [4]\nrtt_ms = [[0]]\n{keys}");
    Topology::new(&toml::from_str(&text).unwrap(), 1)
}

/// Sends `count` packets of 1,250 bytes at once, and counts those that arrive.
fn count_arrivals(topology: &Topology, (source, target): (usize, usize), count: usize) -> usize {
    let link = topology.get_link(source, target);
    // The queues are empty at a time that no earlier call has reached.
    let capacities = topology.node_capacities().iter();
    let now = capacities
        .map(|it| it.reserve_bytes(0, Instant::now()))
        .max()
        .unwrap();
    (0..count)
        .filter_map(|_| link.transmit_packet(1250, now))
        .filter_map(|_| link.receive_packet(1250, now))
        .count()
}

#[test]
fn loss_of_a_link_event_applies_in_both_directions_and_to_banks() {
    let topology = build_topology("");
    let impairment = Impairment {
        sources: vec![0],
        targets: vec![0, 1, 2, 3],
        includes_banks: true,
        loss_ratio: 1.0,
        ..Impairment::default()
    };
    topology.set_state(&NetworkState {
        impairments: [(0, impairment)].into(),
        ..NetworkState::default()
    });
    let pairs = [(0, 1), (1, 0), (0, 4), (4, 0), (1, 2), (4, 1)];
    assert_eq!(
        pairs.map(|it| count_arrivals(&topology, it, 9)),
        [0, 0, 0, 0, 9, 9]
    );
}

#[test]
fn node_limit_queues_50_ms_of_bank_traffic_and_follows_its_event() {
    let topology = build_topology("node_mbit_s = 10");
    let pairs = [(4, 0), (0, 4), (4, 1)];
    assert_eq!(pairs.map(|it| count_arrivals(&topology, it, 500)), [51; 3]);
    topology.set_state(&NetworkState {
        node_mbit_s: [(0, 20.0)].into(),
        ..NetworkState::default()
    });
    assert_eq!(
        pairs.map(|it| count_arrivals(&topology, it, 500)),
        [101, 101, 51]
    );
}

#[tokio::test]
async fn stream_waits_while_the_buffer_would_drop_a_packet() {
    let topology = build_topology("node_mbit_s = 10");
    let (link, start) = (topology.get_link(4, 0), Instant::now());
    // These bytes take 200 ms, of which the buffer holds 50.
    link.transmit_bytes(250_000);
    let waiting_link = link.clone();
    let wait = async move { waiting_link.wait_for_buffer().await };
    EVENT_LOOP.handle().spawn(wait).await.unwrap();
    assert!(start.elapsed() >= Duration::from_millis(150));
    assert!(link.receive_packet(1000, Instant::now()).is_some());
}

#[tokio::test]
async fn proxy_relays_datagrams_both_ways_after_the_delay() {
    let bind = || tokio::net::UdpSocket::bind("127.0.0.1:0");
    let (client, server) = (bind().await.unwrap(), bind().await.unwrap());
    let topology = build_topology("");
    (topology.get_link(0, 1)).update_conditions(|it| it.delay = Duration::from_millis(30));
    let addresses = [client.local_addr().unwrap(), server.local_addr().unwrap()];
    let start_proxies = move || Proxies::start(&topology, &addresses).unwrap();
    let proxies = tokio::task::spawn_blocking(start_proxies).await.unwrap();
    let (proxy, start) = (proxies.get_address(0, 1).unwrap(), Instant::now());
    let mut buffer = [0; 8];
    client.send_to(b"ping", proxy).await.unwrap();
    let (length, sender) = server.recv_from(&mut buffer).await.unwrap();
    assert_eq!(&buffer[..length], b"ping");
    assert!(start.elapsed() >= Duration::from_millis(30));
    server.send_to(b"pong", sender).await.unwrap();
    assert_eq!(client.recv_from(&mut buffer).await.unwrap(), (4, proxy));
}

fn build_reachability(sides: &[&[usize]], is_one_way: bool) -> Reachability {
    let sides = sides.iter().map(|side| side.to_vec()).collect();
    let partitions = vec![Partition { sides, is_one_way }];
    Reachability {
        node_regions: vec![0, 0, 0, 1, 1, 2, 2],
        partitions,
        are_banks_cut_off: false,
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
