//! The thread that takes one endpoint's packets across their links.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use super::{ETHERNET_MTU, ForwarderStatistics, REMOTE_PREFIX, Shared};
use crate::network::link::Link;
use crate::network::topology::Topology;

const TICK: Duration = Duration::from_micros(400);
/// Reading stops after this many packets, so that those which are due can leave.
const MAX_READ_COUNT: usize = 512;
/// Offsets in the IPv4 header.
const SOURCE_ADDRESS_OFFSET: usize = 12;
const TARGET_ADDRESS_OFFSET: usize = 16;

struct Packet {
    arrival: Instant,
    bytes: Vec<u8>,
}

/// Packets leave in the order of their sending, so jitter does not reorder them.
struct LinkQueue {
    link: Arc<Link>,
    packets: VecDeque<Packet>,
}

pub(super) struct Forwarder {
    shared: Arc<Shared>,
    endpoint: usize,
    /// By target endpoint.
    queues: BTreeMap<usize, LinkQueue>,
}

/// Returns `None` for what the kernel sends by itself, such as an IPv6 router solicitation.
fn parse_target_endpoint(packet: &[u8]) -> Option<usize> {
    let is_ipv4 = packet.first()? >> 4 == 4;
    match *packet.get(TARGET_ADDRESS_OFFSET..)? {
        [198, REMOTE_PREFIX, target, _, ..] if is_ipv4 => Some(target.into()),
        _ => None,
    }
}

impl Forwarder {
    pub fn new(shared: Arc<Shared>, topology: &Topology, endpoint: usize) -> Self {
        let build_queue = |link: &Arc<Link>| LinkQueue {
            link: link.clone(),
            packets: VecDeque::new(),
        };
        let links = topology.list_links(endpoint);
        let queues = links.map(|(target, link)| (target, build_queue(link)));
        Self {
            shared,
            endpoint,
            queues: queues.collect(),
        }
    }

    pub fn run(mut self) {
        let shared = self.shared.clone();
        while !shared.is_stopped.load(Ordering::Relaxed) {
            let tick_end = Instant::now() + TICK;
            let mut statistics = shared.statistics[self.endpoint].lock();
            self.read_packets(&mut statistics);
            self.deliver_due_packets(&mut statistics);
            drop(statistics);
            thread::sleep(tick_end.saturating_duration_since(Instant::now()));
        }
    }

    fn read_packets(&mut self, statistics: &mut ForwarderStatistics) {
        let mut buffer = [0; ETHERNET_MTU];
        for _ in 0..MAX_READ_COUNT {
            let Ok(length) = self.shared.devices[self.endpoint].recv(&mut buffer) else {
                return;
            };
            let target = parse_target_endpoint(&buffer[..length]);
            let Some(queue) = target.and_then(|target| self.queues.get_mut(&target)) else {
                continue;
            };
            statistics.packet_count += 1;
            let Some(arrival) = queue.link.transmit_packet(length) else {
                statistics.dropped_count += 1;
                continue;
            };
            let last_arrival = queue.packets.back().map(|packet| packet.arrival);
            queue.packets.push_back(Packet {
                arrival: arrival.max(last_arrival.unwrap_or(arrival)),
                bytes: buffer[..length].to_vec(),
            });
        }
    }

    fn deliver_due_packets(&mut self, statistics: &mut ForwarderStatistics) {
        let now = Instant::now();
        for (target, queue) in &mut self.queues {
            while let Some(mut packet) = queue.packets.pop_front_if(|it| it.arrival <= now) {
                // The second bytes of the addresses are the local and the remote prefix.
                (packet.bytes).swap(SOURCE_ADDRESS_OFFSET + 1, TARGET_ADDRESS_OFFSET + 1);
                let result = self.shared.devices[*target].send(&packet.bytes);
                statistics.dropped_count += u64::from(result.is_err());
                statistics.lateness_us += packet.arrival.elapsed().as_micros() as u64;
            }
        }
    }
}
