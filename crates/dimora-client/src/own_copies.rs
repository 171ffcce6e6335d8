//! Tells the second execution of a call's own request from a repeat of an earlier call.
//!
//! Nodes answer a resend with the first receipt while they have it. After a restart, or if that block
//! got no certificate, they order the request again, and the ledger marks its results as duplicates.
//! Each call has its own nonce, so the digest shows whether this call decided them.

use std::collections::BTreeSet;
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
        if self.get_statistics().resend_count == resend_count {
            return Ok(answer);
        }
        let deadline = Instant::now() + self.timeout() / LOOKUP_TIMEOUT_DIVISOR;
        for height in list_candidate_heights(&answer) {
            let flags = self.fetch_first_operations(height, &answer.request, deadline);
            for (is_first, result) in flags.await.into_iter().flatten().zip(&mut answer.value) {
                let is_conflict = matches!(result.status, TransferStatus::Conflict(_));
                if is_first && !is_conflict && result.height == height {
                    result.is_duplicate = false;
                }
            }
        }
        Ok(answer)
    }

    async fn fetch_first_operations(
        &self,
        height: Height,
        request: &SignedRequest,
        deadline: Instant,
    ) -> Option<Vec<bool>> {
        let query = NodeQuery::FirstOperations {
            bank: self.bank().ok()?,
            height,
            request_digest: request.digest(),
        };
        let extract = |answer| match answer {
            Answer::FirstOperations(flags) => Some(flags),
            _ => None,
        };
        let answer = self.fetch_agreed_answer(query, extract, PruningQuorum::Weak, deadline);
        answer.await.ok()
    }
}

/// Returns the blocks in which an earlier copy of the request can have decided a result.
///
/// That copy has decided whatever nothing before it had, so its block is the highest among the
/// duplicates, except for two-phase transfers that have ended since.
fn list_candidate_heights(answer: &Verified<Vec<TransferResult>>) -> BTreeSet<Height> {
    let mut transfers = answer.request.transfers();
    let (mut ended_height, mut other_height) = (None, None);
    for result in &answer.value {
        let is_two_phase = transfers.next().is_some_and(|it| it.is_two_phase);
        if result.is_duplicate && result.height < answer.height() {
            let height = match is_two_phase && result.status != TransferStatus::Pending {
                true => &mut ended_height,
                false => &mut other_height,
            };
            *height = Some(result.height).max(*height);
        }
    }
    ended_height.into_iter().chain(other_height).collect()
}
