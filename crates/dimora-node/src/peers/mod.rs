//! The links between nodes.
//!
//! A node dials two TCP connections to each peer, and only sends on them. Each frame is one
//! `PeerMessage`, and an empty frame is a keep-alive. Only keep-alives flow back. Those of the control
//! connection carry a ticket, with which the dialer moves its messages to QUIC. TCP still decides
//! whether the link is up, and takes over while UDP does not pass.
//!
//! Any message may be dropped or overtaken: the core repairs gaps from the peers' state.

mod block_server;
mod framer;
mod inbound;
mod intake;
mod keep_alive;
mod outbound;
mod outbound_link;
mod quic_inbound;
mod quic_path;
mod send_queue;
mod transmitter;

use dimora_transport::Channel;

pub use block_server::BlockServer;
pub use inbound::InboundLinks;
pub use outbound::OutboundLinks;

fn get_channel_name(channel: Channel) -> &'static str {
    if channel == Channel::Bulk {
        "bulk"
    } else {
        "control"
    }
}
