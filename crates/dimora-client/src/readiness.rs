//! Tells whether a payment could settle now, without ordering anything.

use dimora_dispatch::{ClientError, NodeFailure, NodeFailures};
use dimora_types::{NodeQuery, Query, Refusal};
use futures::StreamExt as _;
use futures::stream::FuturesUnordered;

use crate::client::Client;

impl Client {
    /// Succeeds if the signer works, and f+1 nodes know this bank's key and report a quorum.
    pub async fn check_readiness(&self) -> Result<(), ClientError> {
        self.session().identity.sign_query(Query::Accounts)?;
        let query = NodeQuery::EntryCounts {
            bank: self.bank()?,
            known_count: 0,
            max_wait_ms: 0,
        };
        let cluster = self.cluster();
        let weak_quorum = cluster.committee().weak_quorum();
        let ask_node = async |node| (node, self.query_node(node, query.clone()).await);
        let mut answers: FuturesUnordered<_> = cluster.committee().nodes().map(ask_node).collect();
        let mut failures = NodeFailures::default();
        let (mut answer_count, mut unknown_key_count) = (0, 0);
        while let Some((node, result)) = answers.next().await {
            let is_unknown = matches!(result, Err(NodeFailure::Refused(Refusal::UnknownKey)));
            unknown_key_count += usize::from(is_unknown);
            answer_count += usize::from(result.is_ok());
            failures
                .0
                .extend(result.err().map(|failure| (node, failure)));
            if answer_count >= weak_quorum {
                return Ok(());
            }
            if unknown_key_count >= weak_quorum {
                return Err(ClientError::Refused(Refusal::UnknownKey));
            }
        }
        Err(failures.into_outage_error(weak_quorum))
    }
}
