//! QUIC between nodes: a faster path beside an established TCP link, in the same direction.
//!
//! The accepting node gives the dialer a single-use [`Ticket`] over TCP, which the dialer uses as the
//! connection id of its first packet. Any other datagram is dropped before it costs cryptography or
//! memory. Each connection then has a connected socket of its own, and so its own kernel buffer.
//!
//! Messages have the length prefix that they have on TCP. The dialer's first unidirectional stream
//! carries live batches and its second catch-up data. Each further one is one frame of votes, so a
//! lost packet delays no later frame.

mod catch_up_quota;
mod config;
mod congestion;
mod driver;
mod floor;
mod listener;
mod parity;
mod receiver;
mod sender;
mod socket;
mod stream_reader;

pub use config::QuicIdentity;
pub use listener::{QuicListeners, Ticket};
pub use receiver::QuicReceiver;
pub use sender::QuicSender;

use quinn_proto::{Dir, Side, StreamId};

fn get_live_stream() -> StreamId {
    StreamId::new(Side::Client, Dir::Uni, 0)
}

fn get_catch_up_stream() -> StreamId {
    StreamId::new(Side::Client, Dir::Uni, 1)
}
