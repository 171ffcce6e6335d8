//! Copies UDP datagrams across two links, as a NAT would: each sender gets a socket of its own
//! towards the node, and the node's answers to that socket go back to the sender.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use rustix::net::sockopt::set_socket_recv_buffer_size;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;

use super::event_loop::sleep_until;
use super::link::Link;

const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// The kernel lowers it to its own limit.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub(super) async fn relay_datagrams(
    socket: UdpSocket,
    node_address: SocketAddr,
    [forward, backward]: [Arc<Link>; 2],
) -> io::Result<()> {
    set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
    let socket = Arc::new(socket);
    let mut flows = HashMap::new();
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    loop {
        let (byte_count, sender) = socket.recv_from(&mut buffer).await?;
        let flow = match flows.entry(sender) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let upstream = Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?);
                set_socket_recv_buffer_size(&upstream, RECEIVE_BUFFER_BYTES)?;
                let answers = Flow::start(backward.clone(), socket.clone(), sender);
                tokio::spawn(relay_answers(upstream.clone(), answers));
                entry.insert(Flow::start(forward.clone(), upstream, node_address))
            }
        };
        flow.send_datagram(&buffer[..byte_count]);
    }
}

async fn relay_answers(upstream: Arc<UdpSocket>, answers: Flow) -> io::Result<()> {
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    loop {
        let (byte_count, _) = upstream.recv_from(&mut buffer).await?;
        answers.send_datagram(&buffer[..byte_count]);
    }
}

/// One direction of one flow. Datagrams leave it in the order in which they entered.
struct Flow {
    link: Arc<Link>,
    queue: mpsc::UnboundedSender<(Instant, Vec<u8>)>,
}

impl Flow {
    fn start(link: Arc<Link>, socket: Arc<UdpSocket>, receiver: SocketAddr) -> Self {
        let (queue, mut datagrams) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
        tokio::spawn(async move {
            while let Some((arrival, bytes)) = datagrams.recv().await {
                sleep_until(arrival).await;
                // A datagram that cannot be sent is lost, as on any network.
                let _ = socket.send_to(&bytes, receiver).await;
            }
        });
        Self { link, queue }
    }

    /// As for a stream, the receiver's limit is reserved when the data is sent.
    fn send_datagram(&self, bytes: &[u8]) {
        let now = Instant::now();
        if let Some(arrival) = self.link.transmit_packet(bytes.len(), now)
            && let Some(received_at) = self.link.receive_packet(bytes.len(), now)
        {
            let _ = self
                .queue
                .send((arrival + (received_at - now), bytes.to_vec()));
        }
    }
}
