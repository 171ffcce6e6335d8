//! Authenticated, encrypted and framed connections between nodes, and from banks to nodes.
//!
//! A connection is established in three steps:
//!
//! 1. A [`Connector`] opens a byte stream, normally TCP.
//! 2. TLS 1.3 proves each side's Ed25519 key (raw, or in a self-signed certificate; there is no
//!    authority). The [`Dialer`] requires the key that the cluster file pins.
//! 3. The dialer names the cluster, the [`Channel`] and its wire versions. The [`Acceptor`]'s
//!    caller admits the connection, or refuses it with a [`Refusal`] that names the cause.
//!
//! From then on both sides exchange length-prefixed frames of bounded size. A node sends to a peer
//! through a [`LinkSender`]: over those connections, or over a QUIC connection beside them.

mod acceptor;
mod addresses;
mod certificate;
mod connector;
mod dialer;
mod error;
mod frame;
mod hello;
mod link;
mod quic;
mod tcp_options;
mod tcp_sender;
mod tls;
mod updates;

pub use acceptor::{Acceptor, Incoming};
pub use connector::{BoxedStream, ByteStream, ConnectFuture, Connector, TcpConnector};
pub use dialer::{Dialer, Endpoint};
pub use error::TransportError;
pub use frame::{Connection, FrameReader, FrameWriter};
pub use hello::{Channel, Refusal, VersionRange};
pub use link::{LinkSender, PathStatistics, TrafficClass};
pub use quic::{QuicIdentity, QuicListeners, QuicReceiver, QuicSender, Ticket};
pub use tcp_sender::TcpSender;
pub use tls::HandshakeSigner;
pub use updates::UpdateSource;
