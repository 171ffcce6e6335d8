//! Accepts connections, authenticates them and passes them to the peer or the bank service.
//!
//! Handshakes have a thread of their own, so a flood of them delays neither votes nor receipts.
//! Clients' handshakes start one at a time, so a peer's handshake does not queue behind them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dimora_transport::{Acceptor, Channel, MAX_PEER_ROUND_TRIP, Refusal};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::sleep;

use crate::banks::BankService;
use crate::connection_pool::ConnectionPool;
use crate::context::Context;
use crate::peers::{InboundLinks, LinkThreads};
pub use crate::socket::BoundSocket;
use crate::socket::{Accepted, ListeningSocket};
use crate::socket_budget::SocketBudget;

/// It is short, so that no cryptography is spent on the queued clients that have given up.
const CLIENT_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const PEER_HANDSHAKE_TIMEOUT: Duration = MAX_PEER_ROUND_TRIP.saturating_mul(2);

pub struct Listener {
    pub context: Arc<Context>,
    pub acceptor: Acceptor,
    /// The FIFO queue of the clients that wait for their handshake.
    pub client_queue: Mutex<()>,
    pub peers: InboundLinks,
    pub link_threads: LinkThreads,
    pub banks: Arc<BankService>,
}

impl Listener {
    pub async fn run(self, mut socket: ListeningSocket) {
        let budget = SocketBudget::read(self.context.cluster.nodes().len());
        let limits = &self.context.metrics.limits;
        let limit = limits.create("handshakes", budget.handshake_count);
        let (listener, handshakes) = (Arc::new(self), ConnectionPool::new(limit));
        let permits = Arc::new(Semaphore::new(budget.accepted_count));
        loop {
            let accepted = socket.accept_connection(&permits).await;
            let slot = handshakes.insert_from(Some(accepted.address.ip()));
            let listener = listener.clone();
            tokio::spawn(async move {
                let is_client = AtomicBool::new(false);
                let is_routed = tokio::select! {
                    result = slot.run_until_evicted(listener.route(accepted, &is_client)) => {
                        result == Some(true)
                    }
                    () = wait_for_handshake_timeout(&is_client) => false,
                };
                if !is_routed {
                    listener.context.metrics.failed_handshakes.inc();
                }
            });
        }
    }

    /// Returns true if a service has taken the connection. Sets `is_client` once the dialer has begun
    /// its handshake without claiming to be a node.
    async fn route(&self, accepted: Accepted, is_client: &AtomicBool) -> bool {
        let Accepted {
            stream,
            address,
            permit,
        } = accepted;
        let client_turn = async {
            is_client.store(true, Ordering::Relaxed);
            let _turn = self.client_queue.lock().await;
            // The runtime polls its sockets and runs every other ready task before this resumes.
            tokio::task::yield_now().await;
        };
        let error = match self.acceptor.accept(stream, client_turn).await {
            Err(error) => error,
            Ok(incoming) if incoming.channel == Channel::Client => {
                self.banks.spawn_session(incoming, address.ip(), permit);
                return true;
            }
            Ok(incoming) => match self.peers.find_link(&incoming) {
                Some(link) => {
                    self.link_threads
                        .select_runtime(link.peer, incoming.channel.get_base())
                        .spawn(link.serve_connection(incoming, permit));
                    return true;
                }
                None => incoming.refuse(Refusal::UnknownNodeKey).await,
            },
        };
        tracing::info!(%address, %error, "a handshake failed");
        false
    }
}

async fn wait_for_handshake_timeout(is_client: &AtomicBool) {
    sleep(CLIENT_HANDSHAKE_TIMEOUT).await;
    if !is_client.load(Ordering::Relaxed) {
        sleep(PEER_HANDSHAKE_TIMEOUT - CLIENT_HANDSHAKE_TIMEOUT).await;
    }
}
