//! Listening sockets, on every local address of a host name.

use std::future::poll_fn;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use rustix::io::Errno;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::NodeError;

const LISTEN_BACKLOG: u32 = 4096;

/// The pause after a failed `accept`.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Bound sockets that do not listen yet, so that connections fail at once during recovery.
pub struct BoundSocket {
    sockets: Vec<TcpSocket>,
    /// The first address that is bound.
    pub address: SocketAddr,
}

pub struct ListeningSocket {
    listeners: Vec<TcpListener>,
}

pub struct Accepted {
    pub stream: TcpStream,
    pub address: SocketAddr,
    /// Must be held for as long as `stream` is open.
    pub permit: OwnedSemaphorePermit,
}

impl BoundSocket {
    pub fn bind(address: &str) -> Result<Self, NodeError> {
        let resolved = address.to_socket_addrs();
        (resolved.and_then(|addresses| Self::bind_all(addresses.collect()))).map_err(|cause| {
            NodeError::Listen {
                address: address.to_owned(),
                cause,
            }
        })
    }

    /// Skips the addresses that this machine does not have, unless that leaves none.
    fn bind_all(mut addresses: Vec<SocketAddr>) -> io::Result<Self> {
        addresses.sort();
        addresses.dedup();
        let mut sockets = Vec::new();
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        for address in addresses {
            match bind_socket(address) {
                Ok(socket) => sockets.push(socket),
                Err(error) => match Errno::from_io_error(&error) {
                    Some(Errno::ADDRNOTAVAIL | Errno::AFNOSUPPORT) => {
                        tracing::warn!(%address, %error, "cannot listen on an address");
                        last_error = error;
                    }
                    _ => return Err(error),
                },
            }
        }
        let address = sockets.first().ok_or(last_error)?.local_addr()?;
        Ok(Self { sockets, address })
    }

    pub fn listen(self, runtime: &Handle) -> Result<ListeningSocket, NodeError> {
        let _runtime_guard = runtime.enter();
        let address = self.address.to_string();
        let sockets = self.sockets.into_iter();
        let listeners = sockets.map(|socket| socket.listen(LISTEN_BACKLOG));
        Ok(ListeningSocket {
            listeners: (listeners.collect::<Result<_, _>>())
                .map_err(|cause| NodeError::Listen { address, cause })?,
        })
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

impl ListeningSocket {
    /// Takes one of `permits` before it accepts, so that they bound the open file descriptors,
    /// including those of connections that are evicted or refused and not closed yet.
    pub async fn accept_connection(&mut self, permits: &Arc<Semaphore>) -> Accepted {
        let permit = permits.clone().acquire_owned().await;
        let permit = permit.expect("the semaphore is never closed");
        // The addresses take turns, so that a flood on one does not starve the others.
        self.listeners.rotate_left(1);
        loop {
            let accept = poll_fn(|context| {
                let mut polls = self.listeners.iter().map(|it| it.poll_accept(context));
                polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            match accept.await {
                Ok((stream, address)) => {
                    return Accepted {
                        stream,
                        address,
                        permit,
                    };
                }
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_addresses(texts: &[&str]) -> Vec<SocketAddr> {
        texts.iter().map(|text| text.parse().unwrap()).collect()
    }

    /// 192.0.2.1 is reserved for documentation, so no machine has it.
    #[tokio::test]
    async fn every_local_address_accepts_and_a_foreign_one_is_skipped() {
        let addresses = parse_addresses(&["192.0.2.1:0", "127.0.0.1:0", "127.0.0.2:0"]);
        let bound = BoundSocket::bind_all(addresses).unwrap();
        let addresses: Vec<_> = bound
            .sockets
            .iter()
            .map(|it| it.local_addr().unwrap())
            .collect();
        assert_eq!(addresses.len(), 2);
        let mut socket = bound.listen(&Handle::current()).unwrap();
        let permits = Arc::new(Semaphore::new(1));
        for address in addresses {
            let _client = TcpStream::connect(address).await.unwrap();
            let accepted = socket.accept_connection(&permits).await;
            assert_eq!(accepted.stream.local_addr().unwrap(), address);
            assert_eq!(permits.available_permits(), 0);
        }
        assert!(BoundSocket::bind_all(parse_addresses(&["192.0.2.1:0"])).is_err());
    }
}
