//! Has the nodes sign an old block's header again, with their current keys.

use dimora_dispatch::{NodeFailure, NodeFailures};
use dimora_types::{
    Answer, BlockCertificate, BlockHeader, Committee, Height, NodeId, NodeQuery, Refusal,
    ReplySignature,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};

use crate::client::Client;
use crate::error::ClientError;
use crate::node_queries::build_answer_failure;

impl Client {
    /// Returns a certificate of block `height` under the nodes' current keys. Any key may ask.
    pub async fn fetch_certificate(&self, height: Height) -> Result<BlockCertificate, ClientError> {
        self.collect_replies(height, Vec::new()).await
    }

    /// Returns `certificate` with f+1 signatures under current keys, so that it needs no retiring
    /// key. It fails if the header is forged, or if too few nodes still have the block.
    pub async fn renew_certificate(
        &self,
        certificate: &BlockCertificate,
    ) -> Result<BlockCertificate, ClientError> {
        let header = certificate.header;
        let replies = certificate.replies.iter().map(|reply| (header, *reply));
        let renewed = self
            .collect_replies(header.height, replies.collect())
            .await?;
        if renewed.header != header {
            return Err(ClientError::InvalidAnswer(
                "the ledger has another block at that height",
            ));
        }
        Ok(renewed)
    }

    /// Adds to the unverified `replies` until f+1 match under current keys. It then waits for the other nodes up to the
    /// resend delay, since a certificate with more signatures outlasts further revocations.
    async fn collect_replies(
        &self,
        height: Height,
        mut replies: Vec<(BlockHeader, ReplySignature)>,
    ) -> Result<BlockCertificate, ClientError> {
        let nodes = self.cluster().committee().nodes();
        let ask_node = async |node| (node, self.fetch_reply(node, height).await);
        let mut answers: FuturesUnordered<_> = nodes.map(ask_node).collect();
        let (mut certificate, mut failures) = (None, NodeFailures::default());
        let mut deadline = Instant::now() + self.timeout();
        while let Ok(Some((node, result))) = timeout_at(deadline, answers.next()).await {
            match result {
                Ok((header, reply)) => {
                    replies.retain(|(other, old)| (*other, old.node) != (header, node));
                    replies.push((header, reply));
                    certificate = self.form_certificate(header, &replies).or(certificate);
                }
                Err(failure) => failures.0.push((node, failure)),
            }
            if certificate.is_some() {
                deadline = deadline.min(Instant::now() + self.resend_delay());
            }
        }
        let is_pruned = |(_, failure): &&_| *failure == NodeFailure::Refused(Refusal::Pruned);
        let pruned_count = failures.0.iter().filter(is_pruned).count();
        let weak_quorum = self.cluster().committee().weak_quorum();
        certificate.ok_or_else(|| match pruned_count >= weak_quorum {
            true => ClientError::Refused(Refusal::Pruned),
            false => failures.into_outage_error(weak_quorum).into(),
        })
    }

    /// Asks again while the node limits this client's rate.
    async fn fetch_reply(
        &self,
        node: NodeId,
        height: Height,
    ) -> Result<(BlockHeader, ReplySignature), NodeFailure> {
        loop {
            match self.query_node(node, NodeQuery::Reply { height }).await {
                Ok(Answer::Reply(reply)) if reply.height == height => {
                    let signature = *reply.signature();
                    return Ok((*reply.content(), ReplySignature { node, signature }));
                }
                Ok(_) => return Err(build_answer_failure()),
                Err(NodeFailure::Refused(Refusal::Overloaded)) => {
                    sleep(self.resend_delay() / 5).await
                }
                Err(failure) => return Err(failure),
            }
        }
    }

    fn form_certificate(
        &self,
        header: BlockHeader,
        replies: &[(BlockHeader, ReplySignature)],
    ) -> Option<BlockCertificate> {
        let cluster = self.cluster();
        let message = header.compute_signing_digest(cluster.era_id());
        let mut replies: Vec<_> = replies
            .iter()
            .filter(|(other, reply)| {
                *other == header && reply.verify(&message, cluster.committee())
            })
            .map(|(_, reply)| *reply)
            .collect();
        replies.sort_by_key(|reply| reply.node);
        replies.dedup_by_key(|reply| reply.node);
        let certificate = BlockCertificate { header, replies };
        (!needs_renewal(&certificate, cluster.committee())).then_some(certificate)
    }
}

/// Returns true if fewer than f+1 nodes have signed `certificate` under their current keys.
pub fn needs_renewal(certificate: &BlockCertificate, committee: &Committee) -> bool {
    let message = (certificate.header).compute_signing_digest(committee.era_id());
    let has_signed = |node: &NodeId| {
        let key = (committee.get_key(*node)).filter(|key| !committee.is_revoked(key));
        let mut replies = certificate.replies.iter().filter(|it| it.node == *node);
        key.is_some_and(|key| replies.any(|reply| key.verify(&message, &reply.signature)))
    };
    committee.nodes().filter(has_signed).count() < committee.weak_quorum()
}
