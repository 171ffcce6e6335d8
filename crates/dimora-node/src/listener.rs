//! Accepts connections, authenticates them and passes them to the peer or the bank service.
//!
//! Handshakes have a thread of their own, so a flood of them delays neither votes nor receipts.
//! Clients' handshakes start one at a time, so a peer's handshake does not queue behind them.

use std::sync::Arc;
use std::time::Duration;

use dimora_transport::{Acceptor, Channel, Refusal};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::banks::BankService;
use crate::connection_pool::ConnectionPool;
use crate::context::Context;
use crate::peers::InboundLinks;
pub use crate::socket::BoundSocket;
use crate::socket::{Accepted, ListeningSocket};
use crate::socket_budget::SocketBudget;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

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
                let handshake = timeout(HANDSHAKE_TIMEOUT, listener.route(accepted));
                if !matches!(slot.run_until_evicted(handshake).await, Some(Ok(true))) {
                    listener.context.metrics.failed_handshakes.inc();
                }
            });
        }
    }

    /// Returns true if a service has taken the connection.
    async fn route(&self, accepted: Accepted) -> bool {
        let Accepted {
            stream,
            address,
            permit,
        } = accepted;
        let client_turn = async {
            let _turn = self.client_queue.lock().await;
            // The runtime polls its sockets and runs every other ready task before this resumes.
            tokio::task::yield_now().await;
        };
        let error = match self.acceptor.accept(stream, client_turn).await {
            Err(error) => error,
            Ok(incoming) if incoming.channel == Channel::Client => {
                let serve = self.banks.clone().serve_connection(incoming, address.ip());
                self.bank_runtime.spawn(hold_permit(serve, permit));
                return true;
            }
            Ok(incoming) => match self.peers.find_link(&incoming) {
                Some(link) => {
                    self.peer_runtime
                        .spawn(hold_permit(link.serve_connection(incoming), permit));
                    return true;
                }
                None => incoming.refuse(Refusal::UnknownNodeKey).await,
            },
        };
        tracing::info!(%address, %error, "a handshake failed");
        false
    }
}

async fn hold_permit(serve: impl Future<Output = ()>, _permit: OwnedSemaphorePermit) {
    serve.await;
}
