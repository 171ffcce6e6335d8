//! Fetches the updates of a cluster file from a node, even if the file lacks that node's new key.

use std::ops::ControlFlow;
use std::sync::Arc;

use dimora_types::{
    Answer, Attestation, ClientMessage, ClusterFile, ClusterUpdate, EraSearch,
    MAX_CLIENT_MESSAGE_BYTES, NodeMessage, NodeQuery, Signed, View,
};

use crate::addresses::race_attempts;
use crate::dialer::{Dialer, Endpoint};
use crate::error::TransportError;
use crate::frame::Connection;
use crate::hello::Channel;

/// A connection to a server whose key is not checked. That is safe for updates and attestations,
/// which the caller verifies by their signatures, and the connection serves nothing else.
pub struct UpdateSource(Connection);

impl UpdateSource {
    /// The caller applies a timeout.
    pub async fn connect(dialer: &Dialer, endpoints: &[Endpoint]) -> Result<Self, TransportError> {
        Self::connect_with_progress(dialer, endpoints, || {}).await
    }

    /// Like [`Self::connect`], and calls `report_progress` between round trips, at most four times
    /// per endpoint. No call says that the server is the node.
    pub async fn connect_with_progress(
        dialer: &Dialer,
        endpoints: &[Endpoint],
        report_progress: impl Fn(),
    ) -> Result<Self, TransportError> {
        let connect = |endpoint| connect_with_any_key(dialer, endpoint, &report_progress);
        let attempts = endpoints.iter().map(connect);
        race_attempts(attempts.collect()).await.map(Self)
    }

    /// Returns the next page of unverified updates. It is empty if the server has none or refuses.
    pub async fn fetch_page(
        &mut self,
        after_sequence: u64,
        includes_pending: bool,
    ) -> Result<Vec<ClusterUpdate>, TransportError> {
        let page = self
            .try_fetch_page(after_sequence, includes_pending)
            .await?;
        Ok(page.unwrap_or_default())
    }

    /// Like [`Self::fetch_page`], but returns `None` if the server refuses.
    pub async fn try_fetch_page(
        &mut self,
        after_sequence: u64,
        includes_pending: bool,
    ) -> Result<Option<Vec<ClusterUpdate>>, TransportError> {
        let query = NodeQuery::Updates {
            after_sequence,
            includes_pending,
        };
        Ok(match self.send_query(query).await? {
            Some(Answer::Updates(updates)) => Some(updates),
            _ => None,
        })
    }

    /// Returns the unverified start of an era that the server has, and that `cluster` has passed over.
    pub async fn find_unknown_era(
        &mut self,
        cluster: &ClusterFile,
    ) -> Result<Option<ClusterUpdate>, TransportError> {
        let Some(mut search) = EraSearch::new(cluster) else {
            return Ok(None);
        };
        loop {
            let page = self.fetch_page(search.get_after_sequence(), false).await?;
            if let ControlFlow::Break(update) = search.add_page(page) {
                return Ok(update);
            }
        }
    }

    /// Returns the server's last update once it has verified `updates`, or `None` if it refuses.
    pub async fn offer_updates(
        &mut self,
        updates: Vec<ClusterUpdate>,
    ) -> Result<Option<u64>, TransportError> {
        Ok(
            match self.send_query(NodeQuery::OfferUpdates(updates)).await? {
                Some(Answer::UpdateSequence(sequence)) => Some(sequence),
                _ => None,
            },
        )
    }

    /// Returns the server's unverified attestation of the evidence of `view`, or `None` if it refuses.
    pub async fn fetch_attestation(
        &mut self,
        view: View,
    ) -> Result<Option<Arc<Signed<Attestation>>>, TransportError> {
        Ok(
            match self.send_query(NodeQuery::Attestation { view }).await? {
                Some(Answer::Attestation(attestation)) => Some(attestation),
                _ => None,
            },
        )
    }

    async fn send_query(&mut self, query: NodeQuery) -> Result<Option<Answer>, TransportError> {
        let message = ClientMessage::Query { id: 0, query };
        self.0.writer.write_message(&message).await?;
        Ok(match self.0.reader.read_message().await? {
            NodeMessage::Answer { result, .. } => result.ok(),
            _ => None,
        })
    }
}

async fn connect_with_any_key(
    dialer: &Dialer,
    endpoint: &Endpoint,
    report_progress: &impl Fn(),
) -> Result<Connection, TransportError> {
    let (channel, max_frame_bytes) = (Channel::Client, MAX_CLIENT_MESSAGE_BYTES);
    let mut endpoint = endpoint.clone();
    match dialer
        .connect_with_progress(&endpoint, channel, max_frame_bytes, |_| report_progress())
        .await
    {
        Err(TransportError::KeyMismatch { actual, .. }) => endpoint.key = actual,
        result => return result,
    }
    report_progress();
    dialer
        .connect_with_progress(&endpoint, channel, max_frame_bytes, |_| report_progress())
        .await
}
