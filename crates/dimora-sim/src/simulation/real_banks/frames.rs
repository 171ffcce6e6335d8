//! What a bank and a node send on a connection.

use dimora_types::{ClientMessage, NodeMessage};

/// The round trips of a handshake, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HandshakeRound {
    Tcp,
    Tls,
    Authentication,
}

pub enum ClientFrame {
    Handshake(HandshakeRound),
    Message(ClientMessage),
}

pub enum NodeFrame {
    Handshake(HandshakeRound),
    Message(NodeMessage),
    Reset,
}

#[derive(Clone, Copy)]
pub enum Direction {
    ToNode,
    ToClient,
}
