//! The connections that peers dial, and over which this node receives.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::Input;
use dimora_storage::hash_many;
use dimora_transport::{
    Channel, FrameReader, FrameWriter, Incoming, START_FRAME, StripedReader, TransportError,
};
use dimora_types::{
    DecodeError, MAX_PEER_MESSAGE_BYTES, NodeId, NodeSpec, PeerMessage, SignedBatch, decode,
};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use super::keep_alive::{KEEP_ALIVE_INTERVAL, LinkError, SilenceTimer, compute_silence_timeout};
use super::link_budget::{Delivery, LinkBudget};
use super::outbound::{OutboundLink, OutboundLinks};
use super::stripes::WaitingStripes;
use super::{PEER_CHANNELS, get_channel_name};
use crate::connection_pool::ConnectionPool;
use crate::context::Context;
use crate::pipeline::CoreEvent;

/// Charged to a peer's links for each invalid message. A few do no harm, and a stream of them
/// leaves the peer a small fraction of its share.
const INVALID_MESSAGE_PENALTY: Duration = Duration::from_millis(20);

/// A wake-up of the core costs little beside a batch of this size, so it need not wait for the next poll.
const MIN_WAKING_FRAME_BYTES: usize = 32 << 10;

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
    stripes: WaitingStripes,
    budget: Arc<LinkBudget>,
}

impl InboundLinks {
    pub fn new(context: &Arc<Context>, outbound: &OutboundLinks) -> Self {
        let (committee, limits) = (context.cluster.committee(), &context.metrics.limits);
        let create_link = |peer, channel| {
            let reverse_link = outbound.find_link(peer, channel)?.clone();
            let connections_name = match channel {
                Channel::Bulk => "bulk_connections",
                _ => "control_connections",
            };
            Some(Arc::new(InboundLink {
                context: context.clone(),
                peer,
                channel,
                reverse_link,
                connections: ConnectionPool::new(limits.create_for(peer, connections_name, 1)),
                stripes: WaitingStripes::default(),
                budget: Arc::new(LinkBudget::new(
                    peer,
                    channel,
                    committee.max_faulty(),
                    limits,
                )),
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
            link.budget.charge_cpu(INVALID_MESSAGE_PENALTY);
        }
    }

    /// Returns the link that `incoming` is authorized for, if its key is that of another node.
    pub fn find_link(&self, incoming: &Incoming) -> Option<Arc<InboundLink>> {
        let is_match = |link: &&Arc<InboundLink>| {
            link.channel == incoming.channel.get_base()
                && link.context.get_endpoint(link.peer).key == incoming.key
        };
        self.0.iter().find(is_match).cloned()
    }
}

impl InboundLink {
    /// Must run on the thread that [`super::LinkThreads`] selects. `permit` is the connection's part of
    /// the socket budget.
    pub async fn serve_connection(
        self: Arc<Self>,
        incoming: Incoming,
        permit: OwnedSemaphorePermit,
    ) {
        if let Channel::Stripe { index, .. } = incoming.channel {
            let admission = (self.stripes).admit_stripe(&self.context, incoming, index, permit);
            if let Err(error) = admission.await {
                tracing::warn!(peer = %self.peer, index, %error, "cannot add a connection to a peer's link");
            }
            return;
        }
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

    async fn use_connection(&self, incoming: Incoming) -> Result<Infallible, LinkError> {
        let key = incoming.key;
        let is_changed = move |spec: &NodeSpec| spec.public_key != key;
        let connection = incoming.admit(MAX_PEER_MESSAGE_BYTES).await?;
        tracing::info!(peer = %self.peer, channel = get_channel_name(self.channel), "a peer has connected");
        self.report_state(true);
        self.reverse_link.reconnect_signal.notify_one();
        let silence = SilenceTimer::default();
        let silence_timeout = compute_silence_timeout(SILENCE_TIMEOUT, connection.round_trip);
        let mut read_messages = pin!(self.read_messages(connection.reader, &silence));
        let metered_reads = std::future::poll_fn(|waker| {
            self.budget
                .measure_read(|| read_messages.as_mut().poll(waker))
        });
        tokio::select! {
                    result = metered_reads => result,
                    result = write_keep_alives(connection.writer) => result,
                    error = silence.wait_for_silence(silence_timeout) => Err(error),
                    () = self.context.wait_for_node_change(self.peer, is_changed) => Err(LinkError::PeerChanged),
        }
    }

    async fn read_messages(
        &self,
        reader: FrameReader,
        silence: &SilenceTimer,
    ) -> Result<Infallible, LinkError> {
        let mut reader = StripedReader::new(reader, MAX_PEER_MESSAGE_BYTES);
        let mut _stripe_permits;
        loop {
            self.budget.wait_for_cpu().await;
            let frame = reader.read_frame(|| silence.reset()).await?;
            silence.reset();
            if frame == START_FRAME {
                let stripes = self.stripes.take_stripes().await;
                let (readers, permits) = stripes.ok_or(LinkError::MissingStripe)?;
                reader.start_striping(readers);
                _stripe_permits = permits;
                continue;
            }
            self.context
                .metrics
                .peer_received_bytes
                .inc_by(frame.len() as u64);
            let _window_permit = self.budget.reserve_window(frame.len()).await;
            if !frame.is_empty() {
                let message = decode_message(frame).map_err(TransportError::from)?;
                self.context
                    .repair_inbox
                    .offer_message(self.peer, &message, frame.len());
                self.context
                    .metrics
                    .service
                    .offer_message(self.peer, &message);
                let delivery = Delivery {
                    budget: self.budget.clone(),
                    message,
                    _window_permit,
                };
                self.context.send_to_core(CoreEvent::Message(delivery));
                if frame.len() >= MIN_WAKING_FRAME_BYTES {
                    self.context.wake_core();
                }
            }
        }
    }
}

/// Equals [`decode`], and hashes the requests of a batch with SIMD.
fn decode_message(frame: &[u8]) -> Result<PeerMessage, DecodeError> {
    const BATCH_TAG: u8 = 0;
    match frame {
        [BATCH_TAG, batch @ ..] => Ok(PeerMessage::Batch(
            SignedBatch::decode_with(batch, hash_many)?.into(),
        )),
        _ => decode(frame),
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
    use dimora_ledger::testing::{TestCluster, derive_test_key};
    use dimora_types::{
        BankId, Batch, Decision, Operation, Resolution, Signed, Submitter, Timestamp, Tip,
        TransferId, TransferKey, encode,
    };

    use super::*;

    /// Its requests have several lengths, of which some fill the SIMD lanes and one is too long for them.
    fn encode_batch(request_count: u32) -> Vec<u8> {
        let cluster = TestCluster::new(4, 1);
        let sign_request = |index: u32| {
            let resolution = Resolution {
                key: TransferKey {
                    payer: BankId(index),
                    id: TransferId([7; 16]),
                },
                created_at: Timestamp(5),
                decision: Decision::Accept,
            };
            let item_count = [1, 2, 1, 3, 1, 2, 30][index as usize % 7];
            let operation = Operation::Resolve(vec![resolution; item_count]);
            cluster.sign_request(Submitter::Bank(BankId(index % 3 + 1)), &operation)
        };
        let requests = (0..request_count).map(sign_request).collect();
        let batch = Batch::new(NodeId(1), Tip::GENESIS, Timestamp(5), requests);
        let key = derive_test_key(Submitter::Node(NodeId(1)));
        let batch = Signed::sign(batch, NodeId(1), &key, cluster.file.era_id());
        encode(&PeerMessage::Batch(batch.into()))
    }

    fn assert_same_decoding(frame: &[u8]) {
        let [actual, expected] = [decode_message(frame), decode(frame)].map(|it| match it {
            Ok(PeerMessage::Batch(batch)) => Some((batch.requests().to_vec(), batch)),
            _ => None,
        });
        assert_eq!(actual, expected);
    }

    #[test]
    fn batch_is_decoded_as_by_the_general_decoder() {
        for request_count in [0, 1, 17, 400] {
            let frame = encode_batch(request_count);
            assert!(decode_message(&frame).is_ok());
            assert_same_decoding(&frame);
            assert_same_decoding(&[&frame[..], &[0]].concat());
        }
        let frame = encode_batch(3);
        for index in 0..frame.len() {
            assert_same_decoding(&frame[..index]);
            let mut altered = frame.clone();
            altered[index] ^= 0x81;
            assert_same_decoding(&altered);
        }
    }
}
