//! The connections that peers dial, and over which this node receives.
//!
//! Two limits keep a flooding peer from occupying a thread. A link's window bounds its
//! messages in the core's inbox, so the links take turns. A link's CPU budget is charged with the
//! time that is spent on reading, decoding and handling its messages, whatever they hold.
//! At either limit the link is not read, and TCP pushes back on the sender.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::Input;
use dimora_service::TokenBucket;
use dimora_transport::{Channel, FrameReader, FrameWriter, Incoming, TransportError};
use dimora_types::{MAX_PEER_MESSAGE_BYTES, NodeId, NodeSpec, PeerMessage, decode};
use parking_lot::Mutex;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use super::cpu_time::measure_cpu_time;
use super::keep_alive::{KEEP_ALIVE_INTERVAL, LinkError, SilenceTimer, compute_silence_timeout};
use super::outbound::{OutboundLink, OutboundLinks};
use super::{PEER_CHANNELS, get_channel_name};
use crate::connection_pool::ConnectionPool;
use crate::context::Context;
use crate::monitor::limit::Limit;
use crate::pipeline::CoreEvent;

/// A link's window holds one largest message, or this many small ones.
const WINDOW_MESSAGE_COUNT: usize = 32;

/// The window of a link that has used more than [`BUSY_CPU_US`] of its burst. Its messages may each
/// cost a certificate check, and every message of a correct peer waits behind the whole window.
const BUSY_WINDOW_MESSAGE_COUNT: usize = 2;
const BUSY_CPU_US: f64 = 10_000.0;

/// The shares of the core thread that the links of f peers can take together.
const CONTROL_CPU_SHARE: f64 = 0.32;
const BULK_CPU_SHARE: f64 = 0.52;

/// The share of a `links` thread that the bulk links of f peers can take together, if they use none of the core.
const BULK_READ_CPU_SHARE: f64 = 0.9;

/// The CPU time that a link may use at once, for instance for its backlog after a pause.
const CPU_BURST_US: usize = 250_000;

/// Charged to a peer's links for each invalid message. A few do no harm, and a stream of them
/// leaves the peer a small fraction of its share.
const INVALID_MESSAGE_PENALTY: Duration = Duration::from_millis(20);

/// It is long, because a closed control connection tells the watchdog that the peer is unreachable,
/// and a paused master primary must be judged by the rules that have a cooldown (P4).
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct InboundLinks(Vec<Arc<InboundLink>>);

pub struct InboundLink {
    context: Arc<Context>,
    pub peer: NodeId,
    channel: Channel,
    reverse_link: Arc<OutboundLink>,
    /// Holds one connection, so that the peer's newest connection replaces its previous one.
    connections: ConnectionPool,
    window_bytes: Arc<Semaphore>,
    cpu_budget_us: Mutex<TokenBucket>,
    cpu_limit: Limit,
}

/// A message on its way to the core. It holds its part of the link's window until it is consumed.
pub struct Delivery {
    link: Arc<InboundLink>,
    message: PeerMessage,
    _window_permit: OwnedSemaphorePermit,
}

impl Delivery {
    /// Passes the message to `handle_input`, and charges the link with the CPU time of the call.
    pub fn consume(self, handle_input: impl FnOnce(Input)) {
        let input = Input::Message {
            from: self.link.peer,
            message: self.message,
        };
        let ((), cpu_time) = measure_cpu_time(|| handle_input(input));
        self.link.charge_cpu(cpu_time);
    }
}

/// Returns one link's budget in microseconds, so that `max_faulty` links together get `cpu_share`.
fn create_cpu_budget(cpu_share: f64, max_faulty: usize, now: Instant) -> TokenBucket {
    let cpu_us_per_s = 1e6 * cpu_share / max_faulty as f64;
    TokenBucket::new(cpu_us_per_s, CPU_BURST_US as f64, now)
}

impl InboundLinks {
    pub fn new(context: &Arc<Context>, outbound: &OutboundLinks) -> Self {
        let (committee, limits) = (context.cluster.committee(), &context.metrics.limits);
        let create_link = |peer, channel| {
            let reverse_link = outbound.find_link(peer, channel)?.clone();
            let (connections_name, cpu_name, cpu_share) = match channel {
                Channel::Bulk => ("bulk_connections", "bulk_cpu_us", BULK_CPU_SHARE),
                _ => ("control_connections", "control_cpu_us", CONTROL_CPU_SHARE),
            };
            let cpu_budget_us =
                create_cpu_budget(cpu_share, committee.max_faulty(), Instant::now());
            Some(Arc::new(InboundLink {
                context: context.clone(),
                peer,
                channel,
                reverse_link,
                connections: ConnectionPool::new(limits.create_for(peer, connections_name, 1)),
                window_bytes: Arc::new(Semaphore::new(MAX_PEER_MESSAGE_BYTES)),
                cpu_budget_us: cpu_budget_us.into(),
                cpu_limit: limits.create_for(peer, cpu_name, CPU_BURST_US),
            }))
        };
        let pairs = committee
            .nodes()
            .flat_map(|peer| PEER_CHANNELS.map(|channel| (peer, channel)));
        Self(
            pairs
                .filter_map(|(peer, channel)| create_link(peer, channel))
                .collect(),
        )
    }

    pub fn penalize_peer(&self, peer: NodeId) {
        for link in self.0.iter().filter(|link| link.peer == peer) {
            link.charge_cpu(INVALID_MESSAGE_PENALTY);
        }
    }

    /// Returns the link that `incoming` is authorized for, if its key is that of another node.
    pub fn find_link(&self, incoming: &Incoming) -> Option<Arc<InboundLink>> {
        let is_match = |link: &&Arc<InboundLink>| {
            link.channel == incoming.channel
                && link.context.get_endpoint(link.peer).key == incoming.key
        };
        self.0.iter().find(is_match).cloned()
    }
}

impl InboundLink {
    /// Must run on the thread that [`super::LinkThreads`] selects.
    pub async fn serve_connection(self: Arc<Self>, incoming: Incoming) {
        let slot = self.connections.insert();
        // After an eviction, the connection that replaced this one reports the link's state.
        if let Some(Err(error)) = slot.run_until_evicted(self.use_connection(incoming)).await {
            let channel = get_channel_name(self.channel);
            tracing::warn!(peer = %self.peer, channel, %error, "a peer's connection has closed");
            self.report_state(false);
        }
    }

    fn report_state(&self, is_connected: bool) {
        if self.channel == Channel::Control {
            self.context.send_input(Input::Link {
                peer: self.peer,
                is_connected,
            });
        }
    }

    async fn use_connection(self: &Arc<Self>, incoming: Incoming) -> Result<Infallible, LinkError> {
        let key = incoming.key;
        let is_changed = move |spec: &NodeSpec| spec.public_key != key;
        let connection = incoming.admit(MAX_PEER_MESSAGE_BYTES).await?;
        tracing::info!(peer = %self.peer, channel = get_channel_name(self.channel), "a peer has connected");
        self.report_state(true);
        self.reverse_link.reconnect_signal.notify_one();
        let silence = SilenceTimer::default();
        let silence_timeout = compute_silence_timeout(SILENCE_TIMEOUT, connection.round_trip);
        let mut read_messages = pin!(self.read_messages(connection.reader, &silence));
        let metered_reads =
            std::future::poll_fn(|waker| self.measure_read(|| read_messages.as_mut().poll(waker)));
        tokio::select! {
                    result = metered_reads => result,
                    result = write_keep_alives(connection.writer) => result,
                    error = silence.wait_for_silence(silence_timeout) => Err(error),
                    () = self.context.wait_for_node_change(self.peer, is_changed) => Err(LinkError::PeerChanged),
        }
    }

    async fn read_messages(
        self: &Arc<Self>,
        mut reader: FrameReader,
        silence: &SilenceTimer,
    ) -> Result<Infallible, LinkError> {
        loop {
            let debt = self.charge_cpu(Duration::ZERO);
            if !debt.is_zero() {
                self.cpu_limit.record_hit();
                sleep(debt).await;
            }
            let frame = reader.read_frame_with_progress(|| silence.reset()).await?;
            silence.reset();
            self.context
                .metrics
                .peer_received_bytes
                .inc_by(frame.len() as u64);
            let window_cost = frame
                .len()
                .max(MAX_PEER_MESSAGE_BYTES / self.get_window_message_count());
            let permit = self
                .window_bytes
                .clone()
                .acquire_many_owned(window_cost as u32)
                .await;
            let _window_permit = permit.expect("the semaphore is never closed");
            if !frame.is_empty() {
                let message = decode(frame).map_err(TransportError::from)?;
                self.context
                    .repair_inbox
                    .offer_message(self.peer, &message, frame.len());
                self.context
                    .metrics
                    .service
                    .offer_message(self.peer, &message);
                let delivery = Delivery {
                    link: self.clone(),
                    message,
                    _window_permit,
                };
                self.context.send_to_core(CoreEvent::Message(delivery));
            }
        }
    }

    fn get_window_message_count(&self) -> usize {
        if self.cpu_budget_us.lock().used_tokens() > BUSY_CPU_US {
            BUSY_WINDOW_MESSAGE_COUNT
        } else {
            WINDOW_MESSAGE_COUNT
        }
    }

    fn measure_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let (result, cpu_time) = measure_cpu_time(read);
        self.charge_cpu(match self.channel {
            Channel::Bulk => cpu_time.mul_f64(BULK_CPU_SHARE / BULK_READ_CPU_SHARE),
            _ => cpu_time,
        });
        result
    }

    /// Returns the time for which the link must not be read.
    fn charge_cpu(&self, cpu_time: Duration) -> Duration {
        let mut budget = self.cpu_budget_us.lock();
        let debt = budget.charge(cpu_time.as_secs_f64() * 1e6, Instant::now());
        self.cpu_limit.set_usage(budget.used_tokens() as usize);
        debt
    }
}

async fn write_keep_alives(mut writer: FrameWriter) -> Result<Infallible, LinkError> {
    loop {
        sleep(KEEP_ALIVE_INTERVAL).await;
        writer.queue_frame(&[]);
        writer.flush().await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f_flooding_links_get_their_share_in_a_cluster_of_any_size() {
        for max_faulty in 1..=10 {
            let now = Instant::now();
            let mut budget = create_cpu_budget(CONTROL_CPU_SHARE, max_faulty, now);
            assert!(budget.charge(250_000.0, now).is_zero());
            let debt = budget.charge(320_000.0, now);
            assert!((debt.as_secs_f64() - max_faulty as f64).abs() < 1e-6);
        }
    }
}
