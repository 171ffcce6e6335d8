//! The task that serves one connection. It verifies receipts before the dispatcher sees them.

use std::convert::Infallible;
use std::sync::Arc;

use dimora_dispatch::{NodeFailure, sanitize_text};
use dimora_transport::{Connection, FrameReader, TransportError};
use dimora_types::{BARRIER_VERSION, ClientMessage, ClusterFile, NodeMessage};
use tokio::task::JoinSet;

use crate::error::ConnectionError;
use crate::handshake::{adopt_page, connect_to_node};
use crate::send_queue::SendQueue;
use crate::session::{ConnectionId, Session};

/// The part of a large message that counts as progress. It is about half of a full TLS record.
const PROGRESS_BYTES: usize = 8 << 10;

pub(crate) async fn run_connection(session: Arc<Session>, id: ConnectionId, queue: Arc<SendQueue>) {
    let Err(ConnectionError(failure)) = serve_connection(&session, id, queue).await;
    tracing::debug!(node = %id.node, %failure, "connection ended");
    session.update_from(id, |dispatcher, now| {
        dispatcher.handle_disconnected(id.node, failure, now)
    });
}

async fn serve_connection(
    session: &Arc<Session>,
    id: ConnectionId,
    queue: Arc<SendQueue>,
) -> Result<Infallible, ConnectionError> {
    // The handshake's state is large and short-lived, so it stays out of the task's allocation.
    let (connection, node_key) = Box::pin(connect_to_node(session, id)).await?;
    // The dispatcher cancels uploads by closing their connection.
    let Connection {
        reader,
        mut writer,
        version,
        ..
    } = (connection.discard_unsent_on_close()).map_err(TransportError::from)?;
    let after_sequence = session.context.cluster().chain().last_sequence();
    let subscription = ClientMessage::FollowUpdates { after_sequence };
    writer.write_message(&subscription).await?;
    session.update_from(id, |dispatcher, now| {
        if version < BARRIER_VERSION {
            dispatcher.handle_version_without_barriers(id.node);
        }
        dispatcher.handle_connected(id.node, now)
    });
    // With a task each, a write does not poll the reader, and neither polls the cluster file, which all
    // connections share. The set aborts them on drop.
    let mut tasks = JoinSet::new();
    let write_messages = queue.clone().write_messages(writer);
    tasks.spawn(async { Ok(write_messages.await?) });
    tasks.spawn(read_messages(
        session.clone(),
        id,
        reader,
        queue,
        after_sequence,
    ));
    let is_key_replaced = |it: &ClusterFile| it.committee().get_key(id.node) != Some(&node_key);
    tokio::select! {
        Some(result) = tasks.join_next() => result.map_err(|_| TransportError::Closed)?,
        () = session.context.wait_for_cluster(is_key_replaced) => {
            Err(NodeFailure::Unreachable("the operators have replaced its key".to_owned()).into())
        }
    }
}

async fn read_messages(
    session: Arc<Session>,
    id: ConnectionId,
    mut reader: FrameReader,
    queue: Arc<SendQueue>,
    mut update_sequence: u64,
) -> Result<Infallible, ConnectionError> {
    let node = id.node;
    let mut answer_count = 0;
    loop {
        while let Some(byte_count) = reader.read_frame_part(PROGRESS_BYTES).await? {
            session.update_from(id, |state, now| {
                state.handle_download_progress(node, byte_count, now)
            });
        }
        let message = reader.read_message().await?;
        session.context.check_fork()?;
        answer_count += match &message {
            NodeMessage::Receipts { proofs, .. } => proofs.len().max(1),
            NodeMessage::ProtocolError { .. } | NodeMessage::Updates(_) => 0,
            _ => 1,
        };
        // Otherwise a node could keep the client busy with valid receipts that it never asked for.
        if answer_count > queue.get_sent_count() {
            return Err(NodeFailure::Misbehaving("more answers than messages".to_owned()).into());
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
                if let Some(receipt) = receipts.first() {
                    queue.record_block(receipt.proof.path.siblings.len());
                }
                session.update_from(id, |state, now| {
                    state.handle_receipts(node, receipts, now);
                    queue.record_latency(state.get_last_latency());
                });
            }
            NodeMessage::Refusal {
                request_digest,
                refusal,
            } => {
                session.update_from(id, |state, now| {
                    state.handle_refusal(node, request_digest, refusal, now);
                });
            }
            NodeMessage::Answer {
                id: query_id,
                result,
            } => {
                session.update_from(id, |state, now| {
                    state.handle_answer(node, query_id, result, now);
                });
            }
            NodeMessage::Pong { refusal } => {
                session.update_from(id, |state, now| state.handle_pong(node, refusal, now));
            }
            NodeMessage::Barrier { offset } => {
                session.update_from(id, |state, now| state.handle_barrier(node, offset, now));
            }
            NodeMessage::Updates(updates) => {
                update_sequence = adopt_page(&session, update_sequence, &updates)?;
                session.update_from(id, |state, now| state.handle_updates(node, now));
            }
            NodeMessage::ProtocolError { cause } => {
                let cause = format!("it closed the connection: {}", sanitize_text(&cause));
                return Err(NodeFailure::Unreachable(cause).into());
            }
        }
    }
}
