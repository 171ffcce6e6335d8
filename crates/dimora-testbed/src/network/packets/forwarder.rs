//! The thread that takes one endpoint's packets across their links.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use super::{ForwarderStatistics, LOCAL_PREFIX, REMOTE_PREFIX, Shared};

const TICK: Duration = Duration::from_micros(400);
/// Reading stops after this many packets or datagrams, so that those which are due can leave.
const MAX_READ_COUNT: usize = 512;
const BUFFER_BYTES: usize = 1 << 16;
const IP_HEADER_BYTES: usize = 20;
const SOURCE_PREFIX_OFFSET: usize = 13;
const TARGET_PREFIX_OFFSET: usize = 17;

struct Packet {
    source: usize,
    target: usize,
    /// Whether it has passed the receiver's bandwidth limit.
    is_received: bool,
    bytes: Vec<u8>,
}

impl Packet {
    /// Takes the first packet off `bytes`. Returns `None` unless it is an IPv4 packet between two
    /// of `endpoint_count` endpoints.
    fn parse(bytes: &mut &[u8], endpoint_count: usize) -> Option<Self> {
        let header: &[u8; IP_HEADER_BYTES] = bytes.first_chunk()?;
        let length = usize::from(u16::from_be_bytes([header[2], header[3]]));
        let [
            ..,
            198,
            LOCAL_PREFIX,
            source,
            _,
            198,
            REMOTE_PREFIX,
            target,
            _,
        ] = *header
        else {
            return None;
        };
        let get_endpoint =
            |number: u8| (usize::from(number).checked_sub(1)).filter(|it| *it < endpoint_count);
        if header[0] >> 4 != 4 || length < IP_HEADER_BYTES {
            return None;
        }
        Some(Self {
            source: get_endpoint(source)?,
            target: get_endpoint(target)?,
            is_received: false,
            bytes: bytes.split_off(..length)?.to_vec(),
        })
    }
}

pub(super) struct Forwarder {
    shared: Arc<Shared>,
    endpoint: usize,
    socket: Option<UdpSocket>,
    /// By due time, and by the order of insertion at equal times.
    queue: BTreeMap<(Instant, u64), Packet>,
    inserted_count: u64,
    /// The packets of this tick for each endpoint on another host, concatenated.
    datagrams: Vec<Vec<u8>>,
}

impl Forwarder {
    pub fn new(shared: Arc<Shared>, endpoint: usize, socket: Option<UdpSocket>) -> Self {
        Self {
            datagrams: vec![Vec::new(); shared.topology.endpoint_count()],
            shared,
            endpoint,
            socket,
            queue: BTreeMap::new(),
            inserted_count: 0,
        }
    }

    pub fn run(mut self) {
        let shared = self.shared.clone();
        let mut buffer = vec![0; BUFFER_BYTES];
        while !shared.is_stopped.load(Ordering::Relaxed) {
            let tick_end = Instant::now() + TICK;
            {
                let statistics = &mut shared.statistics[self.endpoint].lock();
                self.read_device(&mut buffer, statistics);
                self.read_tunnel(&mut buffer, statistics);
                self.forward_due_packets(statistics);
            }
            thread::sleep(tick_end.saturating_duration_since(Instant::now()));
        }
    }

    /// Drops `packet` if there is no `due_time`.
    fn schedule_packet(
        &mut self,
        packet: Packet,
        due_time: Option<Instant>,
        statistics: &mut ForwarderStatistics,
    ) {
        let Some(due_time) = due_time else {
            statistics.dropped_count += 1;
            return;
        };
        self.inserted_count += 1;
        self.queue.insert((due_time, self.inserted_count), packet);
    }

    fn read_device(&mut self, buffer: &mut [u8], statistics: &mut ForwarderStatistics) {
        for _ in 0..MAX_READ_COUNT {
            let Ok(length) = self.shared.devices[&self.endpoint].recv(buffer) else {
                return;
            };
            let topology = &self.shared.topology;
            let Some(packet) = Packet::parse(&mut &buffer[..length], topology.endpoint_count())
            else {
                continue;
            };
            statistics.packet_count += 1;
            let link = topology.get_link(packet.source, packet.target);
            let arrival = link.transmit_packet(length, Instant::now());
            self.schedule_packet(packet, arrival, statistics);
        }
    }

    fn read_tunnel(&mut self, buffer: &mut [u8], statistics: &mut ForwarderStatistics) {
        for _ in 0..MAX_READ_COUNT {
            let Some(Ok(length)) = self.socket.as_ref().map(|socket| socket.recv(buffer)) else {
                return;
            };
            let (mut bytes, now) = (&buffer[..length], Instant::now());
            while let Some(packet) = Packet::parse(&mut bytes, self.datagrams.len())
                && packet.target == self.endpoint
            {
                statistics.tunnel_received_count += 1;
                self.receive_packet(packet, now, statistics);
            }
        }
    }

    fn receive_packet(
        &mut self,
        mut packet: Packet,
        arrival: Instant,
        statistics: &mut ForwarderStatistics,
    ) {
        let link = self.shared.topology.get_link(packet.source, packet.target);
        let due_time = link.receive_packet(packet.bytes.len(), arrival);
        packet.is_received = true;
        self.schedule_packet(packet, due_time, statistics);
    }

    fn forward_due_packets(&mut self, statistics: &mut ForwarderStatistics) {
        let now = Instant::now();
        while let Some(entry) = self.queue.first_entry().filter(|it| it.key().0 <= now) {
            let ((due_time, _), mut packet) = entry.remove_entry();
            match self.shared.devices.get(&packet.target) {
                Some(device) if packet.is_received => {
                    (packet.bytes).swap(SOURCE_PREFIX_OFFSET, TARGET_PREFIX_OFFSET);
                    statistics.dropped_count += u64::from(device.send(&packet.bytes).is_err());
                }
                Some(_) => {
                    self.receive_packet(packet, due_time, statistics);
                    continue;
                }
                None => {
                    statistics.tunnel_sent_count += 1;
                    self.append_to_datagram(&packet);
                }
            }
            (statistics.lateness).record(due_time.elapsed().as_micros() as u64);
        }
        (0..self.datagrams.len()).for_each(|target| self.send_datagram(target));
    }

    fn append_to_datagram(&mut self, packet: &Packet) {
        let length = self.datagrams[packet.target].len() + packet.bytes.len();
        if (self.shared.tunnels.as_ref()).is_some_and(|it| length > it.max_datagram_bytes) {
            self.send_datagram(packet.target);
        }
        self.datagrams[packet.target].extend(&packet.bytes);
    }

    fn send_datagram(&mut self, target: usize) {
        let datagram = &mut self.datagrams[target];
        if let (Some(socket), Some(tunnels)) = (&self.socket, &self.shared.tunnels)
            && !datagram.is_empty()
        {
            // A failure shows as the difference between the sent and the received count.
            let _ = socket.send_to(datagram, tunnels.addresses[target]);
        }
        datagram.clear();
    }
}
