//! The links between nodes: one TCP proxy for each ordered pair.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};

use super::event_loop::EventLoop;
use super::link::{Capacity, Link, LinkConditions};
use super::partition::Reachability;
use super::relay::relay_connection;
use crate::scenario::Network;

const CORES_PER_THREAD: usize = 10;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Route {
    link: Arc<Link>,
    base_conditions: LinkConditions,
    proxy_address: SocketAddr,
}

/// What one `link` event adds to the links that it names.
struct Impairment {
    delay: Duration,
    capacities: BTreeMap<(usize, usize), Option<Arc<Capacity>>>,
}

/// Dropping it closes every proxy.
pub struct PeerNetwork {
    routes: BTreeMap<(usize, usize), Route>,
    impairments: BTreeMap<usize, Impairment>,
    _event_loops: Vec<EventLoop>,
}

impl PeerNetwork {
    /// Starts proxies to the nodes that listen on `node_addresses`.
    pub fn start(network: &Network, node_addresses: &[SocketAddr]) -> io::Result<Self> {
        let thread_count = (std::thread::available_parallelism()?.get() / CORES_PER_THREAD).max(1);
        let event_loops = (0..thread_count).map(|_| EventLoop::start("proxy"));
        let event_loops = event_loops.collect::<io::Result<Vec<_>>>()?;
        // By target, because one source may send most of the data.
        let get_handle = |target: usize| event_loops[target % thread_count].handle();
        let regions = network.get_node_regions();
        let build_capacities = || -> Vec<_> {
            regions
                .iter()
                .map(|_| network.node_mbit_s.map(|rate| Capacity::new(rate.0)))
                .collect()
        };
        let (egress, ingress) = (build_capacities(), build_capacities());
        let mut routes = BTreeMap::new();
        let mut listeners = Vec::new();
        for (source, target) in list_pairs(0..regions.len(), 0..regions.len()) {
            let base_conditions = LinkConditions {
                delay: network.rtt_ms[regions[source]][regions[target]].as_milliseconds() / 2,
                jitter: network.jitter_ms.as_milliseconds() / 2,
                capacities: egress[source]
                    .iter()
                    .chain(&ingress[target])
                    .cloned()
                    .collect(),
                is_blocked: false,
            };
            let listener =
                get_handle(target).block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
            let (link, proxy_address) =
                (Link::new(base_conditions.clone()), listener.local_addr()?);
            routes.insert(
                (source, target),
                Route {
                    link,
                    base_conditions,
                    proxy_address,
                },
            );
            listeners.push((source, target, listener));
        }
        for (source, target, listener) in listeners {
            let links = [(source, target), (target, source)].map(|pair| routes[&pair].link.clone());
            get_handle(target).spawn(serve_proxy(listener, node_addresses[target], links));
        }
        Ok(Self {
            routes,
            impairments: BTreeMap::new(),
            _event_loops: event_loops,
        })
    }

    /// Returns the address at which `source` reaches `target`, or `None` if they are equal.
    pub fn get_proxy_address(&self, source: usize, target: usize) -> Option<SocketAddr> {
        self.routes
            .get(&(source, target))
            .map(|route| route.proxy_address)
    }

    /// Adds `delay` and a limit of `mbit_s` to each link from `sources` to `targets`.
    pub fn add_impairment(
        &mut self,
        id: usize,
        (sources, targets): (&[usize], &[usize]),
        delay: Duration,
        mbit_s: Option<f64>,
    ) {
        let pairs = list_pairs(sources.iter().copied(), targets.iter().copied());
        let capacities = pairs
            .map(|pair| (pair, mbit_s.map(Capacity::new)))
            .collect();
        self.impairments
            .insert(id, Impairment { delay, capacities });
        self.apply_impairments();
    }

    pub fn remove_impairment(&mut self, id: usize) {
        self.impairments.remove(&id);
        self.apply_impairments();
    }

    pub fn set_reachability(&self, reachability: &Reachability) {
        for (&(source, target), route) in &self.routes {
            route
                .link
                .update_conditions(|it| it.is_blocked = !reachability.can_send(source, target));
        }
    }

    fn apply_impairments(&self) {
        for (pair, route) in &self.routes {
            route.link.update_conditions(|conditions| {
                let is_blocked = conditions.is_blocked;
                *conditions = LinkConditions {
                    is_blocked,
                    ..route.base_conditions.clone()
                };
                for impairment in self.impairments.values() {
                    if let Some(capacity) = impairment.capacities.get(pair) {
                        conditions.delay += impairment.delay;
                        conditions.capacities.extend(capacity.clone());
                    }
                }
            });
        }
    }
}

fn list_pairs(
    sources: impl Iterator<Item = usize>,
    targets: impl Iterator<Item = usize> + Clone,
) -> impl Iterator<Item = (usize, usize)> {
    let pairs = sources.flat_map(move |source| targets.clone().map(move |target| (source, target)));
    pairs.filter(|(source, target)| source != target)
}

async fn serve_proxy(listener: TcpListener, node_address: SocketAddr, links: [Arc<Link>; 2]) {
    loop {
        let Ok((client, _)) = listener.accept().await else {
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        };
        let [forward, backward] = links.clone();
        tokio::spawn(async move {
            client.set_nodelay(true)?;
            // Attempts that time out during a long partition must not pile up.
            tokio::select! {
                () = forward.cross() => {}
                result = wait_for_close(&client) => return result,
            }
            let server = connect_tcp(node_address).await;
            backward.cross().await;
            relay_connection(client, server?, &forward, &backward).await;
            io::Result::Ok(())
        });
    }
}

/// Polls, because a stream with unread data is always ready.
async fn wait_for_close(stream: &TcpStream) -> io::Result<()> {
    while !stream.ready(Interest::READABLE).await?.is_read_closed() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub async fn connect_tcp(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}
