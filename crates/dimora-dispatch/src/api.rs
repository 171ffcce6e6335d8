//! What the dispatcher asks of its driver.

use dimora_types::{Answer, ClientMessage, NodeId, Receipt};

use crate::error::{ClientError, NodeFailure};

pub type ReceiptCallback = Box<dyn FnOnce(Result<Receipt, ClientError>) + Send>;
pub type AnswerCallback = Box<dyn FnOnce(Result<Answer, NodeFailure>) + Send>;

/// One connection to a node. A client that sends much has several, numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link {
    pub node: NodeId,
    pub index: u8,
}

impl From<NodeId> for Link {
    fn from(node: NodeId) -> Self {
        Self { node, index: 0 }
    }
}

/// Messages may follow `Connect` at once, and wait for the handshake. After `Close`, the driver must
/// pass on nothing more from that connection.
pub enum Effect {
    Connect(Link),
    Send(Link, ClientMessage),
    Close(Link),
    Complete(ReceiptCallback, Result<Receipt, ClientError>),
    Answer(AnswerCallback, Result<Answer, NodeFailure>),
}
