//! An operator's unordered reads. No result rests on the word of a node that may be hostile.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_dispatch::{NodeFailure, NodeFailures};
use dimora_types::{
    AccountEntry, Answer, BankId, BlockCertificate, Day, Digest, EXTRACT_PAGE_BYTES, Height,
    HistoryRange, LedgerAnswer, LedgerQuery, MAX_EXTRACT_PAGE_COUNT, NodeId, NodeQuery, Refusal,
    SignedCommand, TransferId,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};

use crate::agreement::PruningQuorum;
use crate::client::Client;
use crate::cursor::AccountId;
use crate::download_window::DownloadPermit;
use crate::error::ClientError;
use crate::history::AccountHistory;
use crate::node_queries::build_answer_failure;

/// The delay before a node that lacked a block is asked again.
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// No node's claim of the size counts. A larger value gives a hostile node more time, and a smaller one causes copies.
const EXPECTED_EXTRACT_BYTES: usize = 256 << 10;

/// The downlink is idle in a resend delay in which less arrives.
const MIN_PROGRESS_BYTES: usize = 16 << 10;

impl Client {
    /// Returns the first success of `verify` on a node's answer to [`LedgerQuery::Extract`].
    pub async fn fetch_extract<T>(
        &self,
        day: Option<Day>,
        min_height: Height,
        verify: impl AsyncFn(Vec<u8>) -> Result<T, NodeFailure>,
    ) -> Result<T, ClientError> {
        let ranking = (self.session()).inspect(|dispatcher, now| dispatcher.rank_query_nodes(now));
        let verify = &verify;
        let fetch =
            |node| async move { verify(self.download_extract(node, day, min_height).await?).await };
        let permit = (self
            .session()
            .download_window
            .acquire(EXPECTED_EXTRACT_BYTES))
        .await;
        Ok(self.fetch_from_any_node(ranking, &permit, fetch).await?.1)
    }

    /// Returns the first success of `fetch`, with its node. It asks one more of `nodes` after each failure,
    /// after each resend delay in which the downlink was idle, and when the download is overdue. The timeout
    /// does not end a download that is arriving.
    pub(crate) async fn fetch_from_any_node<T, F: Future<Output = Result<T, NodeFailure>>>(
        &self,
        nodes: Vec<NodeId>,
        permit: &DownloadPermit,
        fetch: impl Fn(NodeId) -> F,
    ) -> Result<(NodeId, T), ClientError> {
        let attempt = |(node, delay): (NodeId, Duration)| {
            let result = fetch(node);
            async move {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                (node, result.await)
            }
        };
        let mut candidates: VecDeque<_> = (nodes.into_iter())
            .map(|node| (node, Duration::ZERO))
            .collect();
        let (mut attempts, mut failures) = (FuturesUnordered::new(), NodeFailures::default());
        let timeout = self.timeout();
        let session = self.session();
        let count_bytes = || session.inspect(|dispatcher, _| dispatcher.get_downloaded_bytes());
        let started_at = Instant::now();
        let (mut deadline, mut overdue_delay) = (started_at + timeout, permit.max_duration);
        let mut needs_attempt = true;
        while Instant::now() < deadline {
            if needs_attempt {
                attempts.extend(candidates.pop_front().map(&attempt));
            }
            let round_trip = session.inspect(|dispatcher, _| dispatcher.get_min_round_trip());
            let (interval, start_bytes) = (self.resend_delay() + 2 * round_trip, count_bytes());
            let check_at = deadline.min(Instant::now() + interval);
            needs_attempt = true;
            match timeout_at(check_at, attempts.next()).await {
                Ok(Some((node, Ok(value)))) => return Ok((node, value)),
                Ok(Some((node, Err(failure)))) => {
                    if matches!(&failure, NodeFailure::Refused(it) if it.is_transient())
                        && started_at.elapsed() < timeout
                    {
                        candidates.push_back((node, RETRY_DELAY));
                    }
                    failures.0.retain(|(other, _)| *other != node);
                    failures.0.push((node, failure));
                }
                Ok(None) if started_at.elapsed() >= timeout => break,
                Ok(None) => return Err(ClientError::NoQuorum { failures }),
                // The dispatcher ends each attempt that makes no progress itself.
                Err(_) if count_bytes() >= start_bytes + MIN_PROGRESS_BYTES => {
                    deadline = Instant::now() + timeout;
                    needs_attempt = started_at.elapsed() >= overdue_delay;
                    if needs_attempt {
                        overdue_delay = 2 * started_at.elapsed();
                    }
                }
                Err(_) => {}
            }
        }
        Err(ClientError::Timeout { timeout, failures })
    }

    async fn download_extract(
        &self,
        node: NodeId,
        day: Option<Day>,
        min_height: Height,
    ) -> Result<Vec<u8>, NodeFailure> {
        let mut bytes = Vec::new();
        for page_index in 0..MAX_EXTRACT_PAGE_COUNT {
            let query = NodeQuery::Ledger(LedgerQuery::Extract {
                day,
                min_height,
                page_index,
            });
            let Answer::Ledger(LedgerAnswer::ExtractPage(page)) =
                self.query_node(node, query).await?
            else {
                return Err(build_answer_failure());
            };
            bytes.extend_from_slice(&page);
            if page.len() < EXTRACT_PAGE_BYTES {
                return Ok(bytes);
            }
        }
        Err(NodeFailure::Misbehaving(format!(
            "its extract has over {MAX_EXTRACT_PAGE_COUNT} pages"
        )))
    }

    /// Like [`Self::fetch_certificate`], for a block that only one node may have executed so far.
    pub async fn wait_for_certificate(
        &self,
        height: Height,
    ) -> Result<BlockCertificate, ClientError> {
        let deadline = Instant::now() + self.timeout();
        loop {
            match self.fetch_certificate(height).await {
                Err(ClientError::Refused(Refusal::Pruned)) => {
                    return Err(ClientError::Refused(Refusal::Pruned));
                }
                Err(_) if Instant::now() < deadline => sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    /// Returns the command with `digest` from block `height`. Its signatures are not checked.
    pub async fn fetch_command(
        &self,
        height: Height,
        digest: Digest,
    ) -> Result<SignedCommand, ClientError> {
        let query = LedgerQuery::Command { height, digest };
        self.fetch_ledger_answer(query, |answer| match answer {
            Answer::Ledger(LedgerAnswer::Command(command)) => Some(*command),
            _ => None,
        })
        .await
    }

    /// Returns the answer of f+1 nodes to [`LedgerQuery::Payers`].
    pub async fn find_payers(
        &self,
        id: TransferId,
        first_payer: BankId,
        min_height: Height,
    ) -> Result<Vec<BankId>, ClientError> {
        let query = LedgerQuery::Payers {
            id,
            first_payer,
            min_height,
        };
        self.fetch_ledger_answer(query, |answer| match answer {
            Answer::Ledger(LedgerAnswer::Payers(payers)) => Some(payers),
            _ => None,
        })
        .await
    }

    /// Returns the debits among the entries of `range`.
    pub async fn fetch_debits(
        &self,
        range: HistoryRange,
    ) -> Result<Vec<AccountEntry>, ClientError> {
        self.fetch_ledger_answer(LedgerQuery::Debits(range), |answer| match answer {
            Answer::Ledger(LedgerAnswer::Debits(entries)) => Some(entries),
            _ => None,
        })
        .await
    }

    async fn fetch_ledger_answer<T: PartialEq + Send>(
        &self,
        query: LedgerQuery,
        extract: fn(Answer) -> Option<T>,
    ) -> Result<T, ClientError> {
        let (query, deadline) = (NodeQuery::Ledger(query), Instant::now() + self.timeout());
        (self.fetch_agreed_answer(query, extract, PruningQuorum::Conclusive, deadline)).await
    }

    /// Returns exactly the entries of `range`, which may be of any bank's account, or `None` if the nodes
    /// no longer store one of them.
    pub async fn fetch_account_entries(
        &self,
        range: HistoryRange,
    ) -> Result<Option<Vec<AccountEntry>>, ClientError> {
        let first_index = range.first_sequence.saturating_sub(1);
        let history = AccountHistory {
            client: self.clone(),
            account: AccountId {
                cluster_id: *self.cluster().cluster_id(),
                bank: range.bank,
                currency: range.currency,
                era: self.cluster().committee().era().record.era,
            },
            entry_count: first_index.saturating_add(range.entry_count.into()),
        };
        let mut entries = Vec::new();
        while entries.len() < range.entry_count as usize {
            let remainder = first_index + entries.len() as u64..history.entry_count;
            let page = history.fetch_first_entries(remainder, PruningQuorum::Conclusive);
            let Some(mut page) = page.await? else {
                return Ok(None);
            };
            entries.append(&mut page);
        }
        Ok(Some(entries))
    }
}
