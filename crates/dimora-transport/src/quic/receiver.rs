//! The accepting end of the QUIC connections of one TCP link. The newest replaces the previous one.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::BytesMut;
use dimora_types::PublicKey;
use quinn_proto::{
    Connection, DatagramEvent, Dir, EcnCodepoint, Endpoint, Event, StreamEvent, StreamId,
};
use rustls::pki_types::CertificateDer;

use super::config::{MAX_PARTIAL_VOTE_BYTES, QuicIdentity, build_endpoint_config};
use super::congestion::PathSignals;
use super::driver::Driver;
use super::listener::{QuicListeners, Registration, Ticket, find_ticket};
use super::socket::PeerSocket;
use super::stream_reader::{Reading, StreamReader};
use super::{get_catch_up_stream, get_live_stream};
use crate::certificate::KeyForm;
use crate::error::TransportError;

/// The caller repeats [`Self::receive`], the reads and [`Self::transmit`] whenever its task is woken.
pub struct QuicReceiver {
    identity: QuicIdentity,
    local_address: SocketAddr,
    peer_key: PublicKey,
    registration: Registration,
    session: Option<Session>,
}

struct Session {
    driver: Driver,
    is_authenticated: bool,
    bulk_readers: [(StreamId, StreamReader); 2],
    vote_readers: HashMap<StreamId, StreamReader>,
    readable_vote_streams: BTreeSet<StreamId>,
    partial_vote_bytes: usize,
}

impl QuicReceiver {
    /// Listens on the UDP port of `local_address` for the owner of `peer_key`.
    pub fn listen(
        identity: &QuicIdentity,
        listeners: &QuicListeners,
        local_address: SocketAddr,
        peer_key: PublicKey,
    ) -> io::Result<Self> {
        let registration = listeners.register_link(local_address)?;
        Ok(Self {
            identity: identity.clone(),
            local_address,
            peer_key,
            registration,
            session: None,
        })
    }

    /// Returns the ticket for the peer's next connection.
    pub fn get_ticket(&self) -> Ticket {
        self.registration.get_ticket()
    }

    /// Handles one batch of datagrams. A connection that fails is dropped, and its sender notices.
    /// An error names the limit for which it was dropped. The receiver accepts the next one.
    pub fn receive(&mut self, context: &mut Context<'_>) -> Result<(), TransportError> {
        let now = Instant::now();
        while let Poll::Ready(Some((remote, datagram))) =
            self.registration.datagrams.poll_recv(context)
        {
            self.handle_datagram(remote, datagram, now);
        }
        if let Some(Session { driver, .. }) = &self.session {
            let remote = driver.socket.remote;
            let ticket = self.get_ticket();
            for datagram in driver.socket.receive_batch(context) {
                self.handle_datagram(remote, datagram, now);
            }
            if ticket != self.get_ticket() {
                // The new session's socket has not been polled yet.
                context.waker().wake_by_ref();
            }
        }
        let result = (self.session.as_mut()).map_or(Ok(()), |session| {
            session.driver.enforce_limits(context, now)
        });
        self.session
            .take_if(|session| result.is_err() || !session.handle_events(&self.peer_key));
        result
    }

    /// A new connection arrives at the old one's socket if a NAT gives both the same port.
    fn handle_datagram(&mut self, remote: SocketAddr, datagram: BytesMut, now: Instant) {
        if find_ticket(&datagram) == Some(self.get_ticket()) {
            self.registration.renew_ticket();
            self.session = self.accept_session(remote, datagram, now);
        } else if let Some(session) = &mut self.session
            && session.driver.socket.remote == remote
        {
            session.driver.handle_datagram(datagram, now);
        }
    }

    /// Sends the acknowledgements, and the credit for what has been read.
    pub fn transmit(&mut self, context: &mut Context<'_>) {
        if let Some(session) = &mut self.session {
            session.driver.transmit(context, Instant::now(), None);
        }
    }

    pub fn read_vote(&mut self) -> Result<Option<Vec<u8>>, TransportError> {
        self.get_session().map_or(Ok(None), Session::read_vote)
    }

    /// Returns a live batch, or else catch-up data.
    pub fn read_bulk(&mut self) -> Result<Option<Vec<u8>>, TransportError> {
        self.get_session().map_or(Ok(None), Session::read_bulk)
    }

    fn get_session(&mut self) -> Option<&mut Session> {
        self.session.as_mut().filter(|it| it.is_authenticated)
    }

    fn accept_session(
        &self,
        remote: SocketAddr,
        datagram: BytesMut,
        now: Instant,
    ) -> Option<Session> {
        let signals = Arc::new(PathSignals::default());
        let config = Arc::new(self.identity.build_server_config(signals.clone()));
        let mut endpoint = Endpoint::new(build_endpoint_config(), Some(config), false, None);
        let (ecn, response) = (Some(EcnCodepoint::Ect0), &mut Vec::new());
        let event = endpoint.handle(now, remote, None, ecn, datagram, response)?;
        let DatagramEvent::NewConnection(incoming) = event else {
            return None;
        };
        let connection = endpoint.accept(incoming, now, response, None).ok()?;
        endpoint.set_server_config(None);
        let socket = PeerSocket::connect(self.local_address, remote).ok()?;
        Some(Session {
            driver: Driver::new(endpoint, connection, socket, signals),
            is_authenticated: false,
            bulk_readers: [get_live_stream(), get_catch_up_stream()]
                .map(|id| (id, Default::default())),
            vote_readers: HashMap::new(),
            readable_vote_streams: BTreeSet::new(),
            partial_vote_bytes: 0,
        })
    }
}

impl Session {
    /// Returns false if the connection has ended, or has been opened with another key.
    fn handle_events(&mut self, peer_key: &PublicKey) -> bool {
        let connection = &mut self.driver.connection;
        while let Some(event) = connection.poll() {
            match event {
                Event::Connected if find_peer_key(connection) == Some(*peer_key) => {
                    self.is_authenticated = true;
                }
                Event::Connected | Event::ConnectionLost { .. } => return false,
                Event::Stream(StreamEvent::Readable { id })
                    if self.vote_readers.contains_key(&id) =>
                {
                    self.readable_vote_streams.insert(id);
                }
                _ => {}
            }
        }
        while let Some(id) = connection.streams().accept(Dir::Uni) {
            if id > get_catch_up_stream() {
                self.vote_readers.insert(id, StreamReader::default());
                self.readable_vote_streams.insert(id);
            }
        }
        true
    }

    fn read_vote(&mut self) -> Result<Option<Vec<u8>>, TransportError> {
        while let Some(&id) = self.readable_vote_streams.first() {
            let reader = self.vote_readers.entry(id).or_default();
            self.partial_vote_bytes -= reader.buffer.len();
            match reader.read_message(self.driver.connection.recv_stream(id))? {
                Reading::Message(message) => return Ok(Some(message)),
                Reading::Blocked => self.partial_vote_bytes += reader.buffer.len(),
                Reading::Ended => drop(self.vote_readers.remove(&id)),
            }
            self.readable_vote_streams.remove(&id);
            if self.partial_vote_bytes > MAX_PARTIAL_VOTE_BYTES {
                return Err(TransportError::IncompleteMessages {
                    max_bytes: MAX_PARTIAL_VOTE_BYTES,
                });
            }
        }
        Ok(None)
    }

    fn read_bulk(&mut self) -> Result<Option<Vec<u8>>, TransportError> {
        for (id, reader) in &mut self.bulk_readers {
            let stream = self.driver.connection.recv_stream(*id);
            if let Reading::Message(message) = reader.read_message(stream)? {
                return Ok(Some(message));
            }
        }
        Ok(None)
    }
}

fn find_peer_key(connection: &Connection) -> Option<PublicKey> {
    let identity = connection.crypto_session().peer_identity()?;
    let chain = identity.downcast_ref::<Vec<CertificateDer<'static>>>()?;
    KeyForm::Raw.parse_key(chain.first()?).ok()
}
