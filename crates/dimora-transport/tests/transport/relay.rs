//! Forwards the datagrams between one sender and one receiver, and drops some on demand.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::net::UdpSocket;

pub struct Relay {
    pub address: SocketAddr,
    pub loss_percent: AtomicU32,
    pub drops_next_large_datagram: AtomicBool,
    /// What an observer on the path could replay.
    pub first_datagram: Mutex<Option<Vec<u8>>>,
    socket: UdpSocket,
    receiver_address: SocketAddr,
    sender_address: Mutex<SocketAddr>,
}

impl Relay {
    pub async fn start(receiver_address: SocketAddr) -> Arc<Self> {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let relay = Arc::new(Self {
            address: socket.local_addr().unwrap(),
            loss_percent: AtomicU32::new(0),
            drops_next_large_datagram: AtomicBool::new(false),
            first_datagram: Mutex::default(),
            socket,
            receiver_address,
            sender_address: Mutex::new(receiver_address),
        });
        tokio::spawn(relay.clone().forward_datagrams());
        relay
    }

    /// The receiver cannot tell `datagram` from the sender's by its source address.
    pub async fn send_to_receiver(&self, datagram: &[u8]) {
        let target = self.receiver_address;
        self.socket.send_to(datagram, target).await.unwrap();
    }

    pub async fn send_to_sender(&self, datagram: &[u8]) {
        let target = *self.sender_address.lock();
        self.socket.send_to(datagram, target).await.unwrap();
    }

    async fn forward_datagrams(self: Arc<Self>) {
        let (mut rng, mut buffer) = (StdRng::seed_from_u64(1), [0; 1500]);
        loop {
            let (length, source) = self.socket.recv_from(&mut buffer).await.unwrap();
            let datagram = &buffer[..length];
            self.first_datagram
                .lock()
                .get_or_insert_with(|| datagram.to_vec());
            if rng.random_ratio(self.loss_percent.load(Ordering::Relaxed), 100)
                || (length > 500
                    && self
                        .drops_next_large_datagram
                        .swap(false, Ordering::Relaxed))
            {
                continue;
            } else if source == self.receiver_address {
                self.send_to_sender(datagram).await;
            } else {
                *self.sender_address.lock() = source;
                self.send_to_receiver(datagram).await;
            }
        }
    }
}
