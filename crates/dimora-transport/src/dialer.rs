//! The connecting side of the handshake.

use std::net::Ipv4Addr;
use std::sync::Arc;

use dimora_types::{Digest, NodeId, PublicKey};
use rustls::pki_types::ServerName;
use tokio_rustls::TlsConnector;

use crate::connector::Connector;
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
    signer: Arc<dyn HandshakeSigner>,
    connector: Arc<dyn Connector>,
    versions: Option<VersionRange>,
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
            signer,
            connector,
            versions: None,
        }
    }

    /// Offers `versions` instead of [`VersionRange::get_supported`].
    pub fn with_versions(self, versions: VersionRange) -> Self {
        Self {
            versions: Some(versions),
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
        let connection = self.open_tls(endpoint, channel).await?;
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
        let tls = TlsConnector::from(build_client_config(
            self.signer.clone(),
            endpoint.key,
            channel,
        ));
        // The pinned key identifies the server, so the name is neither sent nor checked.
        let unused_name = ServerName::from(std::net::IpAddr::from(Ipv4Addr::UNSPECIFIED));
        Ok(Connection::new(
            tls.connect(unused_name, socket).await?.into(),
        ))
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
            cluster_id: self.cluster_id,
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
