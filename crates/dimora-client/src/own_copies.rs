//! Tells the second execution of a call's own request from a repeat of an earlier call.
//!
//! Nodes answer a resend with the first receipt while they have it. After a restart, or if that block
//! got no certificate, they order the request again, and the ledger marks its results as duplicates.
//! Each call has its own nonce, so the digest shows whether this call decided them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Answer, Currency, Direction, EntryKind, Height, NodeQuery, Outcome, SignedRequest, Timestamp,
    TransferId, TransferResult, TransferStatus,
};
use tokio::time::{Instant, timeout_at};

use crate::agreement::PruningQuorum;
use crate::client::{Client, Verified};
use crate::error::ClientError;

/// The fraction of the timeout for which an outcome waits for its `is_duplicate`.
const LOOKUP_TIMEOUT_DIVISOR: u32 = 4;
/// Exceeds the 5 s by which a block's time may precede its execution.
const BLOCK_TIME_MARGIN: Duration = Duration::from_secs(10);
const SEARCH_PAGE_ENTRY_COUNT: u64 = 256;

impl Client {
    /// Submits transfers or a resolution. A result is a duplicate only if another call decided it,
    /// or if the nodes cannot tell in time.
    pub(crate) async fn submit_for_results(
        &self,
        request: Arc<SignedRequest>,
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        let result_count = request.item_count();
        let (resend_count, started_at) = (self.get_statistics().resend_count, Instant::now());
        let answer = self.submit_and_extract(request, |outcome| match outcome {
            Outcome::Transfers(results) if results.len() == result_count => Some(results.clone()),
            _ => None,
        });
        let mut answer = answer.await?;
        if self.get_statistics().resend_count == resend_count {
            return Ok(answer);
        }
        let earliest_time =
            (answer.receipt.time()).saturating_sub(started_at.elapsed() + BLOCK_TIME_MARGIN);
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
        let correction = self.correct_ended_reservations(&mut answer, earliest_time, deadline);
        _ = timeout_at(deadline, correction).await;
        Ok(answer)
    }

    /// The result of a two-phase transfer that has ended has the block of its end. The payer's
    /// entries since `earliest_time` show the block of its reservation.
    async fn correct_ended_reservations(
        &self,
        answer: &mut Verified<Vec<TransferResult>>,
        earliest_time: Timestamp,
        deadline: Instant,
    ) -> Option<()> {
        let has_ended = |result: &TransferResult| {
            matches!(
                result.status,
                TransferStatus::Settled | TransferStatus::Rejected(_)
            )
        };
        let currencies: HashMap<_, _> = (answer.request.transfers().zip(&answer.value))
            .filter(|(transfer, result)| {
                transfer.is_two_phase && result.is_duplicate && has_ended(result)
            })
            .map(|(transfer, _)| (transfer.id, transfer.currency))
            .collect();
        if currencies.is_empty() {
            return None;
        }
        let heights = (self.find_reservations(&currencies, earliest_time).await).ok()?;
        // An earlier copy has reserved whatever nothing before it had, so its block is the highest.
        let height = *heights.values().max()?;
        let flags = (self.fetch_first_operations(height, &answer.request, deadline)).await?;
        let items = answer
            .request
            .transfer_ids()
            .zip(flags)
            .zip(&mut answer.value);
        for ((id, is_first), result) in items {
            // One that was rejected at once has no reservation.
            let first_height = heights.get(&id).copied().unwrap_or(result.height);
            if is_first && has_ended(result) && first_height == height {
                result.is_duplicate = false;
            }
        }
        Some(())
    }

    /// Returns the height of this bank's last reservation under each id of `currencies`. It reads
    /// each account backwards, until it has them all or reaches `earliest_time`.
    async fn find_reservations(
        &self,
        currencies: &HashMap<TransferId, Currency>,
        earliest_time: Timestamp,
    ) -> Result<HashMap<TransferId, Height>, ClientError> {
        let mut heights = HashMap::new();
        for account in self.get_accounts().await?.value {
            let (currency, mut end) = (account.currency, account.entry_count);
            let id_count = currencies.values().filter(|it| **it == currency).count();
            let expected_count = heights.len() + id_count;
            while end > 0 && heights.len() < expected_count {
                let start = end.saturating_sub(SEARCH_PAGE_ENTRY_COUNT);
                let entries = self.fetch_entries(currency, start..end, PruningQuorum::Weak);
                let entries = entries.await?;
                let reservations = entries.iter().rev().filter(|entry| {
                    (entry.kind, entry.direction) == (EntryKind::Reservation, Direction::Debit)
                        && currencies.get(&entry.id) == Some(&currency)
                });
                for entry in reservations {
                    heights.entry(entry.id).or_insert(entry.height);
                }
                end = if entries[0].time < earliest_time {
                    0
                } else {
                    start
                };
            }
        }
        Ok(heights)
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
