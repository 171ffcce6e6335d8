//! The accepting side of the handshake.

use std::any::Any;
use std::io;
use std::sync::Arc;

use dimora_types::{Digest, PublicKey};
use rustls::ServerConfig;
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::LazyConfigAcceptor;

use crate::connector::BoxedStream;
use crate::error::TransportError;
use crate::frame::Connection;
use crate::hello::{Channel, Hello, HelloResponse, Refusal, VersionRange};
use crate::tcp_options::set_tcp_options;
use crate::tls::{HandshakeSigner, PEER_PROTOCOL, build_server_config, parse_key};

#[derive(Clone)]
pub struct Acceptor {
    cluster_id: Digest,
    era_id: Digest,
    tls: Arc<ServerConfig>,
}

impl Acceptor {
    pub fn new(cluster_id: Digest, signer: Arc<dyn HandshakeSigner>) -> Self {
        Self {
            cluster_id,
            era_id: cluster_id,
            tls: build_server_config(signer),
        }
    }

    /// Accepts only peers that are in the era with this id.
    pub fn with_era(self, era_id: Digest) -> Self {
        Self { era_id, ..self }
    }

    /// Authenticates the dialer, and refuses it if its cluster or wire versions do not match. The
    /// caller applies a timeout.
    ///
    /// A dialer that does not claim to be a node waits for `client_turn` before any cryptography
    /// is spent on it. The claim is not authenticated, and decides nothing else.
    pub async fn accept(
        &self,
        socket: TcpStream,
        client_turn: impl Future<Output = ()>,
    ) -> Result<Incoming, TransportError> {
        set_tcp_options(&socket)?;
        let start =
            LazyConfigAcceptor::new(Default::default(), Box::new(socket) as BoxedStream).await?;
        let claims_to_be_node = (start.client_hello().alpn().into_iter().flatten())
            .any(|protocol| protocol == PEER_PROTOCOL);
        if !claims_to_be_node {
            client_turn.await;
        }
        let started_at = Instant::now();
        let stream = start.into_stream(self.tls.clone()).await?;
        let round_trip = started_at.elapsed();
        let key_info = stream
            .get_ref()
            .1
            .peer_certificates()
            .and_then(<[_]>::first);
        let key = key_info
            .ok_or(rustls::Error::NoCertificatesPresented)
            .and_then(|key_info| parse_key(key_info))
            .map_err(io::Error::other)?;
        let mut connection = Connection::new(stream.into());
        connection.round_trip = round_trip;
        let hello: Hello = connection.reader.read_message().await?;
        match self.check_hello(&hello) {
            Ok(version) => Ok(Incoming {
                key,
                channel: hello.channel,
                version,
                connection,
            }),
            Err(refusal) => Err(send_refusal(connection, refusal).await),
        }
    }

    fn check_hello(&self, hello: &Hello) -> HelloResponse {
        let version = VersionRange::get_supported(hello.channel).negotiate(hello.versions)?;
        let expected = hello.channel.select_id(self.cluster_id, self.era_id);
        if hello.cluster_id != expected {
            let offered = hello.cluster_id;
            return Err(Refusal::WrongCluster { offered, expected });
        }
        Ok(version)
    }
}

/// An authenticated connection that awaits authorization.
pub struct Incoming {
    /// The key whose possession the dialer has proved.
    pub key: PublicKey,
    pub channel: Channel,
    version: u16,
    connection: Connection,
}

impl Incoming {
    /// Completes the handshake. `max_frame_bytes` limits the frames that this side reads.
    ///
    /// The socket moves to the calling runtime, so that its traffic does not wake the thread that
    /// accepted it.
    pub async fn admit(self, max_frame_bytes: usize) -> Result<Connection, TransportError> {
        let mut connection = self
            .connection
            .replace_socket(register_with_current_runtime)?;
        connection
            .writer
            .write_message(&HelloResponse::Ok(self.version))
            .await?;
        Ok(connection.establish(self.version, self.channel, max_frame_bytes)?)
    }

    /// Sends `refusal`, closes the connection and returns the error to log.
    pub async fn refuse(self, refusal: Refusal) -> TransportError {
        send_refusal(self.connection, refusal).await
    }
}

async fn send_refusal(mut connection: Connection, refusal: Refusal) -> TransportError {
    // The refusal is the cause of the failure, whether or not the dialer receives it.
    let _ = connection
        .writer
        .write_message(&HelloResponse::Err(refusal.clone()))
        .await;
    TransportError::Refused(refusal)
}

fn register_with_current_runtime(socket: BoxedStream) -> io::Result<BoxedStream> {
    let socket: Box<dyn Any> = socket;
    let socket: Box<TcpStream> = socket
        .downcast()
        .expect("`Acceptor::accept` takes a TcpStream");
    Ok(Box::new(TcpStream::from_std(socket.into_std()?)?))
}
