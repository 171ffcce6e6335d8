//! Fetches and opens the details of account entries.
//!
//! Invariant: details count as unreadable only if f+1 nodes have sent the same bytes, and the secret
//! file has the bank's current key. An outdated file is an error, so that no feed passes such a credit.

use std::sync::Arc;

use dimora_dispatch::NodeFailure;
use dimora_types::{
    AccountEntry, Answer, DetailsRequest, Direction, MAX_PAGE_DETAILS_COUNT, NodeQuery, Refusal,
    SealedDetails,
};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt as _, StreamExt as _, TryStreamExt as _};
use tokio::time::Instant;

use super::cipher::{DetailsContent, PaymentContext, Recipient, open_details};
use super::keyring::DetailsKeyring;
use crate::agreement::PruningQuorum;
use crate::block_position::BlockPosition;
use crate::error::ClientError;
use crate::parallel::map_in_parallel;

/// Pages grow while they take less than the timeout divided by this.
const FAST_PAGE_DIVISOR: u32 = 10;
const MAX_CONCURRENT_PAGE_COUNT: usize = 4;

type Fetched = Result<Arc<SealedDetails>, UnreadableDetails>;
type Opened = Result<DetailsContent, UnreadableDetails>;

/// Why an entry's details cannot be shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnreadableDetails {
    /// The payer has sent bytes that do not decrypt.
    Invalid,
    /// They are sealed to an earlier key that the secret file lacks.
    KeyMissing,
    /// The nodes have pruned them.
    Pruned,
}

impl UnreadableDetails {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Invalid => "details_unreadable",
            Self::KeyMissing => "details_key_missing",
            Self::Pruned => "details_pruned",
        }
    }
}

impl DetailsKeyring {
    /// Returns one item per entry of this bank, which is `None` if the entry has no details. It
    /// fails with [`ClientError::RolledBack`] if a resumption removes one of the entries meanwhile.
    pub async fn read_details(
        &self,
        entries: &[AccountEntry],
    ) -> Result<Vec<Option<Opened>>, ClientError> {
        loop {
            let cluster = self.client.cluster();
            let era_id = *cluster.era_id();
            tokio::select! {
                biased;
                result = self.fetch_and_open_details(entries) => {
                    if self.client.get_era_id() == era_id {
                        return result;
                    }
                }
                () = self.client.wait_for_new_era(era_id) => {}
            }
            let new_cluster = self.client.cluster();
            let is_rolled_back = |entry: &&AccountEntry| {
                BlockPosition::new(&cluster, entry.height).is_rolled_back(&new_cluster)
            };
            if let Some(entry) = entries.iter().find(is_rolled_back) {
                return Err(ClientError::RolledBack {
                    currency: entry.currency,
                    sequence: entry.sequence,
                });
            }
        }
    }

    async fn fetch_and_open_details(
        &self,
        entries: &[AccountEntry],
    ) -> Result<Vec<Option<Opened>>, ClientError> {
        let sealed_entries: Vec<_> =
            (entries.iter().filter(|it| it.extras.details.is_some())).collect();
        if sealed_entries.is_empty() {
            return Ok(vec![None; entries.len()]);
        }
        // Each answer changes the length of the pages that have not begun.
        let pages = futures::stream::unfold(0, |start| {
            let page_length =
                MAX_PAGE_DETAILS_COUNT.min(self.query_size.get_entry_count() as usize);
            let end = sealed_entries.len().min(start + page_length);
            let page = (start < end).then(|| (self.fetch_page(&sealed_entries[start..end]), end));
            std::future::ready(page)
        });
        let pages = pages.buffered(MAX_CONCURRENT_PAGE_COUNT).boxed();
        let (own_key, fetched) = futures::try_join!(self.set_up_key(), pages.try_concat())?;
        let items: Vec<_> = sealed_entries.into_iter().cloned().zip(fetched).collect();
        let secret = self.get_secret();
        let missing_numbers = (items.iter())
            .filter_map(|(entry, fetched)| Some(get_key_number(entry, fetched.as_ref().ok()?)))
            .filter(|number| secret.get_seed(*number).is_none() || *number > own_key.number);
        match missing_numbers.max() {
            Some(number) if number > own_key.number => drop(self.refresh_own_key().await?),
            Some(_) => self.reload_secret(own_key)?,
            None => {}
        }
        let mut results = self.open_items(items).await?.into_iter();
        let get_result = |entry: &AccountEntry| entry.extras.details.and_then(|_| results.next());
        Ok(entries.iter().map(get_result).collect())
    }

    /// Nodes refuse a page if they have pruned any of it, so such a page is fetched in halves.
    fn fetch_page<'a>(
        &'a self,
        entries: &'a [&'a AccountEntry],
    ) -> BoxFuture<'a, Result<Vec<Fetched>, ClientError>> {
        async move {
            let pointers = entries.iter().filter_map(|entry| entry.extras.details);
            let query = NodeQuery::Details(DetailsRequest {
                bank: self.client.bank()?,
                positions: pointers.map(|pointer| pointer.position).collect(),
            });
            let extract = |answer| match answer {
                Answer::Details(items) => Some(items),
                _ => None,
            };
            let started_at = Instant::now();
            let deadline = started_at + self.client.timeout();
            let answer = (self.client)
                .fetch_agreed_answer(query.clone(), extract, PruningQuorum::Conclusive, deadline)
                .await;
            // A node limits a bank's queries per second, and a slow link the bytes per timeout.
            let item_count = entries.len() as u64;
            match &answer {
                Ok(_) if started_at.elapsed() < self.client.timeout() / FAST_PAGE_DIVISOR => {
                    self.query_size.raise_to(2 * item_count)
                }
                Err(ClientError::Timeout { .. }) => self.query_size.lower_to(item_count / 4),
                _ => {}
            }
            match answer {
                Ok(items) if items.len() == entries.len() => {
                    let items = items.into_iter();
                    Ok(items
                        .map(|it| it.ok_or(UnreadableDetails::Invalid))
                        .collect())
                }
                Ok(_) => Err(ClientError::InvalidAnswer(
                    "the number of details differs from the number of positions",
                )),
                Err(error) if self.is_waiting_for_holders(&error) => self
                    .fetch_from_single_holder(entries, query)
                    .await?
                    .ok_or(error),
                Err(error) if !error.is_pruned() => Err(error),
                Err(_) if entries.len() == 1 => Ok(vec![Err(UnreadableDetails::Pruned)]),
                Err(_) => {
                    let (first_half, second_half) = entries.split_at(entries.len() / 2);
                    let mut items = self.fetch_page(first_half).await?;
                    items.extend(self.fetch_page(second_half).await?);
                    Ok(items)
                }
            }
        }
        .boxed()
    }

    /// Returns true if some nodes have pruned a page, and too few of the others have answered.
    fn is_waiting_for_holders(&self, error: &ClientError) -> bool {
        let is_pruned = |(_, it): &&(_, NodeFailure)| *it == NodeFailure::Refused(Refusal::Pruned);
        let weak_quorum = self.client.cluster().committee().weak_quorum();
        matches!(error, ClientError::Timeout { failures, .. }
            if failures.0.iter().filter(is_pruned).count() >= weak_quorum)
    }

    /// Returns the first answer to `query` in which the details of all `entries` open. An entry has the
    /// hash of its details, so such an answer needs no second node.
    async fn fetch_from_single_holder(
        &self,
        entries: &[&AccountEntry],
        query: NodeQuery,
    ) -> Result<Option<Vec<Fetched>>, ClientError> {
        self.verify_key().await?;
        let mut answers: FuturesUnordered<_> = (self.client.cluster().committee().nodes())
            .map(|node| self.client.query_node(node, query.clone()))
            .collect();
        while let Some(answer) = answers.next().await {
            let Ok(Answer::Details(items)) = answer else {
                continue;
            };
            let fetched: Vec<_> = items.into_iter().flatten().map(Ok).collect();
            if fetched.len() != entries.len() {
                continue;
            }
            let items = entries.iter().copied().cloned().zip(fetched.clone());
            if (self.open_items(items.collect()).await?.iter()).all(Result::is_ok) {
                return Ok(Some(fetched));
            }
        }
        Ok(None)
    }

    async fn open_items(
        &self,
        items: Vec<(AccountEntry, Fetched)>,
    ) -> Result<Vec<Opened>, ClientError> {
        let bank = self.client.bank()?;
        let cluster_id = *self.client.cluster().cluster_id();
        let (secret, exchanges) = (self.get_secret(), self.exchanges.clone());
        let open_item = move |(entry, fetched): (AccountEntry, Fetched)| {
            let sealed = fetched?;
            let seed = secret.get_seed(get_key_number(&entry, &sealed));
            let seed = seed.ok_or(UnreadableDetails::KeyMissing)?;
            let counterparty = entry.counterparty.unwrap_or(bank);
            let (payer, payee, recipient) = match entry.direction {
                Direction::Debit => (bank, counterparty, Recipient::Payer),
                Direction::Credit => (counterparty, bank, Recipient::Payee),
            };
            let context = PaymentContext {
                cluster_id,
                payer,
                payee,
                id: entry.id,
                amount: entry.amount,
                currency: entry.currency,
            };
            let hash = entry.extras.details.ok_or(UnreadableDetails::Invalid)?.hash;
            open_details(
                &exchanges,
                seed,
                recipient,
                &context,
                &hash,
                &sealed.ciphertext,
            )
            .ok_or(UnreadableDetails::Invalid)
        };
        map_in_parallel(items, open_item).await
    }
}

/// Returns the number of the key with which the owner of `entry` opens `sealed`.
fn get_key_number(entry: &AccountEntry, sealed: &SealedDetails) -> u32 {
    match entry.direction {
        Direction::Debit => sealed.payer_key_number,
        Direction::Credit => sealed.payee_key_number,
    }
}
