//! What datagrams of strangers and of other peers can do to a QUIC connection.

use std::future::poll_fn;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use dimora_transport::{LinkSender, QuicReceiver, QuicSender};
use tokio::time::sleep;

use crate::quic_link::{Link, create_identity, create_key};

#[tokio::test]
async fn strangers_get_no_answer_and_disturb_no_connection() {
    let mut link = Link::create(1, 2).await;
    link.deliver_vote(b"first").await;
    let ticket = link.receiver.get_ticket();
    let replayed = link.relay.first_datagram.lock().clone().unwrap();
    let mut guessed = replayed.clone();
    guessed[20] ^= 1;
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    stranger.set_nonblocking(true).unwrap();
    for value in 0..10 {
        // Each round is several times what a socket's buffer holds.
        for datagram in [&replayed, &guessed, &vec![value; 1200]].repeat(300) {
            stranger.send_to(datagram, link.receiver_address).unwrap();
        }
        link.deliver_vote(&[value]).await;
    }
    assert_eq!(link.receiver.get_ticket(), ticket);
    assert!(stranger.recv(&mut [0; 1500]).is_err());
}

#[derive(Default)]
struct WakeCounter(AtomicUsize);

impl Wake for WakeCounter {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

/// Each wake-up is charged to the CPU budget of the link's peer.
#[tokio::test]
async fn replayed_ticket_wakes_the_receiver_only_a_few_times() {
    let mut link = Link::create(1, 2).await;
    link.deliver_vote(b"first").await;
    let replayed = link.relay.first_datagram.lock().clone().unwrap();
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    let counter = Arc::new(WakeCounter::default());
    let waker = Waker::from(counter.clone());
    for _ in 0..100 {
        link.receiver
            .receive(&mut Context::from_waker(&waker))
            .unwrap();
        stranger.send_to(&replayed, link.receiver_address).unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    let wake_count = counter.0.load(Ordering::Relaxed);
    assert!(wake_count <= 16, "{wake_count}");

    // The control: the next ticket opens a connection.
    let (key, ticket) = (create_key(2).public_key(), link.receiver.get_ticket());
    link.sender =
        QuicSender::connect(&create_identity(1), link.receiver_address, key, ticket).unwrap();
    link.deliver_vote(b"second").await;
}

#[tokio::test]
async fn other_peer_cannot_take_over_the_address_of_a_connection() {
    let mut link = Link::create(1, 2).await;
    link.deliver_vote(b"first").await;
    let (address, other_key) = (link.receiver_address, create_key(3).public_key());
    let mut other_receiver =
        QuicReceiver::listen(&create_identity(2), &link.listeners, address, other_key).unwrap();
    let capture = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (key, ticket) = (create_key(2).public_key(), other_receiver.get_ticket());
    let capture_address = capture.local_addr().unwrap();
    let mut other_sender =
        QuicSender::connect(&create_identity(3), capture_address, key, ticket).unwrap();
    poll_fn(|context| Poll::Ready(other_sender.transmit(context)))
        .await
        .unwrap();
    let mut packet = [0; 1500];
    let length = capture.recv(&mut packet).await.unwrap();
    link.relay.send_to_receiver(&packet[..length]).await;
    link.deliver_vote(b"second").await;
    other_receiver
        .receive(&mut Context::from_waker(Waker::noop()))
        .unwrap();
    assert_eq!(other_receiver.get_ticket(), ticket);

    // The control: the same packet from an unused address opens a connection.
    capture.send_to(&packet[..length], address).await.unwrap();
    link.deliver_vote(b"third").await;
    other_receiver
        .receive(&mut Context::from_waker(Waker::noop()))
        .unwrap();
    assert_ne!(other_receiver.get_ticket(), ticket);
}

/// The link then uses TCP, and its next connection has another source port.
#[tokio::test]
async fn flood_under_the_address_of_either_end_closes_the_connection() {
    for is_towards_receiver in [true, false] {
        let mut link = Link::create(1, 2).await;
        link.deliver_vote(b"first").await;
        let relay = link.relay.clone();
        let send_garbage = async |datagram_count| {
            for index in 0..datagram_count {
                let datagram = [index as u8; 100];
                match is_towards_receiver {
                    true => relay.send_to_receiver(&datagram).await,
                    false => relay.send_to_sender(&datagram).await,
                }
                tokio::task::yield_now().await;
            }
        };
        // The control: a few invalid datagrams do no harm.
        send_garbage(100).await;
        link.deliver_vote(b"second").await;
        let error = tokio::select! {
            result = link.run_until(|_| false) => result.unwrap_err(),
            () = send_garbage(200_000) => panic!("the connection is still open"),
        };
        assert!(error.to_string().contains("unauthenticated"), "{error}");
    }
}
