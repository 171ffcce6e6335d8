//! The dialing end of a QUIC connection, which sends the messages.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::task::Context;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, BytesMut};
use dimora_types::{MAX_PEER_MESSAGE_BYTES, PublicKey};
use quinn_proto::{Connection, Dir, Endpoint, Event, StreamId, WriteError};

use super::catch_up_quota::CatchUpQuota;
use super::config::{QuicIdentity, build_endpoint_config};
use super::congestion::PathSignals;
use super::driver::Driver;
use super::listener::Ticket;
use super::socket::PeerSocket;
use crate::error::TransportError;
use crate::link::{LinkSender, PathStatistics, TrafficClass};

/// One frame takes no further message beyond this size.
const TARGET_FRAME_BYTES: usize = 64 << 10;

/// The unacknowledged frames of votes, apart from one for every 2 ms of the round trip. Beyond them
/// votes stay with the caller, where their successors replace them.
const BASE_OPEN_FRAME_COUNT: usize = 32;

/// QUIC doubles the interval between its probes, so it would end an outage of 3 s only after 6 s.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// The socket is read at this rate, so a peer that floods it takes little of the thread.
const TIME_PER_DATAGRAM: Duration = Duration::from_micros(200);
const MAX_READ_CREDIT: Duration = Duration::from_millis(20);

pub struct QuicSender {
    driver: Driver,
    is_established: bool,
    /// By [`TrafficClass`].
    outputs: [Output; 3],
    catch_up_quota: CatchUpQuota,
    ack_count: u64,
    next_probe_at: Instant,
    next_read_at: Instant,
}

#[derive(Default)]
struct Output {
    stream: Option<StreamId>,
    buffer: BytesMut,
    /// The connection has not accepted all of the last frame.
    is_blocked: bool,
}

impl QuicSender {
    /// Begins the handshake, which [`LinkSender::transmit`] continues.
    pub fn connect(
        identity: &QuicIdentity,
        remote: SocketAddr,
        server_key: PublicKey,
        ticket: Ticket,
    ) -> io::Result<Self> {
        let local_ip = match remote {
            SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
            SocketAddr::V6(_) => IpAddr::from(Ipv6Addr::UNSPECIFIED),
        };
        let socket = PeerSocket::connect((local_ip, 0).into(), remote)?;
        let (signals, now) = (Arc::new(PathSignals::default()), Instant::now());
        let config = identity.build_client_config(server_key, ticket, signals.clone());
        let mut endpoint = Endpoint::new(build_endpoint_config(), None, true, None);
        // The pinned key identifies the server, so the name is neither sent nor checked.
        let connection = endpoint.connect(now, config, remote, "unused");
        Ok(Self {
            driver: Driver::new(
                endpoint,
                connection.map_err(io::Error::other)?,
                socket,
                signals,
            ),
            is_established: false,
            outputs: Default::default(),
            catch_up_quota: CatchUpQuota::new(now),
            ack_count: 0,
            next_probe_at: now + PROBE_INTERVAL,
            next_read_at: now,
        })
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    /// It rises for as long as the peer receives and answers.
    pub fn get_ack_count(&self) -> u64 {
        self.ack_count
    }

    fn receive_acks(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
    ) -> Result<(), TransportError> {
        if now >= self.next_read_at
            && let datagrams = self.driver.socket.receive_batch(context)
            && !datagrams.is_empty()
        {
            let earliest = now.checked_sub(MAX_READ_CREDIT).unwrap_or(now);
            let cost = TIME_PER_DATAGRAM * datagrams.len() as u32;
            self.next_read_at = self.next_read_at.max(earliest) + cost;
            for datagram in datagrams {
                self.driver.handle_datagram(datagram, now);
            }
            let ack_count = self.driver.connection.stats().frame_rx.acks;
            if ack_count > std::mem::replace(&mut self.ack_count, ack_count) {
                self.next_probe_at = now + PROBE_INTERVAL;
            }
        }
        self.driver.enforce_limits(context, now)?;
        while let Some(event) = self.driver.connection.poll() {
            match event {
                Event::Connected => {
                    for class in [TrafficClass::Live, TrafficClass::CatchUp] {
                        let stream = open_stream(&mut self.driver.connection, class);
                        self.outputs[class as usize].stream = stream;
                    }
                    self.is_established = true;
                }
                Event::ConnectionLost { reason } => return Err(io::Error::other(reason).into()),
                _ => {}
            }
        }
        Ok(())
    }

    /// Each class leaves room in the connection's buffer for the more urgent ones. That buffer also
    /// holds what has arrived behind a lost packet, so it spans several windows.
    fn write_output(&mut self, class: TrafficClass) -> Result<(), TransportError> {
        let (connection, output) = (
            &mut self.driver.connection,
            &mut self.outputs[class as usize],
        );
        if output.buffer.is_empty() {
            return Ok(());
        }
        let window = connection.congestion_state().window();
        let (buffer_bytes, max_write_bytes) = match class {
            TrafficClass::Vote => (4 * window + MAX_PEER_MESSAGE_BYTES as u64, usize::MAX),
            TrafficClass::Live => (4 * window, usize::MAX),
            TrafficClass::CatchUp => (3 * window, self.catch_up_quota.get_free_bytes()),
        };
        connection.set_send_window(buffer_bytes);
        output.is_blocked = true;
        output.stream = output.stream.or_else(|| open_stream(connection, class));
        let Some(id) = output.stream else {
            return Ok(());
        };
        let mut stream = connection.send_stream(id);
        let byte_count =
            match stream.write(&output.buffer[..output.buffer.len().min(max_write_bytes)]) {
                Err(WriteError::Blocked) => 0,
                result => result.map_err(io::Error::other)?,
            };
        output.buffer.advance(byte_count);
        output.is_blocked = !output.buffer.is_empty();
        if class == TrafficClass::CatchUp {
            self.catch_up_quota.used_bytes += byte_count;
        } else if class == TrafficClass::Vote && !output.is_blocked {
            output.stream = None;
            stream.finish().map_err(io::Error::other)?;
        }
        Ok(())
    }
}

fn open_stream(connection: &mut Connection, class: TrafficClass) -> Option<StreamId> {
    let id = connection.streams().open(Dir::Uni)?;
    connection
        .send_stream(id)
        .set_priority(-(class as i32))
        .ok()?;
    Some(id)
}

impl LinkSender for QuicSender {
    fn try_queue_message(&mut self, class: TrafficClass, message: &[u8]) -> bool {
        let (connection, output) = (
            &mut self.driver.connection,
            &mut self.outputs[class as usize],
        );
        let max_frame_count = BASE_OPEN_FRAME_COUNT + connection.rtt().as_millis() as usize / 2;
        let has_room = self.is_established
            && !output.is_blocked
            && output.buffer.len() < TARGET_FRAME_BYTES
            && (class != TrafficClass::Vote
                || connection.streams().send_streams() < max_frame_count);
        if has_room {
            (output.buffer).put_u32_le(u32::try_from(message.len()).unwrap_or(u32::MAX));
            output.buffer.put_slice(message);
        }
        has_room
    }

    fn transmit(&mut self, context: &mut Context<'_>) -> Result<(), TransportError> {
        let now = Instant::now();
        self.receive_acks(context, now)?;
        let (round_trip, queue_delay) = (
            self.driver.connection.rtt(),
            self.driver.signals.get_queue_delay(),
        );
        self.catch_up_quota
            .advance_round(now, round_trip, queue_delay);
        for class in TrafficClass::ALL {
            self.write_output(class)?;
        }
        if now >= self.next_probe_at {
            if self.is_established {
                self.driver.signals.allow_probe();
                self.driver.connection.ping();
            }
            self.next_probe_at = now + PROBE_INTERVAL;
        }
        let deadlines = [
            Some(self.next_probe_at),
            (self.next_read_at > now).then_some(self.next_read_at),
            (self.catch_up_quota.get_free_bytes() == 0).then_some(self.catch_up_quota.round_end),
        ];
        self.driver
            .transmit(context, now, deadlines.into_iter().flatten().min());
        Ok(())
    }

    fn read_statistics(&self) -> Option<PathStatistics> {
        let path = self.driver.connection.stats().path;
        Some(PathStatistics {
            round_trip: path.rtt,
            sent_packet_count: path.sent_packets,
            lost_packet_count: path.lost_packets + self.driver.signals.count_restored_packets(),
        })
    }
}

#[cfg(test)]
mod tests;
