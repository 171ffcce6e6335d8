//! Connects the state machine of one QUIC connection to its socket and its timer, and closes a
//! connection that exceeds a limit which QUIC itself lacks.

use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use dimora_types::TokenBucket;
use quinn_proto::{Connection, ConnectionHandle, DatagramEvent, EcnCodepoint, Endpoint, Transmit};
use tokio::time::{Sleep, sleep};

use super::congestion::PathSignals;
use super::parity::{ParityDecoder, ParityEncoder, is_parity};
use super::socket::PeerSocket;
use crate::error::TransportError;

/// The other connections of the thread take their turn after this many system calls.
const MAX_SEND_COUNT: usize = 8;

const FULL_SOCKET_DELAY: Duration = Duration::from_millis(1);

/// Anyone who can forge the peer's address can send these, at the expense of the peer's CPU budget.
/// Each authenticated datagram allows one more, for its parity.
const MAX_UNAUTHENTICATED_DATAGRAMS_PER_S: u32 = 1000;

/// QUIC keeps a record of each, even of one that only acknowledges. The largest window holds 3,500.
const MAX_UNACKNOWLEDGED_PACKET_COUNT: u64 = 8192;

pub(super) struct Driver {
    endpoint: Endpoint,
    handle: ConnectionHandle,
    pub connection: Connection,
    pub socket: PeerSocket,
    pub signals: Arc<PathSignals>,
    timer: Pin<Box<Sleep>>,
    send_buffer: Vec<u8>,
    /// Describes `send_buffer` while the socket has not accepted it.
    unsent: Option<Transmit>,
    parity_encoder: ParityEncoder,
    parity_decoder: ParityDecoder,
    unauthenticated_budget: TokenBucket,
    authenticated_frame_count: u64,
}

impl Driver {
    /// `signals` must be the factory of the connection's congestion controller.
    pub fn new(
        endpoint: Endpoint,
        (handle, connection): (ConnectionHandle, Connection),
        socket: PeerSocket,
        signals: Arc<PathSignals>,
    ) -> Self {
        let rate = MAX_UNAUTHENTICATED_DATAGRAMS_PER_S.into();
        Self {
            endpoint,
            handle,
            connection,
            socket,
            signals,
            timer: Box::pin(sleep(Duration::ZERO)),
            send_buffer: Vec::new(),
            unsent: None,
            parity_encoder: ParityEncoder::default(),
            parity_decoder: ParityDecoder::default(),
            unauthenticated_budget: TokenBucket::new(rate, rate, Instant::now()),
            authenticated_frame_count: 0,
        }
    }

    /// A restored datagram gets the ECN mark for congestion, which the acknowledgements echo. So parity
    /// hides no loss from the peer's congestion control (RFC 9265) or from its metrics.
    pub fn handle_datagram(&mut self, datagram: BytesMut, now: Instant) {
        if !is_parity(&datagram) {
            self.parity_decoder.record_datagram(&datagram);
            self.handle_packets(datagram, EcnCodepoint::Ect0, now);
        } else if let Some(restored) = self.parity_decoder.restore_datagram(&datagram) {
            self.handle_packets(restored, EcnCodepoint::Ce, now);
        }
        let frames = self.connection.stats().frame_rx;
        let frame_count = frames.stream + frames.acks + frames.ping + frames.crypto;
        let is_authenticated = frame_count > self.authenticated_frame_count;
        self.authenticated_frame_count = frame_count;
        let cost = if is_authenticated { -1.0 } else { 1.0 };
        self.unauthenticated_budget.charge(cost, now);
    }

    /// The endpoint accepts no second connection, and its stateless responses are not sent.
    fn handle_packets(&mut self, datagram: BytesMut, ecn: EcnCodepoint, now: Instant) {
        let (remote, response) = (self.socket.remote, &mut Vec::new());
        let event = (self.endpoint).handle(now, remote, None, Some(ecn), datagram, response);
        if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
            self.connection.handle_event(event);
        }
    }

    /// After an error the peer has been told, and the caller must drop the connection.
    pub fn enforce_limits(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
    ) -> Result<(), TransportError> {
        let error = if self.unauthenticated_budget.get_balance(now) < 0.0 {
            TransportError::UnauthenticatedDatagrams {
                max_per_s: MAX_UNAUTHENTICATED_DATAGRAMS_PER_S,
            }
        } else if self.signals.count_unacknowledged_packets() > MAX_UNACKNOWLEDGED_PACKET_COUNT {
            TransportError::UnacknowledgedPackets {
                max_count: MAX_UNACKNOWLEDGED_PACKET_COUNT,
            }
        } else {
            return Ok(());
        };
        (self.connection).close(now, 0u32.into(), error.to_string().into());
        self.send_datagrams(context, now);
        Err(error)
    }

    /// Sends what is due. The task is woken at the connection's next timeout, or at `deadline`.
    pub fn transmit(&mut self, context: &mut Context<'_>, now: Instant, deadline: Option<Instant>) {
        self.connection.handle_timeout(now);
        while let Some(event) = self.connection.poll_endpoint_events() {
            if let Some(event) = self.endpoint.handle_event(self.handle, event) {
                self.connection.handle_event(event);
            }
        }
        self.send_datagrams(context, now);
        if let Some(parity) = self.parity_encoder.finish_group() {
            self.socket.try_send(&parity, None);
        }
        let retry_at = self.unsent.as_ref().map(|_| now + FULL_SOCKET_DELAY);
        let deadlines = [deadline, retry_at, self.connection.poll_timeout()];
        let Some(deadline) = deadlines.into_iter().flatten().min() else {
            return;
        };
        if self.timer.deadline() != deadline.into() {
            self.timer.as_mut().reset(deadline.into());
        }
        if self.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }

    fn send_datagrams(&mut self, context: &mut Context<'_>, now: Instant) {
        for _ in 0..MAX_SEND_COUNT {
            if self.unsent.is_none() {
                self.send_buffer.clear();
                let segment_count = self.socket.get_max_segment_count();
                self.unsent =
                    (self.connection).poll_transmit(now, segment_count, &mut self.send_buffer);
            }
            let is_sent = |transmit: &mut Transmit| {
                (self.socket).try_send(&self.send_buffer[..transmit.size], transmit.segment_size)
            };
            match self.unsent.take_if(is_sent) {
                Some(transmit) => self.add_to_parity(&transmit),
                None => return,
            }
        }
        context.waker().wake_by_ref();
    }

    /// The accepting end sends only acknowledgements, each of which repeats the earlier ones.
    fn add_to_parity(&mut self, transmit: &Transmit) {
        if self.connection.side().is_server() || !self.signals.has_random_loss() {
            return;
        }
        let segment_bytes = transmit.segment_size.unwrap_or(transmit.size);
        for datagram in self.send_buffer[..transmit.size].chunks(segment_bytes) {
            if let Some(parity) = self.parity_encoder.add_datagram(datagram) {
                self.socket.try_send(&parity, None);
            }
        }
    }
}
