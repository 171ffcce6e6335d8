//! What the dispatcher asks its driver to do.

use dimora_types::{Answer, ClientMessage, NodeId, Receipt};

use crate::error::{DispatchError, NodeFailure};

/// The driver's name for one submission or query. The effect that ends the call repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub usize);

#[derive(Debug)]
pub enum Effect {
    /// Open a connection, and report its handshake and its end.
    Connect(NodeId),
    /// Send a message on the node's connection, once its handshake has ended.
    Send(NodeId, ClientMessage),
    /// Close the node's connection, if it has one, and drop its unsent messages.
    Close(NodeId),
    /// A submission has ended.
    Complete(CallId, Result<Receipt, DispatchError>),
    /// A query has ended.
    Answer(CallId, Result<Answer, NodeFailure>),
    /// Sign a read, and pass it to [`handle_signed_probe`](crate::Dispatcher::handle_signed_probe).
    SignProbe,
}
