//! Reaches a node that has several addresses, of which the newest may be mistyped.

use std::io;
use std::time::Duration;

use dimora_types::{ClusterFile, NodeId};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};

use crate::dialer::{Dialer, Endpoint};
use crate::error::TransportError;
use crate::frame::Connection;
use crate::hello::Channel;

/// The time after which the next address is dialled beside the unanswered ones, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// The delay is shorter if the last address would otherwise be dialled later than this.
const MAX_DIAL_SPAN: Duration = Duration::from_secs(1);

/// The time after which all addresses are dialled again beside the unanswered attempts. TCP's back-off
/// would delay those beyond the end of a partition, but they may just have a long round trip.
const REDIAL_DELAY: Duration = Duration::from_secs(3);

/// The longest round trip over which nodes connect. Their keys are not confirmed over a longer one.
pub const MAX_PEER_ROUND_TRIP: Duration = Duration::from_secs(10);

/// The time for the answer to a hello, beyond what the rest of the handshake took.
const HELLO_TIMEOUT: Duration = Duration::from_secs(6);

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
    /// Like [`Self::connect`], to the first of `endpoints` that proves its key. While all are silent,
    /// it dials again and again, so the caller applies a timeout.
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
        let dial_until_answered = async |attempt_timeout| loop {
            let started_at = Instant::now();
            if let Ok(result) = timeout(attempt_timeout, dial()).await {
                return result.map(|connection| (connection, started_at.elapsed()));
            }
        };
        // TCP and TLS take one round trip each.
        let (connection, tls_duration) = tokio::select! {
            result = dial_until_answered(2 * MAX_PEER_ROUND_TRIP + REDIAL_DELAY) => result?,
            result = sleep(REDIAL_DELAY).then(|()| dial_until_answered(REDIAL_DELAY)) => result?,
        };
        let exchange = self.exchange_hello(connection, channel, max_frame_bytes);
        let hello_timeout = HELLO_TIMEOUT + tls_duration;
        let started_at = Instant::now();
        let mut connection = timeout(hello_timeout, exchange).await.map_err(|_| {
            let message = format!("the hello has had no answer for {hello_timeout:.0?}");
            io::Error::new(io::ErrorKind::TimedOut, message)
        })??;
        // A pause of either side, or a lost packet, prolongs only one of the two.
        connection.round_trip = tls_duration.min(started_at.elapsed());
        Ok(connection)
    }
}

/// Starts `attempts` in order, and returns the first success, or else the first attempt's error.
/// That is the error of the newest address, whereas a former one is expected to fail.
pub async fn race_attempts<T, E: From<TransportError>>(
    attempts: Vec<impl Future<Output = Result<T, E>>>,
) -> Result<T, E> {
    let add_index = |(index, attempt)| FutureExt::map(attempt, move |result| (index, result));
    let attempts: Vec<_> = attempts.into_iter().enumerate().map(add_index).collect();
    let attempt_delay = ATTEMPT_DELAY.min(MAX_DIAL_SPAN / attempts.len().max(1) as u32);
    let mut waiting = attempts.into_iter();
    let mut running = FuturesUnordered::new();
    let mut first_error = TransportError::Closed.into();
    loop {
        running.extend(waiting.next());
        match timeout(attempt_delay, running.next()).await {
            Ok(Some((_, Ok(connection)))) => return Ok(connection),
            Ok(Some((0, Err(error)))) => first_error = error,
            Ok(None) => return Err(first_error),
            Ok(Some(_)) | Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn oldest_address_is_dialled_in_time_after_many_silent_ones() {
        let dial = async |index| match index {
            19 => Ok::<_, TransportError>(()),
            _ => std::future::pending().await,
        };
        let race = race_attempts((0..20).map(dial).collect());
        assert!(timeout(MAX_DIAL_SPAN, race).await.is_ok());
    }
}
