//! The connecting side of the handshake.

use std::net::Ipv4Addr;
use std::sync::Arc;

use dimora_types::{Digest, NodeId, PublicKey};
use rustls::pki_types::ServerName;
use tokio_rustls::TlsConnector;

use crate::connector::{BoxedStream, Connector};
use crate::error::TransportError;
use crate::frame::Connection;
use crate::hello::{Channel, Hello, HelloResponse, VersionRange};
use crate::tls::{HandshakeSigner, build_client_config};

/// A node to connect to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub node: NodeId,
    /// `host:port`.
    pub address: String,
    /// The key whose possession the node must prove.
    pub key: PublicKey,
}

#[derive(Clone)]
pub struct Dialer {
    cluster_id: Digest,
    era_id: Digest,
    signer: Arc<dyn HandshakeSigner>,
    connector: Arc<dyn Connector>,
    versions: Option<VersionRange>,
    has_peer_priority: bool,
}

impl Dialer {
    /// An observer without a registered key passes a newly generated one as `signer`.
    pub fn new(
        cluster_id: Digest,
        signer: Arc<dyn HandshakeSigner>,
        connector: Arc<dyn Connector>,
    ) -> Self {
        Self {
            cluster_id,
            era_id: cluster_id,
            signer,
            connector,
            versions: None,
            has_peer_priority: false,
        }
    }

    /// Links only with peers that are in the era with this id.
    pub fn with_era(self, era_id: Digest) -> Self {
        Self { era_id, ..self }
    }

    /// Offers `versions` instead of [`VersionRange::get_supported`].
    pub fn with_versions(self, versions: VersionRange) -> Self {
        Self {
            versions: Some(versions),
            ..self
        }
    }

    /// Claims to be a node on [`Channel::Client`] too, so the acceptor applies a peer's priority and
    /// handshake timeout.
    pub fn with_peer_priority(self) -> Self {
        Self {
            has_peer_priority: true,
            ..self
        }
    }

    /// Connects in three round trips. `max_frame_bytes` limits the frames that this side reads.
    /// The caller applies a timeout.
    pub async fn connect(
        &self,
        endpoint: &Endpoint,
        channel: Channel,
        max_frame_bytes: usize,
    ) -> Result<Connection, TransportError> {
        self.connect_with_progress(endpoint, channel, max_frame_bytes, |_| {})
            .await
    }

    /// Like [`Self::connect`], and calls `report_progress` after the first and the second round trip.
    /// Its argument is true once the node has proved its key.
    pub async fn connect_with_progress(
        &self,
        endpoint: &Endpoint,
        channel: Channel,
        max_frame_bytes: usize,
        report_progress: impl Fn(bool),
    ) -> Result<Connection, TransportError> {
        let socket = self.connector.connect(endpoint, channel).await?;
        report_progress(false);
        let connection = self.start_tls(socket, endpoint, channel).await?;
        report_progress(true);
        self.exchange_hello(connection, channel, max_frame_bytes)
            .await
    }

    /// The node has proved its key after this, but has not yet admitted the connection.
    pub(crate) async fn open_tls(
        &self,
        endpoint: &Endpoint,
        channel: Channel,
    ) -> Result<Connection, TransportError> {
        let socket = self.connector.connect(endpoint, channel).await?;
        self.start_tls(socket, endpoint, channel).await
    }

    async fn start_tls(
        &self,
        socket: BoxedStream,
        endpoint: &Endpoint,
        channel: Channel,
    ) -> Result<Connection, TransportError> {
        let claimed_channel = match self.has_peer_priority {
            true => Channel::Control,
            false => channel,
        };
        let tls = TlsConnector::from(build_client_config(
            self.signer.clone(),
            endpoint.key,
            claimed_channel,
        ));
        // The pinned key identifies the server, so the name is neither sent nor checked.
        let unused_name = ServerName::from(std::net::IpAddr::from(Ipv4Addr::UNSPECIFIED));
        let tcp_addresses = self.connector.find_tcp_addresses(&socket);
        let mut connection = Connection::new(tls.connect(unused_name, socket).await?.into());
        connection.tcp_addresses = tcp_addresses;
        Ok(connection)
    }

    pub(crate) async fn exchange_hello(
        &self,
        mut connection: Connection,
        channel: Channel,
        max_frame_bytes: usize,
    ) -> Result<Connection, TransportError> {
        let versions = self
            .versions
            .unwrap_or(VersionRange::get_supported(channel));
        let hello = Hello {
            versions,
            cluster_id: channel.select_id(self.cluster_id, self.era_id),
            channel,
        };
        connection.writer.write_message(&hello).await?;
        let response: HelloResponse = connection.reader.read_message().await?;
        let version = response
            .and_then(|version| {
                VersionRange {
                    oldest: version,
                    newest: version,
                }
                .negotiate(versions)
            })
            .map_err(TransportError::Refused)?;
        Ok(connection.establish(version, channel, max_frame_bytes)?)
    }
}
