//! Opens and accepts the further connections of a link that loses packets and lacks BBR.
//!
//! The link keeps its first connection, so the change loses no message, and the peer sees no outage.
//! It stays striped until that connection ends.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use dimora_transport::{
    CHUNK_BYTES, Channel, Dialer, FrameReader, FrameWriter, Incoming, Refusal, STRIPE_COUNT,
    TransportError,
};
use dimora_types::NodeId;
use futures::future::{join_all, try_join_all};
use tokio::sync::{Mutex, OwnedSemaphorePermit, oneshot};
use tokio::time::{sleep, timeout};

use super::get_channel_name;
use crate::context::Context;
use crate::socket_budget::SocketBudget;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The time for opening all stripes of a link, and the pause after a failure.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

fn has_socket_budget(context: &Context) -> bool {
    SocketBudget::read(context.cluster.nodes().len()).permits_stripes
}

/// Waits until loss limits the link to `peer`, and then passes the new stripes to `sender`.
pub async fn provide_stripes(
    context: &Context,
    dialer: &Dialer,
    peer: NodeId,
    channel: Channel,
    sender: oneshot::Sender<Vec<FrameWriter>>,
) -> Infallible {
    let (links, channel_name) = (&context.metrics.links, get_channel_name(channel));
    let connections = loop {
        sleep(POLL_INTERVAL).await;
        if !links.is_limited_by_loss(peer) || !has_socket_budget(context) {
            continue;
        }
        let endpoints = context.list_endpoints(peer);
        let connect = |index| dialer.connect_any(&endpoints, channel.get_stripe(index), 0);
        let attempt = try_join_all((1..STRIPE_COUNT as u8).map(connect));
        let result = timeout(RETRY_INTERVAL, attempt).await;
        match result.unwrap_or_else(|elapsed| Err(io::Error::from(elapsed).into())) {
            Ok(connections) => break connections,
            Err(error) => {
                tracing::warn!(%peer, channel = channel_name, %error, "cannot add connections to a link that loses packets");
            }
        }
        sleep(RETRY_INTERVAL).await;
    };
    tracing::info!(%peer, channel = channel_name, connection_count = STRIPE_COUNT, "a link loses packets and lacks BBR, so it uses several connections");
    let mut writers = Vec::new();
    let mut samplers = Vec::new();
    for (index, connection) in (1..).zip(connections) {
        writers.push(connection.writer);
        let stripe = channel.get_stripe(index);
        samplers.push(links.sample_connection(peer, stripe, connection.tcp_addresses, |_| {}));
    }
    // The receiver ends only together with this future.
    let _ = sender.send(writers);
    join_all(samplers).await.remove(0)
}

/// The newest admitted stripe of each index above 0, until the link's first connection starts to use them.
#[derive(Default)]
pub struct WaitingStripes(Mutex<[Option<(FrameReader, OwnedSemaphorePermit)>; STRIPE_COUNT - 1]>);

impl WaitingStripes {
    /// `permit` is the connection's part of the socket budget.
    pub async fn admit_stripe(
        &self,
        context: &Context,
        incoming: Incoming,
        index: u8,
        permit: OwnedSemaphorePermit,
    ) -> Result<(), TransportError> {
        let limit = if has_socket_budget(context) {
            STRIPE_COUNT
        } else {
            1
        };
        if !(1..limit).contains(&index.into()) {
            let limit = limit as u32;
            return Err(incoming.refuse(Refusal::TooManyConnections { limit }).await);
        }
        // The peer may start striping as soon as it has the response, so the lock is taken before that is sent.
        let mut stripes = self.0.lock().await;
        let connection = incoming.admit(CHUNK_BYTES).await?;
        stripes[usize::from(index) - 1] = Some((connection.reader, permit));
        Ok(())
    }

    /// Returns `None` unless every stripe is there.
    pub async fn take_stripes(&self) -> Option<(Vec<FrameReader>, Vec<OwnedSemaphorePermit>)> {
        self.0.lock().await.iter_mut().map(Option::take).collect()
    }
}
