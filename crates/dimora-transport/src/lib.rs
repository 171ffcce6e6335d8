//! Authenticated, encrypted and framed connections between nodes, and from banks to nodes.
//!
//! A connection is established in three steps:
//!
//! 1. A [`Connector`] opens a byte stream, normally TCP.
//! 2. TLS 1.3 proves each side's Ed25519 key (RFC 7250 raw public keys; there is no certificate
//!    authority). The [`Dialer`] requires the key that the cluster file pins.
//! 3. The dialer names the cluster, the [`Channel`] and its wire versions. The [`Acceptor`]'s
//!    caller admits the connection, or refuses it with a [`Refusal`] that names the cause.
//!
//! From then on both sides exchange length-prefixed frames of bounded size.

mod acceptor;
mod addresses;
mod connector;
mod dialer;
mod error;
mod frame;
mod hello;
mod resolver;
mod stripes;
mod tcp_options;
mod tcp_statistics;
mod tls;
mod updates;

pub use acceptor::{Acceptor, Incoming};
pub use addresses::{MAX_PEER_ROUND_TRIP, race_attempts};
pub use connector::{BoxedStream, ByteStream, ConnectFuture, Connector, TcpConnector};
pub use dialer::{Dialer, Endpoint};
pub use error::TransportError;
pub use frame::{Connection, FrameReader, FrameWriter};
pub use hello::{Channel, Refusal, VersionRange};
pub use stripes::{CHUNK_BYTES, START_FRAME, STRIPE_COUNT, StripedReader, StripedWriter};
pub use tcp_options::check_bbr_support;
pub use tcp_statistics::{TcpAddresses, TcpStatistics};
pub use tls::HandshakeSigner;
pub use updates::UpdateSource;
