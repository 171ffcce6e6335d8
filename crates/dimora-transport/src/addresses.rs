//! Reaches a node that has several addresses, of which the newest may be mistyped.

use std::time::Duration;

use dimora_types::{ClusterFile, NodeId};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{sleep, timeout};

use crate::dialer::{Dialer, Endpoint};
use crate::error::TransportError;
use crate::frame::Connection;
use crate::hello::Channel;

/// The time after which the next address is dialled beside the unanswered ones, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// The time after which all addresses are dialled again beside the unanswered attempts. TCP's back-off
/// would delay those beyond the end of a partition, but they may just have a long round trip.
const REDIAL_DELAY: Duration = Duration::from_secs(3);

impl Endpoint {
    /// Returns the node's current key with each address that it has had, newest first.
    pub fn list_for_node(cluster: &ClusterFile, node: NodeId) -> Vec<Self> {
        let key = cluster.nodes()[node.index()].public_key;
        let create_endpoint = |address: &str| Self {
            node,
            address: address.to_owned(),
            key,
        };
        let addresses = cluster.list_addresses(node);
        addresses.into_iter().map(create_endpoint).collect()
    }
}

impl Dialer {
    /// Like [`Self::connect`], to the first of `endpoints` that proves its key.
    ///
    /// Only that one gets a hello. A node keeps a peer's last connection, so a second one that
    /// reached it at another address would evict the first.
    pub async fn connect_any(
        &self,
        endpoints: &[Endpoint],
        channel: Channel,
        max_frame_bytes: usize,
    ) -> Result<Connection, TransportError> {
        let open_tls = |endpoint| self.open_tls(endpoint, channel);
        let dial = || race_attempts(endpoints.iter().map(open_tls).collect());
        let connection = tokio::select! {
            result = dial() => result?,
            result = sleep(REDIAL_DELAY).then(|()| dial()) => result?,
        };
        self.exchange_hello(connection, channel, max_frame_bytes)
            .await
    }
}

/// Starts `attempts` in order, and returns the first success, or else the first attempt's error.
/// That is the error of the newest address, whereas a former one is expected to fail.
pub async fn race_attempts<T, E: From<TransportError>>(
    attempts: Vec<impl Future<Output = Result<T, E>>>,
) -> Result<T, E> {
    let add_index = |(index, attempt)| FutureExt::map(attempt, move |result| (index, result));
    let attempts: Vec<_> = attempts.into_iter().enumerate().map(add_index).collect();
    let mut waiting = attempts.into_iter();
    let mut running = FuturesUnordered::new();
    let mut first_error = TransportError::Closed.into();
    loop {
        running.extend(waiting.next());
        match timeout(ATTEMPT_DELAY, running.next()).await {
            Ok(Some((_, Ok(connection)))) => return Ok(connection),
            Ok(Some((0, Err(error)))) => first_error = error,
            Ok(None) => return Err(first_error),
            Ok(Some(_)) | Err(_) => {}
        }
    }
}
