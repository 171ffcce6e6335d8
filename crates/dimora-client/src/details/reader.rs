//! Fetches and opens the details of account entries.
//!
//! An entry has the hash of its details, so one node's copy suffices if it opens. Details count as
//! unreadable only once f+1 nodes have sent the same bytes, or 2f+1 have sent none that open.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{
    AccountEntry, Answer, DetailsPointer, DetailsRequest, Direction, MAX_PAGE_DETAILS_COUNT,
    NodeQuery, SealedDetails,
};
use futures::{FutureExt as _, StreamExt as _, TryStreamExt as _};

use super::cipher::{PaymentContext, PrivateKey, Recipient, open_details};
use super::{DetailsContent, DetailsError, DetailsKeyring, UnreadableDetails};
use crate::hedged_query::HedgedQuery;
use crate::node_queries::build_answer_failure;
use dimora_dispatch::ClientError;

const MAX_CONCURRENT_PAGE_COUNT: usize = 2;
/// Opening takes two scalar multiplications, so each blocking thread opens this many entries.
const TASK_ENTRY_COUNT: usize = 32;

type PrivateKeys = BTreeMap<u32, PrivateKey>;
type Opened = Result<DetailsContent, UnreadableDetails>;

/// The details of one entry, and what the nodes have sent for it.
struct Item {
    source: Source,
    answers: Vec<Option<Arc<SealedDetails>>>,
    result: Option<Opened>,
}

/// What an entry says about its details.
#[derive(Clone, Copy)]
struct Source {
    pointer: DetailsPointer,
    context: PaymentContext,
    recipient: Recipient,
}

impl DetailsKeyring {
    /// Returns one item per entry of this bank, which is `None` if the entry has no details.
    pub async fn read_details(
        &self,
        entries: &[AccountEntry],
    ) -> Result<Vec<Option<Opened>>, DetailsError> {
        let (bank, cluster_id) = (self.client.bank()?, *self.client.cluster().cluster_id());
        let build_item = |entry: &AccountEntry| {
            let counterparty = entry.counterparty.unwrap_or(bank);
            let (payer, payee, recipient) = match entry.direction {
                Direction::Debit => (bank, counterparty, Recipient::Payer),
                Direction::Credit => (counterparty, bank, Recipient::Payee),
            };
            let AccountEntry {
                id,
                amount,
                currency,
                ..
            } = *entry;
            Some(Item {
                source: Source {
                    pointer: entry.extras.details?,
                    context: PaymentContext {
                        cluster_id,
                        payer,
                        payee,
                        id,
                        amount,
                        currency,
                    },
                    recipient,
                },
                answers: Vec::new(),
                result: None,
            })
        };
        let mut items: Vec<_> = entries.iter().filter_map(build_item).collect();
        if !items.is_empty() {
            // A new key is in the file before any payment is sealed to it.
            let keys = Arc::new(self.reload_secret()?.derive_private_keys());
            let pages: Vec<_> = (items.chunks_mut(MAX_PAGE_DETAILS_COUNT))
                .map(|page| self.fetch_page(&keys, page))
                .collect();
            let pages = futures::stream::iter(pages).buffer_unordered(MAX_CONCURRENT_PAGE_COUNT);
            pages.try_collect::<()>().await?;
        }
        let mut results = items.into_iter().map(|item| item.result);
        let get_result =
            |entry: &AccountEntry| entry.extras.details.and_then(|_| results.next()?);
        Ok(entries.iter().map(get_result).collect())
    }

    async fn fetch_page(
        &self,
        keys: &Arc<PrivateKeys>,
        items: &mut [Item],
    ) -> Result<(), ClientError> {
        let (client, cluster) = (&self.client, self.client.cluster());
        let (weak_quorum, quorum) = (
            cluster.committee().weak_quorum(),
            cluster.committee().quorum(),
        );
        let query = NodeQuery::Details(DetailsRequest {
            bank: client.bank()?,
            positions: items
                .iter()
                .map(|item| item.source.pointer.position)
                .collect(),
        });
        let item_count = items.len();
        let fetch_details = |node| {
            (client.query_node(node, query.clone())).map(move |answer| match answer? {
                Answer::Details(answers) if answers.len() == item_count => Ok(answers),
                _ => Err(build_answer_failure()),
            })
        };
        let mut hedged_query = HedgedQuery::new(client, fetch_details);
        while items.iter().any(|item| item.result.is_none()) {
            let answers = hedged_query.receive_answer(1).await?;
            let results = open_answers(keys, items, &answers).await?;
            for ((item, answer), opened) in items.iter_mut().zip(answers).zip(results) {
                if let Some(opened) = opened {
                    item.add_answer(answer, opened, weak_quorum, quorum);
                }
            }
        }
        Ok(())
    }
}

/// Returns one result per item, which is `None` if the item already has one.
async fn open_answers(
    keys: &Arc<PrivateKeys>,
    items: &[Item],
    answers: &[Option<Arc<SealedDetails>>],
) -> Result<Vec<Option<Opened>>, ClientError> {
    let mut tasks = Vec::new();
    for (items, answers) in items
        .chunks(TASK_ENTRY_COUNT)
        .zip(answers.chunks(TASK_ENTRY_COUNT))
    {
        let sources: Vec<_> = (items
            .iter()
            .map(|item| item.result.is_none().then_some(item.source)))
        .collect();
        let (keys, answers) = (keys.clone(), answers.to_vec());
        tasks.push(tokio::task::spawn_blocking(move || -> Vec<_> {
            let inputs = sources.into_iter().zip(answers);
            inputs
                .map(|(source, answer)| Some(source?.open_answer(&keys, answer.as_deref())))
                .collect()
        }));
    }
    let results = futures::future::try_join_all(tasks)
        .await
        .map_err(|_| ClientError::Closed)?;
    Ok(results.into_iter().flatten().collect())
}

impl Item {
    fn add_answer(
        &mut self,
        answer: Option<Arc<SealedDetails>>,
        opened: Opened,
        weak_quorum: usize,
        quorum: usize,
    ) {
        let match_count = 1 + self.answers.iter().filter(|it| **it == answer).count();
        let is_agreed = answer.is_some() && match_count >= weak_quorum;
        self.answers.push(answer);
        if opened.is_ok() || is_agreed {
            self.result = Some(opened);
        } else if self.answers.len() >= quorum {
            self.result = Some(Err(UnreadableDetails::Pruned));
        }
    }
}

impl Source {
    fn open_answer(&self, keys: &PrivateKeys, sealed: Option<&SealedDetails>) -> Opened {
        let sealed = sealed.ok_or(UnreadableDetails::Pruned)?;
        let number = match self.recipient {
            Recipient::Payee => sealed.payee_key_number,
            Recipient::Payer => sealed.payer_key_number,
        };
        let key = keys.get(&number).ok_or(UnreadableDetails::KeyMissing)?;
        open_details(
            key,
            self.recipient,
            &self.context,
            &self.pointer.hash,
            &sealed.ciphertext,
        )
        .ok_or(UnreadableDetails::Invalid)
    }
}
