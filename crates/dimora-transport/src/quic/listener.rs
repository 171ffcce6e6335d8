//! Receives the first packets of QUIC connections on the node's UDP port.
//!
//! A flood on this socket can delay new connections, which leaves their links on TCP. Established
//! ones have sockets of their own.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use super::socket::bind_socket;

/// A secret that opens one connection of one link.
pub type Ticket = [u8; 16];

/// A client hello takes two datagrams.
const MAX_QUEUED_DATAGRAM_COUNT: usize = 4;
/// A ticket travels in clear, so an observer can replay it. It passes only this many times.
const DATAGRAMS_PER_TICKET: usize = 8;
const MAX_DATAGRAM_BYTES: usize = 1500;

/// After this many datagrams the listener pauses, so a flood takes little of its thread.
const BATCH_DATAGRAM_COUNT: usize = 128;
const BATCH_PAUSE: Duration = Duration::from_millis(1);

/// A datagram with the address of its sender.
type Datagram = (SocketAddr, BytesMut);
type Routes = Mutex<HashMap<Ticket, Route>>;

struct Route {
    link: mpsc::Sender<Datagram>,
    remaining_datagram_count: usize,
}

/// One listener for each local address at which a peer has connected by TCP.
pub struct QuicListeners {
    runtime: Handle,
    listeners: Mutex<HashMap<SocketAddr, Weak<Listener>>>,
}

struct Listener {
    routes: Arc<Routes>,
    task: AbortHandle,
}

/// Receives the packets that carry a ticket of one link.
pub(super) struct Registration {
    listener: Arc<Listener>,
    sender: mpsc::Sender<Datagram>,
    /// The last one that was used, whose further datagrams may be on their way, and the next one.
    tickets: [Ticket; 2],
    pub datagrams: mpsc::Receiver<Datagram>,
}

impl QuicListeners {
    /// The listeners run on `runtime`.
    pub fn new(runtime: Handle) -> Self {
        Self {
            runtime,
            listeners: Mutex::default(),
        }
    }

    pub(super) fn register_link(&self, address: SocketAddr) -> io::Result<Registration> {
        let mut listeners = self.listeners.lock();
        let listener = match listeners.get(&address).and_then(Weak::upgrade) {
            Some(listener) => listener,
            None => Arc::new(self.start_listener(address)?),
        };
        listeners.insert(address, Arc::downgrade(&listener));
        let (sender, datagrams) = mpsc::channel(MAX_QUEUED_DATAGRAM_COUNT);
        let mut registration = Registration {
            listener,
            sender,
            tickets: Default::default(),
            datagrams,
        };
        registration.renew_ticket();
        Ok(registration)
    }

    fn start_listener(&self, address: SocketAddr) -> io::Result<Listener> {
        let _runtime_guard = self.runtime.enter();
        let (socket, routes) = (UdpSocket::from_std(bind_socket(address)?)?, Arc::default());
        let task = tokio::spawn(route_datagrams(socket, Arc::clone(&routes))).abort_handle();
        Ok(Listener { routes, task })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Registration {
    pub fn get_ticket(&self) -> Ticket {
        self.tickets[1]
    }

    pub fn renew_ticket(&mut self) {
        let ([expired, used], next) = (self.tickets, rand::random());
        self.tickets = [used, next];
        let route = Route {
            link: self.sender.clone(),
            remaining_datagram_count: DATAGRAMS_PER_TICKET,
        };
        let mut routes = self.listener.routes.lock();
        routes.remove(&expired);
        routes.insert(next, route);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        (self.listener.routes.lock()).retain(|ticket, _| !self.tickets.contains(ticket));
    }
}

async fn route_datagrams(socket: UdpSocket, routes: Arc<Routes>) {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    loop {
        for _ in 0..BATCH_DATAGRAM_COUNT {
            if let Ok((length, remote)) = socket.recv_from(&mut buffer).await
                && let Some(ticket) = find_ticket(&buffer[..length])
                && let Some(route) = routes.lock().get_mut(&ticket)
                && route.remaining_datagram_count > 0
                // The dialer repeats a packet that does not fit.
                && let Ok(permit) = route.link.try_reserve()
            {
                permit.send((remote, buffer[..length].into()));
                route.remaining_datagram_count -= 1;
            }
        }
        tokio::time::sleep(BATCH_PAUSE).await;
    }
}

/// Returns the destination connection id of a long header (RFC 8999, section 5.1).
pub(super) fn find_ticket(datagram: &[u8]) -> Option<Ticket> {
    let ([flags, _, _, _, _, id_length], rest) = datagram.split_first_chunk()?;
    let is_match = flags & 0x80 != 0 && usize::from(*id_length) == size_of::<Ticket>();
    rest.first_chunk().copied().filter(|_| is_match)
}
