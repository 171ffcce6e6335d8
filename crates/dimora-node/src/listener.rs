//! Accepts connections, authenticates them and passes them to the peer or the bank service.
//!
//! Handshakes have a thread of their own, so a flood of them delays neither votes nor receipts.
//! Clients' handshakes start one at a time, so a peer's handshake does not queue behind them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use dimora_transport::{Acceptor, Channel, Refusal};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::banks::BankService;
use crate::connection_pool::ConnectionPool;
use crate::context::Context;
use crate::error::NodeError;
use crate::peers::InboundLinks;
use crate::process::get_open_file_limit;

/// Every bank may reconnect at once after a restart.
const MAX_HANDSHAKE_COUNT: usize = 4096;
const LISTEN_BACKLOG: u32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Listener {
    pub context: Arc<Context>,
    pub acceptor: Acceptor,
    /// The FIFO queue of the clients that wait for their handshake.
    pub client_queue: Mutex<()>,
    pub peers: InboundLinks,
    pub peer_runtime: Handle,
    pub banks: Arc<BankService>,
    pub bank_runtime: Handle,
}

/// A bound socket that does not listen yet, so that connections fail at once during recovery.
pub struct BoundSocket {
    socket: TcpSocket,
    pub address: SocketAddr,
}

impl BoundSocket {
    pub fn bind(address: &str) -> Result<Self, NodeError> {
        let bind = || {
            let resolved = std::net::ToSocketAddrs::to_socket_addrs(address)?.next();
            let resolved = resolved.ok_or(std::io::ErrorKind::AddrNotAvailable)?;
            let socket = if resolved.is_ipv4() {
                TcpSocket::new_v4()
            } else {
                TcpSocket::new_v6()
            }?;
            socket.set_reuseaddr(true)?;
            socket.bind(resolved)?;
            Ok(Self {
                address: socket.local_addr()?,
                socket,
            })
        };
        bind().map_err(|cause| NodeError::Listen {
            address: address.to_owned(),
            cause,
        })
    }

    pub fn listen(self, runtime: &Handle) -> Result<TcpListener, NodeError> {
        let _runtime_guard = runtime.enter();
        let address = self.address.to_string();
        self.socket
            .listen(LISTEN_BACKLOG)
            .map_err(|cause| NodeError::Listen { address, cause })
    }
}

impl Listener {
    pub async fn run(self, socket: TcpListener) {
        let limit = self.context.metrics.limits.create(
            "handshakes",
            MAX_HANDSHAKE_COUNT.min(get_open_file_limit() / 5),
        );
        let (listener, handshakes) = (Arc::new(self), ConnectionPool::new(limit));
        loop {
            let (stream, address) = accept_connection(&socket).await;
            let (listener, slot) = (listener.clone(), handshakes.insert());
            tokio::spawn(async move {
                let handshake = timeout(HANDSHAKE_TIMEOUT, listener.route(stream, address));
                if !matches!(slot.run_until_evicted(handshake).await, Some(Ok(true))) {
                    listener.context.metrics.failed_handshakes.inc();
                }
            });
        }
    }

    /// Returns true if a service has taken the connection.
    async fn route(&self, stream: TcpStream, address: SocketAddr) -> bool {
        let client_turn = async {
            let _turn = self.client_queue.lock().await;
            // The runtime polls its sockets and runs every other ready task before this resumes.
            tokio::task::yield_now().await;
        };
        let error = match self.acceptor.accept(stream, client_turn).await {
            Err(error) => error,
            Ok(incoming) if incoming.channel == Channel::Client => {
                self.bank_runtime
                    .spawn(self.banks.clone().serve_connection(incoming));
                return true;
            }
            Ok(incoming) => match self.peers.find_link(&incoming) {
                Some(link) => {
                    self.peer_runtime.spawn(link.serve_connection(incoming));
                    return true;
                }
                None => incoming.refuse(Refusal::UnknownNodeKey).await,
            },
        };
        tracing::info!(%address, %error, "a handshake failed");
        false
    }
}

pub async fn accept_connection(socket: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match socket.accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}
