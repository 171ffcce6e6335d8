//! The connections that peers dial, and over which this node receives.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Input;
use dimora_transport::{
    Channel, FrameReader, FrameWriter, Incoming, QuicIdentity, QuicListeners, QuicReceiver,
};
use dimora_types::{MAX_PEER_MESSAGE_BYTES, NodeId, NodeSpec};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::get_channel_name;
use super::intake::Intake;
use super::keep_alive::{KEEP_ALIVE_INTERVAL, LinkError, SilenceTimer};
use super::outbound::OutboundLinks;
use super::outbound_link::OutboundLink;
use super::quic_inbound::receive_over_quic;
use crate::config::NodeConfig;
use crate::connection_pool::ConnectionPool;
use crate::core_inbox::CoreInbox;
use crate::cpu_budget::CpuBudget;
use crate::membership::Membership;
use crate::monitor::metrics::Metrics;

/// The share of the core thread that the bulk links of f peers can take together.
const BULK_CPU_SHARE: f64 = 0.52;

/// The CPU time that a link may use at once, for instance for its backlog after a pause.
const CPU_BURST_US: usize = 250_000;

/// Charged to a peer's links for each invalid message. A few do no harm, and a stream of them
/// leaves the peer a small fraction of its share.
const INVALID_MESSAGE_PENALTY: Duration = Duration::from_millis(20);

/// It is long, because a closed control connection tells the watchdog that the peer is unreachable,
/// and a paused master primary must be evaluated by the rules that have a cooldown (P4).
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct InboundLinks(Vec<Arc<InboundLink>>);

pub struct InboundLink {
    membership: Arc<Membership>,
    core: CoreInbox,
    peer: NodeId,
    reverse_link: Arc<OutboundLink>,
    /// `None` if this node is configured for TCP.
    quic: Option<Arc<(QuicIdentity, QuicListeners)>>,
    control: InboundChannel,
    bulk: InboundChannel,
}

struct InboundChannel {
    /// Holds one connection, so that the peer's newest connection replaces its previous one.
    connections: ConnectionPool,
    intake: Intake,
}

impl InboundLinks {
    pub fn new(
        membership: &Arc<Membership>,
        metrics: &Arc<Metrics>,
        core: &CoreInbox,
        outbound: &OutboundLinks,
        config: &NodeConfig,
        accept_runtime: &Handle,
    ) -> Self {
        let (committee, limits) = (membership.cluster.committee(), &metrics.limits);
        let identity = config.peer_transport.create_quic_identity(&config.key);
        let quic = identity.map(|it| Arc::new((it, QuicListeners::new(accept_runtime.clone()))));
        let create_channel = |peer, connections_name, cpu_name, cpu_share: f64| {
            let cpu_us_per_s = 1e6 * cpu_share / committee.max_faulty() as f64;
            let cpu_limit = limits.create_for(peer, cpu_name, CPU_BURST_US);
            InboundChannel {
                connections: ConnectionPool::new(limits.create_for(peer, connections_name, 1)),
                intake: Intake {
                    peer,
                    metrics: metrics.clone(),
                    core: core.clone(),
                    window_bytes: Arc::new(Semaphore::new(MAX_PEER_MESSAGE_BYTES)),
                    cpu_budget: Arc::new(CpuBudget::new(cpu_us_per_s, cpu_limit)),
                },
            }
        };
        let control_share = config.control_cpu_share;
        let create_link = |peer| {
            Some(Arc::new(InboundLink {
                reverse_link: outbound.find_link(peer)?.clone(),
                membership: membership.clone(),
                core: core.clone(),
                peer,
                quic: quic.clone(),
                control: create_channel(
                    peer,
                    "control_connections",
                    "control_cpu_us",
                    control_share,
                ),
                bulk: create_channel(peer, "bulk_connections", "bulk_cpu_us", BULK_CPU_SHARE),
            }))
        };
        Self(committee.nodes().filter_map(create_link).collect())
    }

    pub fn penalize_peer(&self, peer: NodeId) {
        let links = self.0.iter().filter(|link| link.peer == peer);
        for channel in links.flat_map(|link| [&link.control, &link.bulk]) {
            channel.intake.cpu_budget.charge(INVALID_MESSAGE_PENALTY);
        }
    }

    /// Returns the link that `incoming` is authorized for, if its key is that of another node.
    pub fn find_link(&self, incoming: &Incoming) -> Option<Arc<InboundLink>> {
        let is_match =
            |link: &&Arc<InboundLink>| link.membership.get_endpoint(link.peer).key == incoming.key;
        self.0.iter().find(is_match).cloned()
    }
}

impl InboundLink {
    /// Must run on the core thread.
    pub async fn serve_connection(self: Arc<Self>, incoming: Incoming) {
        let channel = incoming.channel;
        let inbound = match channel {
            Channel::Bulk => &self.bulk,
            _ => &self.control,
        };
        let slot = inbound.connections.insert();
        let serve = self.use_connection(incoming, &inbound.intake);
        // After an eviction, the connection that replaced this one reports the link's state.
        if let Some(Err(error)) = slot.run_until_evicted(serve).await {
            let name = get_channel_name(channel);
            tracing::warn!(peer = %self.peer, channel = name, %error, "a peer's connection has closed");
            self.report_state(channel, false);
        }
    }

    fn report_state(&self, channel: Channel, is_connected: bool) {
        if channel == Channel::Control {
            self.core.send_input(Input::Link {
                peer: self.peer,
                is_connected,
            });
        }
    }

    async fn use_connection(
        &self,
        incoming: Incoming,
        intake: &Intake,
    ) -> Result<Infallible, LinkError> {
        let (key, channel) = (incoming.key, incoming.channel);
        let is_changed = move |spec: &NodeSpec| spec.public_key != key;
        let quic = self.listen_for_quic(&incoming).map(Mutex::new);
        let connection = incoming.admit(MAX_PEER_MESSAGE_BYTES).await?;
        tracing::info!(peer = %self.peer, channel = get_channel_name(channel), "a peer has connected");
        self.report_state(channel, true);
        self.reverse_link.reconnect_signal.notify_one();
        let silence = SilenceTimer::default();
        let mut tcp_reads = pin!(read_messages(connection.reader, intake, &silence));
        let tcp_reads = poll_fn(|context| {
            intake
                .cpu_budget
                .measure(|| tcp_reads.as_mut().poll(context))
        });
        let quic_reads = async {
            match &quic {
                Some(quic) => receive_over_quic(quic, intake, &self.bulk.intake, &silence).await,
                None => pending().await,
            }
        };
        tokio::select! {
            biased;
            () = self.membership.wait_for_node_change(self.peer, is_changed) => Err(LinkError::PeerChanged),
            result = write_keep_alives(connection.writer, quic.as_ref()) => result,
            error = silence.wait_for_silence(SILENCE_TIMEOUT) => Err(error),
            result = tcp_reads => result,
            result = quic_reads => result,
        }
    }

    fn listen_for_quic(&self, incoming: &Incoming) -> Option<QuicReceiver> {
        let quic = self.quic.as_deref();
        let (identity, listeners) = quic.filter(|_| incoming.channel == Channel::Control)?;
        let (peer, address) = (self.peer, incoming.local_address);
        let log_error = |error: &std::io::Error| {
            tracing::warn!(%peer, %address, %error, "cannot listen on UDP, so the peer's link uses TCP");
        };
        let receiver = QuicReceiver::listen(identity, listeners, address, incoming.key);
        receiver.inspect_err(log_error).ok()
    }
}

async fn read_messages(
    mut reader: FrameReader,
    intake: &Intake,
    silence: &SilenceTimer,
) -> Result<Infallible, LinkError> {
    loop {
        intake.wait_for_budget().await;
        let frame = reader.read_frame().await?;
        silence.reset();
        intake.deliver_frame(frame).await?;
    }
}

async fn write_keep_alives(
    mut writer: FrameWriter,
    quic: Option<&Mutex<QuicReceiver>>,
) -> Result<Infallible, LinkError> {
    loop {
        let ticket = quic.map(|receiver| receiver.lock().get_ticket());
        writer.queue_frame(ticket.as_slice().as_flattened());
        writer.flush().await?;
        sleep(KEEP_ALIVE_INTERVAL).await;
    }
}
