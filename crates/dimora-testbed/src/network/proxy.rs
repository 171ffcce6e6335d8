//! Relays the traffic between nodes: one TCP proxy for each ordered pair.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};

use super::event_loop::EventLoop;
use super::link::Link;
use super::relay::relay_connection;
use super::topology::Topology;

const CORES_PER_THREAD: usize = 10;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping it closes every proxy.
pub struct Proxies {
    addresses: BTreeMap<(usize, usize), SocketAddr>,
    _event_loops: Vec<EventLoop>,
}

impl Proxies {
    /// Starts proxies to the nodes that listen on `node_addresses`.
    pub fn start(topology: &Topology, node_addresses: &[SocketAddr]) -> io::Result<Self> {
        let thread_count = (std::thread::available_parallelism()?.get() / CORES_PER_THREAD).max(1);
        let event_loops = (0..thread_count).map(|_| EventLoop::start("proxy"));
        let event_loops = event_loops.collect::<io::Result<Vec<_>>>()?;
        let mut addresses = BTreeMap::new();
        for (target, &node_address) in node_addresses.iter().enumerate() {
            // By target, because one source may send most of the data.
            let handle = event_loops[target % thread_count].handle();
            for source in (0..node_addresses.len()).filter(|source| *source != target) {
                let listener = handle.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
                addresses.insert((source, target), listener.local_addr()?);
                let links = topology.get_link_pair(source, target);
                handle.spawn(serve_proxy(listener, node_address, links));
            }
        }
        Ok(Self {
            addresses,
            _event_loops: event_loops,
        })
    }

    /// Returns the address at which `source` reaches `target`, or `None` if they are equal.
    pub fn get_address(&self, source: usize, target: usize) -> Option<SocketAddr> {
        self.addresses.get(&(source, target)).copied()
    }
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
