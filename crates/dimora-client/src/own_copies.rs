//! Tells the second execution of a call's own request from a repeat of an earlier call.
//!
//! Nodes answer a resend with the first receipt while they have it. After a restart, or if that block
//! got no certificate, they order the request again, and the ledger marks its results as duplicates.
//! Each call has its own nonce, so the digest shows whether this call decided them.

use std::collections::HashSet;
use std::sync::Arc;

use dimora_types::{
    Answer, Height, NodeQuery, Outcome, SignedRequest, TransferResult, TransferStatus,
};
use tokio::time::Instant;

use crate::agreement::PruningQuorum;
use crate::client::{Client, Verified};
use crate::error::ClientError;

/// The fraction of the timeout for which an outcome waits for its `is_duplicate`.
const LOOKUP_TIMEOUT_DIVISOR: u32 = 4;

impl Client {
    /// Submits transfers or a resolution. A result is a duplicate only if another call decided it,
    /// or if the nodes cannot tell in time.
    pub(crate) async fn submit_for_results(
        &self,
        request: Arc<SignedRequest>,
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        let result_count = request.operation_count();
        let resend_count = self.get_statistics().resend_count;
        let answer = self.submit_and_extract(request, |outcome| match outcome {
            Outcome::Transfers(results) if results.len() == result_count => Some(results.clone()),
            _ => None,
        });
        let mut answer = answer.await?;
        // An earlier copy has decided every result that nothing before it had.
        let duplicates = answer.value.iter().filter(|result| result.is_duplicate);
        if let Some(height) = duplicates.map(|result| result.height).max()
            && height < answer.height()
            && self.get_statistics().resend_count != resend_count
            && self.has_request(height, &answer.request).await == Some(true)
        {
            clear_duplicate_flags(&mut answer, height);
        }
        Ok(answer)
    }

    async fn has_request(&self, height: Height, request: &SignedRequest) -> Option<bool> {
        let query = NodeQuery::HasRequest {
            bank: self.bank().ok()?,
            height,
            request_digest: request.digest(),
        };
        let extract = |answer| match answer {
            Answer::HasRequest(has_request) => Some(has_request),
            _ => None,
        };
        let deadline = Instant::now() + self.timeout() / LOOKUP_TIMEOUT_DIVISOR;
        let answer = self.fetch_agreed_answer(query, extract, PruningQuorum::Weak, deadline);
        answer.await.ok()
    }
}

/// An id that occurs twice in the request is a duplicate the second time.
fn clear_duplicate_flags(answer: &mut Verified<Vec<TransferResult>>, height: Height) {
    let (mut ids, mut seen_ids) = (answer.request.transfer_ids(), HashSet::new());
    for result in &mut answer.value {
        let is_first = ids.next().is_none_or(|id| seen_ids.insert(id));
        let is_conflict = matches!(result.status, TransferStatus::Conflict(_));
        if is_first && !is_conflict && result.height == height {
            result.is_duplicate = false;
        }
    }
}
