//! The parameters of both ends of a QUIC connection.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{MAX_PEER_MESSAGE_BYTES, PublicKey};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionId, EndpointConfig, MtuDiscoveryConfig,
    ServerConfig, TransportConfig,
};

use super::congestion::PathSignals;
use super::listener::Ticket;
use super::parity::MAX_MEMBER_BYTES;
use crate::hello::Channel;
use crate::tls::{HandshakeSigner, PEER_PROTOCOL, build_client_config, build_server_config};

/// The two bulk streams can take only half of the connection's window, so votes pass while those are
/// not read.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;
const MAX_STREAM_COUNT: u32 = 256;

/// The limit on the incomplete messages that have been read from all vote streams.
pub(super) const MAX_PARTIAL_VOTE_BYTES: usize = 2 * MAX_PEER_MESSAGE_BYTES;

pub(super) const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);

/// The receiver sends no data that could carry its acknowledgements, so it sends few of them: after
/// this many packets or this delay, and at once after a gap.
const ACK_PACKET_COUNT: u32 = 8;
const MAX_ACK_DELAY: Duration = Duration::from_millis(25);

/// A packet counts as lost once it is this many packets or round trips late. The defaults of 3 and
/// 1.125 would take a reordering by 10 ms for loss.
const LOSS_PACKET_THRESHOLD: u32 = 16;
const LOSS_TIME_THRESHOLD: f32 = 1.25;

/// A node's key, prepared for both ends of QUIC connections.
#[derive(Clone)]
pub struct QuicIdentity {
    signer: Arc<dyn HandshakeSigner>,
    server_config: ServerConfig,
}

impl QuicIdentity {
    pub fn new(signer: Arc<dyn HandshakeSigner>) -> Self {
        let mut tls = build_server_config(signer.clone());
        tls.alpn_protocols.push(PEER_PROTOCOL.to_vec());
        let tls = QuicServerConfig::try_from(tls).expect("the provider has AES-128-GCM");
        let mut server_config = ServerConfig::with_crypto(Arc::new(tls));
        server_config.migration(false);
        Self {
            signer,
            server_config,
        }
    }

    pub(super) fn build_server_config(&self, signals: Arc<PathSignals>) -> ServerConfig {
        let mut transport = build_common_config(signals);
        transport
            .max_concurrent_uni_streams(MAX_STREAM_COUNT.into())
            .stream_receive_window(STREAM_WINDOW_BYTES.into())
            .receive_window(CONNECTION_WINDOW_BYTES.into())
            .mtu_discovery_config(None);
        let mut config = self.server_config.clone();
        config.transport_config(Arc::new(transport));
        config
    }

    pub(super) fn build_client_config(
        &self,
        server_key: PublicKey,
        ticket: Ticket,
        signals: Arc<PathSignals>,
    ) -> ClientConfig {
        let tls = build_client_config(self.signer.clone(), server_key, Channel::Control);
        let tls = QuicClientConfig::try_from(tls).expect("the provider has AES-128-GCM");
        let mut acks = AckFrequencyConfig::default();
        acks.ack_eliciting_threshold((ACK_PACKET_COUNT - 1).into())
            .max_ack_delay(Some(MAX_ACK_DELAY))
            .reordering_threshold(1u32.into());
        let mut mtu_discovery = MtuDiscoveryConfig::default();
        mtu_discovery.upper_bound(MAX_MEMBER_BYTES as u16);
        let mut transport = build_common_config(signals);
        transport
            .ack_frequency_config(Some(acks))
            .packet_threshold(LOSS_PACKET_THRESHOLD)
            .time_threshold(LOSS_TIME_THRESHOLD)
            .send_fairness(false)
            .mtu_discovery_config(Some(mtu_discovery));
        let mut config = ClientConfig::new(Arc::new(tls));
        config
            .transport_config(Arc::new(transport))
            .initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&ticket)));
        config
    }
}

/// Bit 6 of the first byte stays set, since it tells a packet from a parity datagram.
pub(super) fn build_endpoint_config() -> Arc<EndpointConfig> {
    let mut config = EndpointConfig::default();
    config.grease_quic_bit(false);
    Arc::new(config)
}

/// It lets the other end send nothing. There is no idle timeout, since the TCP link has one.
fn build_common_config(signals: Arc<PathSignals>) -> TransportConfig {
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(0u32.into())
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(None)
        .congestion_controller_factory(signals)
        .initial_rtt(INITIAL_ROUND_TRIP);
    transport
}
