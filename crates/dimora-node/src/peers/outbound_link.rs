//! Keeps the connections to one peer open, and sends its queue over them.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use dimora_transport::{
    Channel, Connection, Dialer, Endpoint, FrameReader, QuicIdentity, TcpSender, Ticket,
    TransportError,
};
use dimora_types::{LinkState, NodeId, NodeSpec};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::keep_alive::LinkError;
use super::quic_path::QuicPath;
use super::send_queue::SendQueue;
use super::transmitter::{Answers, Transmitter};
use crate::membership::Membership;
use crate::monitor::metrics::Metrics;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// After a partition, TCP's exponential back-off would keep a connection idle for about as long as
/// the partition lasted. A new connection works at once.
const CONTROL_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

/// It is longer, because the control connection is closed together with this one.
const BULK_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct OutboundLink {
    pub membership: Arc<Membership>,
    pub metrics: Arc<Metrics>,
    pub peer: NodeId,
    /// `None` if this node is configured for TCP.
    pub quic: Option<QuicIdentity>,
    pub queue: Arc<SendQueue>,
    /// Ends the reconnect delay, once the peer is known to be running.
    pub reconnect_signal: Notify,
}

impl OutboundLink {
    pub async fn run(self: Arc<Self>, dialer: Dialer) {
        let peer = self.peer;
        let mut reconnect_delay = MIN_RECONNECT_DELAY;
        let mut logged_cause = String::new();
        loop {
            let endpoints = self.membership.list_endpoints(peer);
            let endpoint = &endpoints[0];
            // The peer sends only keep-alives.
            let dial = |channel| dialer.connect_any(&endpoints, channel, size_of::<Ticket>());
            let connect = async { tokio::try_join!(dial(Channel::Control), dial(Channel::Bulk)) };
            let error = match timeout(CONNECT_TIMEOUT, connect).await {
                Err(_) => LinkError::Silent(CONNECT_TIMEOUT),
                Ok(Err(error)) => error.into(),
                Ok(Ok((control, bulk))) => {
                    let connected_at = Instant::now();
                    let Err(error) = self.use_connections(control, bulk, endpoint).await;
                    if connected_at.elapsed() > MAX_RECONNECT_DELAY {
                        reconnect_delay = MIN_RECONNECT_DELAY;
                        logged_cause.clear();
                    }
                    error
                }
            };
            self.metrics
                .links
                .record_failure(peer, classify_failure(&error));
            let cause = error.to_string();
            if cause != logged_cause {
                let address = &endpoint.address;
                tracing::warn!(%peer, address, cause, "cannot send to a peer");
                logged_cause = cause;
            }
            // The minimum also applies after a signal, which the peer can send at will.
            sleep(MIN_RECONNECT_DELAY).await;
            let remaining_delay = reconnect_delay - MIN_RECONNECT_DELAY;
            let _ = timeout(remaining_delay, self.reconnect_signal.notified()).await;
            reconnect_delay = MAX_RECONNECT_DELAY.min(2 * reconnect_delay);
            self.queue.clear();
        }
    }

    async fn use_connections(
        &self,
        control: Connection,
        bulk: Connection,
        endpoint: &Endpoint,
    ) -> Result<Infallible, LinkError> {
        // A link that works outlives a new address, which may be mistyped.
        let is_changed = |spec: &NodeSpec| spec.public_key != endpoint.key;
        let (control, socket) = control.clone_socket()?;
        let address = socket.as_ref().and_then(|it| it.peer_addr().ok());
        let quic = (self.quic.clone().zip(address))
            .map(|(identity, address)| QuicPath::new(identity, self.peer, endpoint.key, address));
        let tcp = TcpSender::new(control.writer, bulk.writer, socket);
        let [control_answers, bulk_answers] = [(); 2].map(|()| Answers::default());
        let mut transmitter = Transmitter::new(
            self.peer,
            &self.queue,
            &self.metrics,
            &control_answers,
            tcp,
            quic,
        );
        tokio::select! {
            biased;
            () = self.membership.wait_for_node_change(self.peer, is_changed) => Err(LinkError::PeerChanged),
            result = read_keep_alives(control.reader, &control_answers) => result,
            result = read_keep_alives(bulk.reader, &bulk_answers) => result,
            result = poll_fn(|context| transmitter.poll_failure(context)) => result,
            error = control_answers.silence.wait_for_silence(CONTROL_SILENCE_TIMEOUT) => Err(error),
            error = bulk_answers.silence.wait_for_silence(BULK_SILENCE_TIMEOUT) => Err(error),
        }
    }
}

fn classify_failure(error: &LinkError) -> LinkState {
    match error {
        LinkError::Transport(TransportError::KeyMismatch { .. } | TransportError::Refused(_)) => {
            LinkState::HandshakeFailed
        }
        _ => LinkState::Unreachable,
    }
}

async fn read_keep_alives(
    mut reader: FrameReader,
    answers: &Answers,
) -> Result<Infallible, LinkError> {
    // It is well under the keep-alive interval, and keeps a flood of frames from costing CPU.
    const MIN_READ_INTERVAL: Duration = Duration::from_millis(50);
    loop {
        let frame = reader.read_frame().await?;
        *answers.ticket.lock() = frame.try_into().ok();
        answers.silence.reset();
        sleep(MIN_READ_INTERVAL).await;
    }
}
