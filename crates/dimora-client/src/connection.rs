//! The task that serves one connection. It verifies receipts before the dispatcher sees them.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dimora_dispatch::{Link, NodeFailure};
use dimora_transport::Refusal::{UnsupportedVersion, WrongCluster};
use dimora_transport::{Connection, FrameReader, FrameWriter, TransportError};
use dimora_types::{Answer, ClientMessage, ClusterFile, NodeMessage, Refusal};
use tokio::sync::mpsc;

use crate::session::Session;
use crate::updates::{adopt_page, connect_to_node};

/// The size at which queued frames are written, even if more are waiting.
const MAX_WRITE_BYTES: usize = 64 << 10;

/// Between two submissions, a node may end an outage, take the credit away and return it.
const MAX_CREDITS_PER_MESSAGE: usize = 3;

/// Tells a connection from earlier ones to the same node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ConnectionId {
    pub link: Link,
    pub serial: u64,
}

pub(crate) async fn run_connection(
    session: Arc<Session>,
    id: ConnectionId,
    messages: mpsc::Receiver<ClientMessage>,
) {
    let Err(failure) = serve_connection(&session, id, messages).await;
    tracing::debug!(node = %id.link.node, %failure, "connection ended");
    session.update_from(id, |dispatcher, now| {
        dispatcher.handle_disconnected(id.link, failure, now)
    });
}

async fn serve_connection(
    session: &Arc<Session>,
    id: ConnectionId,
    messages: mpsc::Receiver<ClientMessage>,
) -> Result<Infallible, NodeFailure> {
    // The handshake's state is large and short-lived, so it stays out of the task's allocation.
    let (connection, node_key) = Box::pin(connect_to_node(session, id.link.node)).await?;
    let Connection {
        reader, mut writer, ..
    } = connection;
    let after_sequence = session.context.cluster().chain().last_sequence();
    (writer.write_message(&ClientMessage::FollowUpdates { after_sequence }))
        .await
        .map_err(convert_error)?;
    session.update_from(id, |dispatcher, now| {
        dispatcher.handle_connected(id.link, now)
    });
    let sent_count = AtomicUsize::new(0);
    let is_key_replaced =
        |it: &ClusterFile| it.committee().get_key(id.link.node) != Some(&node_key);
    tokio::select! {
        result = read_messages(session, id, reader, &sent_count, after_sequence) => result,
        result = write_messages(writer, messages, &sent_count) => result,
        () = session.context.wait_for_cluster(is_key_replaced) => {
            Err(NodeFailure::Unreachable("the operators have replaced its key".to_owned()))
        }
    }
}

async fn write_messages(
    mut writer: FrameWriter,
    mut messages: mpsc::Receiver<ClientMessage>,
    sent_count: &AtomicUsize,
) -> Result<Infallible, NodeFailure> {
    loop {
        writer.queue_message(
            &messages
                .recv()
                .await
                .ok_or_else(|| convert_error(TransportError::Closed))?,
        );
        let mut message_count = 1;
        while writer.queued_bytes() < MAX_WRITE_BYTES
            && let Ok(message) = messages.try_recv()
        {
            writer.queue_message(&message);
            message_count += 1;
        }
        sent_count.fetch_add(message_count, Ordering::Relaxed);
        writer.flush().await.map_err(convert_error)?;
    }
}

async fn read_messages(
    session: &Arc<Session>,
    id: ConnectionId,
    mut reader: FrameReader,
    sent_count: &AtomicUsize,
    mut update_sequence: u64,
) -> Result<Infallible, NodeFailure> {
    let (mut answer_count, mut credit_count, mut node_era) = (0, 0, None);
    loop {
        let mut message = reader.read_message().await.map_err(convert_error)?;
        // A correct node that has missed a resumption still has the blocks that were rolled back.
        if let NodeMessage::Answer { result, .. } = &mut message
            && !matches!(result, Ok(Answer::Status(_)))
            && node_era.unwrap_or(0) != session.context.get_era()
        {
            *result = Err(Refusal::NotReady);
        }
        answer_count += match &message {
            NodeMessage::Receipts { proofs, .. } => proofs.len().max(1),
            NodeMessage::ProtocolError { .. } | NodeMessage::Updates(_) | NodeMessage::Era(_) => 0,
            NodeMessage::Credit { .. } => {
                credit_count += 1;
                0
            }
            _ => 1,
        };
        // Otherwise a node could keep the client busy with valid receipts that it never asked for.
        if answer_count.max(usize::div_ceil(credit_count, MAX_CREDITS_PER_MESSAGE))
            > sent_count.load(Ordering::Relaxed)
        {
            return Err(NodeFailure::Misbehaving(
                "more answers than messages".to_owned(),
            ));
        }
        match message {
            NodeMessage::Receipts {
                certificate,
                proofs,
            } => {
                let receipts = session
                    .context
                    .verify_receipts(certificate, proofs)
                    .map_err(|error| NodeFailure::Misbehaving(error.to_string()))?;
                session.update_from(id, |state, now| {
                    state.handle_receipts(id.link, receipts, now)
                });
            }
            NodeMessage::Era(era) => {
                if node_era.replace(era).is_some() {
                    return Err(NodeFailure::Misbehaving("a second era".to_owned()));
                }
            }
            NodeMessage::Updates(updates) => {
                update_sequence = adopt_page(&session.context, update_sequence, &updates)?;
            }
            message => {
                session.update_from(id, |state, now| state.handle_message(id.link, message, now))
            }
        }
    }
}

pub(crate) fn convert_error(error: TransportError) -> NodeFailure {
    match error {
        TransportError::Malformed(_) | TransportError::FrameTooLarge { .. } => {
            NodeFailure::Misbehaving(error.to_string())
        }
        TransportError::KeyMismatch { .. }
        | TransportError::Refused(WrongCluster { .. } | UnsupportedVersion { .. }) => {
            NodeFailure::Incompatible(error.to_string())
        }
        _ => NodeFailure::Unreachable(error.to_string()),
    }
}
