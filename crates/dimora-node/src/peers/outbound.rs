//! The connections that this node dials, and over which it sends.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Envelope, Recipient};
use dimora_transport::{
    Channel, Connection, Dialer, Endpoint, FrameReader, FrameWriter, StripedWriter, TcpStatistics,
};
use dimora_types::{MAX_PEER_MESSAGE_BYTES, NodeId, NodeSpec, encode};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::keep_alive::{KEEP_ALIVE_INTERVAL, LinkError, SilenceTimer, compute_silence_timeout};
use super::send_queue::SendQueue;
use super::stripes::provide_stripes;
use super::{LinkThreads, PEER_CHANNELS, get_channel_name};
use crate::context::Context;

const CONTROL_QUEUE_BYTES: usize = MAX_PEER_MESSAGE_BYTES;
const BULK_QUEUE_BYTES: usize = 4 * MAX_PEER_MESSAGE_BYTES;

/// A new batch up to this size shares one write with the vote vector that follows it. It delays that
/// vote vector by under 1 ms at 1 Gbit/s and 12 peers, and saves each side a system call.
const MAX_INLINE_BATCH_BYTES: usize = 8 << 10;

/// A longer attempt is reported, and the messages that wait for it are dropped. It goes on, since the
/// peer may be distant.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// After a partition, TCP's exponential back-off would keep a connection idle for about as long as
/// the partition lasted, whereas a new connection works at once. So one is dialled after this many
/// retransmission timeouts, or about 2 s. The host of a paused peer still acknowledges packets.
const MAX_TIMEOUT_COUNT: u8 = 3;

/// For a connection through a proxy, or without TCP's figures.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

pub struct OutboundLinks(Vec<Arc<OutboundLink>>);

pub struct OutboundLink {
    context: Arc<Context>,
    peer: NodeId,
    channel: Channel,
    pub queue: SendQueue,
    /// Ends the reconnect delay, once the peer is known to be running.
    pub reconnect_signal: Notify,
}

impl OutboundLinks {
    pub fn new(context: &Arc<Context>) -> Self {
        let mut links = Vec::new();
        for peer in context.cluster.committee().nodes() {
            for channel in PEER_CHANNELS.into_iter().filter(|_| peer != context.node) {
                let (name, capacity) = match channel {
                    Channel::Bulk => ("bulk_queue_bytes", BULK_QUEUE_BYTES),
                    _ => ("control_queue_bytes", CONTROL_QUEUE_BYTES),
                };

                links.push(Arc::new(OutboundLink {
                    context: context.clone(),
                    peer,
                    channel,
                    queue: SendQueue::new(context.metrics.limits.create_for(peer, name, capacity)),
                    reconnect_signal: Notify::new(),
                }));
            }
        }
        Self(links)
    }

    pub fn spawn_senders(&self, dialer: &Dialer, threads: &LinkThreads) {
        if let Err(error) = dimora_transport::check_bbr_support() {
            tracing::warn!(%error, "cannot use BBR, so packet loss will limit the links; load the kernel module tcp_bbr");
        }
        for link in &self.0 {
            let runtime = threads.select_runtime(link.peer, link.channel);
            runtime.spawn(link.clone().run(dialer.clone()));
        }
    }

    /// Returns `None` for this node itself.
    pub fn find_link(&self, peer: NodeId, channel: Channel) -> Option<&Arc<OutboundLink>> {
        self.0
            .iter()
            .find(|link| (link.peer, link.channel) == (peer, channel))
    }

    /// Encodes the message once and queues it for each recipient.
    pub fn send(&self, envelope: &Envelope) {
        let frame = Arc::new(encode(&envelope.message));
        let is_small_broadcast =
            envelope.recipient == Recipient::All && frame.len() <= MAX_INLINE_BATCH_BYTES;
        let channel = if envelope.message.is_bulk() && !is_small_broadcast {
            Channel::Bulk
        } else {
            Channel::Control
        };
        for link in self.0.iter().filter(|link| link.channel == channel) {
            if [Recipient::All, Recipient::Node(link.peer)].contains(&envelope.recipient) {
                link.queue.push(frame.clone());
            }
        }
    }
}

impl OutboundLink {
    async fn run(self: Arc<Self>, dialer: Dialer) {
        let mut reconnect_delay = MIN_RECONNECT_DELAY;
        let mut logged_cause = String::new();
        // It stays open until its successor has replaced it, or the peer could see this node as unreachable.
        let mut stalled_writer = None;
        loop {
            let endpoints = self.context.list_endpoints(self.peer);
            let endpoint = &endpoints[0];
            let result = self.connect(&dialer, &endpoints, &mut logged_cause).await;
            drop(stalled_writer.take());
            let error = match result {
                Err(error) => error,
                Ok(connection) => {
                    let connected_at = Instant::now();
                    let (error, writer) = self.use_connection(&dialer, connection, endpoint).await;
                    stalled_writer = matches!(error, LinkError::Stalled).then_some(writer);
                    if connected_at.elapsed() > MAX_RECONNECT_DELAY {
                        reconnect_delay = MIN_RECONNECT_DELAY;
                        logged_cause.clear();
                    }
                    error
                }
            };
            self.log_error(&error, endpoint, &mut logged_cause);
            // The minimum also applies after a signal, which the peer can send at will.
            sleep(MIN_RECONNECT_DELAY).await;
            let remaining_delay = reconnect_delay - MIN_RECONNECT_DELAY;
            let _ = timeout(remaining_delay, self.reconnect_signal.notified()).await;
            reconnect_delay = MAX_RECONNECT_DELAY.min(2 * reconnect_delay);
            self.queue.clear();
        }
    }

    async fn connect(
        &self,
        dialer: &Dialer,
        endpoints: &[Endpoint],
        logged_cause: &mut String,
    ) -> Result<Connection, LinkError> {
        // The peer sends only empty frames, so the frame limit is 0.
        let mut connect = pin!(dialer.connect_any(endpoints, self.channel, 0));
        loop {
            if let Ok(result) = timeout(CONNECT_TIMEOUT, &mut connect).await {
                return Ok(result?);
            }
            let error = LinkError::Silent(CONNECT_TIMEOUT);
            if self.context.list_endpoints(self.peer) != endpoints {
                return Err(error);
            }
            self.log_error(&error, &endpoints[0], logged_cause);
            self.queue.clear();
        }
    }

    fn log_error(&self, error: &LinkError, endpoint: &Endpoint, logged_cause: &mut String) {
        let cause = error.to_string();
        if cause != *logged_cause {
            let (peer, address) = (self.peer, &endpoint.address);
            let channel = get_channel_name(self.channel);
            tracing::warn!(%peer, address, channel, cause, "cannot send to a peer");
            *logged_cause = cause;
        }
    }

    async fn use_connection(
        &self,
        dialer: &Dialer,
        connection: Connection,
        endpoint: &Endpoint,
    ) -> (LinkError, StripedWriter) {
        // A link that works outlives a new address, which may be mistyped.
        let is_changed = |spec: &NodeSpec| spec.public_key != endpoint.key;
        let silence = SilenceTimer::default();
        let silence_timeout = compute_silence_timeout(SILENCE_TIMEOUT, connection.round_trip);
        (self.context.repair_inbox).set_round_trip(self.peer, connection.round_trip);
        let links = &self.context.metrics.links;
        let (stripe_sender, stripes) = oneshot::channel();
        let mut writer = StripedWriter::new(connection.writer);
        let stall_signal = Notify::new();
        let detect_stall = |sample: &TcpStatistics| {
            if sample.timeout_count >= MAX_TIMEOUT_COUNT {
                stall_signal.notify_one();
            }
        };
        let Err(error) = tokio::select! {
            result = self.write_frames(&mut writer, stripes) => result,
            never = provide_stripes(&self.context, dialer, self.peer, self.channel, stripe_sender) => match never {},
            result = read_keep_alives(connection.reader, &silence) => result,
            error = silence.wait_for_silence(silence_timeout) => Err(error),
            never = self.queue_keep_alives() => never,
            never = links.sample_connection(self.peer, self.channel, connection.tcp_addresses, detect_stall) => never,
            () = stall_signal.notified() => Err(LinkError::Stalled),
            () = self.context.wait_for_node_change(self.peer, is_changed) => Err(LinkError::PeerChanged),
        };
        (error, writer)
    }

    async fn write_frames(
        &self,
        writer: &mut StripedWriter,
        mut stripes: oneshot::Receiver<Vec<FrameWriter>>,
    ) -> Result<Infallible, LinkError> {
        loop {
            if let Ok(writers) = stripes.try_recv() {
                writer.start_striping(writers);
            }
            self.queue.fill_writer(writer).await;
            self.context
                .metrics
                .peer_sent_bytes
                .inc_by(writer.queued_bytes() as u64);
            writer.flush().await?;
        }
    }

    async fn queue_keep_alives(&self) -> Result<Infallible, LinkError> {
        loop {
            sleep(KEEP_ALIVE_INTERVAL).await;
            if self.queue.limit.usage() == 0 {
                self.queue.push(Arc::default());
            }
        }
    }
}

async fn read_keep_alives(
    mut reader: FrameReader,
    silence: &SilenceTimer,
) -> Result<Infallible, LinkError> {
    // It is well under the keep-alive interval, and keeps a flood of frames from costing CPU.
    const MIN_READ_INTERVAL: Duration = Duration::from_millis(50);
    loop {
        reader.read_frame().await?;
        silence.reset();
        sleep(MIN_READ_INTERVAL).await;
    }
}
