//! The links between nodes.
//!
//! A node sends to each peer over two connections that it dials, so that votes never queue behind
//! large batches. Each frame is one `PeerMessage`. An empty frame is a keep-alive, and keep-alives are
//! all that flows back. Any message may be dropped: the core repairs gaps from the peers' state.
//! Under packet loss without BBR, each of the two gets further connections (`stripes.rs`).

mod block_server;
mod cpu_time;
mod inbound;
mod keep_alive;
mod link_budget;
mod link_threads;
mod outbound;
mod send_queue;
mod stripes;

use dimora_transport::Channel;

pub use block_server::BlockServer;
pub use inbound::InboundLinks;
pub use keep_alive::compute_silence_timeout;
pub use link_budget::Delivery;
pub use link_threads::LinkThreads;
pub use outbound::OutboundLinks;

fn get_channel_name(channel: Channel) -> &'static str {
    if channel == Channel::Bulk {
        "bulk"
    } else {
        "control"
    }
}

const PEER_CHANNELS: [Channel; 2] = [Channel::Control, Channel::Bulk];
