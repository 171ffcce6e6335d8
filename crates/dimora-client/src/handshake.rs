//! Connects to a node, and adopts the updates of the cluster file that its key or address needs.

use std::sync::Arc;

use dimora_dispatch::NodeFailure;
use dimora_transport::{
    Channel, Connection, Endpoint, TransportError, UpdateSource, race_attempts,
};
use dimora_types::{ClusterFile, ClusterUpdate, MAX_CLIENT_MESSAGE_BYTES, PublicKey};

use crate::error::ConnectionError;
use crate::forks::compare_updates;
use crate::session::{ConnectionId, Session};

/// Returns a connection and the key that the node has proved. It starts again whenever an update
/// changes the node's key or address.
pub(crate) async fn connect_to_node(
    session: &Arc<Session>,
    id: ConnectionId,
) -> Result<(Connection, PublicKey), ConnectionError> {
    let node = id.node;
    loop {
        session.context.check_fork()?;
        let cluster = session.context.cluster();
        let endpoints = Endpoint::list_for_node(&cluster, node);
        let is_changed =
            |it: &ClusterFile| it.nodes()[node.index()] != cluster.nodes()[node.index()];
        let connect = |endpoint| connect_to_endpoint(session, id, endpoint);
        tokio::select! {
            () = session.context.wait_for_cluster(is_changed) => {}
            result = race_attempts(endpoints.iter().map(connect).collect()) => {
                if !is_changed(&session.context.cluster()) {
                    return Ok((result?, endpoints[0].key));
                }
            }
        }
        restart_connect_timeout(session, id);
    }
}

fn restart_connect_timeout(session: &Arc<Session>, id: ConnectionId) {
    session.update_from(id, |dispatcher, now| {
        dispatcher.handle_next_handshake(id.node, now)
    });
}

/// A server with another key than the cluster file's is asked for the updates that explain it,
/// whatever becomes of the node's other addresses.
async fn connect_to_endpoint(
    session: &Arc<Session>,
    id: ConnectionId,
    endpoint: &Endpoint,
) -> Result<Connection, ConnectionError> {
    let report_progress = |is_key_proved| {
        session.context.record_accepting_node(id.node);
        session.update_from(id, |dispatcher, now| {
            dispatcher.handle_handshake_progress(id.node, is_key_proved, now)
        });
    };
    let connection = session.dialer.connect_with_progress(
        endpoint,
        Channel::Client,
        MAX_CLIENT_MESSAGE_BYTES,
        report_progress,
    );
    let mut server = endpoint.clone();
    let failure = match connection.await {
        Ok(_)
            if session
                .context
                .cluster()
                .committee()
                .is_revoked(&endpoint.key) =>
        {
            NodeFailure::Incompatible("it has a key that the cluster file revokes".to_owned())
                .into()
        }
        Err(error @ TransportError::KeyMismatch { actual, .. }) => {
            server.key = actual;
            error.into()
        }
        result => return Ok(result?),
    };
    fetch_updates(session, id, server).await?;
    Err(failure)
}

async fn fetch_updates(
    session: &Arc<Session>,
    id: ConnectionId,
    server: Endpoint,
) -> Result<(), ConnectionError> {
    // Anybody can own the server's key, so its progress does not make it a working holder.
    let report_progress = || restart_connect_timeout(session, id);
    report_progress();
    let mut source =
        UpdateSource::connect_with_progress(&session.dialer, &[server], report_progress).await?;
    let mut sequence = session.context.cluster().chain().last_sequence();
    loop {
        report_progress();
        let updates = source.fetch_page(sequence, false).await?;
        if updates.is_empty() {
            return Ok(());
        }
        sequence = adopt_page(session, sequence, &updates)?;
    }
}

/// Adopts a node's page of the updates after `sequence`, and returns the last one's number. Each
/// page must advance, so a node can send only as many as there are updates.
pub(crate) fn adopt_page(
    session: &Arc<Session>,
    sequence: u64,
    updates: &[ClusterUpdate],
) -> Result<u64, NodeFailure> {
    (session.context.adopt_updates(updates))
        .map_err(|error| NodeFailure::Misbehaving(error.to_string()))?;
    if session.context.has_uncompared_updates() {
        let session = session.clone();
        tokio::spawn(async move { compare_updates(&session).await });
    }
    let last_sequence = updates.last().map(|update| update.command.sequence);
    (last_sequence.filter(|last| *last > sequence))
        .ok_or_else(|| NodeFailure::Misbehaving("updates that it has sent before".to_owned()))
}
