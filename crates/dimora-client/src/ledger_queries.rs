//! An operator's unordered reads. No result rests on the word of a node that may be hostile.

use std::collections::BTreeSet;

use dimora_dispatch::{ClientError, NodeFailure};
use dimora_types::{
    Answer, BankId, Day, Digest, EXTRACT_PAGE_BYTES, Height, LedgerAnswer, LedgerQuery,
    MAX_EXTRACT_PAGE_COUNT, NodeId, NodeQuery, SignedCommand, TransferId,
};

use crate::client::Client;
use crate::hedged_query::HedgedQuery;
use crate::node_queries::build_answer_failure;

impl Client {
    /// Returns the first result of `verify` for a node's encoded extract of the ledger.
    pub async fn fetch_extract<T>(
        &self,
        day: Option<Day>,
        min_height: Height,
        verify: impl AsyncFn(Vec<u8>) -> Result<T, NodeFailure>,
    ) -> Result<T, ClientError> {
        let fetch = async |node| {
            let mut bytes = Vec::new();
            for page_index in 0..MAX_EXTRACT_PAGE_COUNT {
                let query = LedgerQuery::Extract {
                    day,
                    min_height,
                    page_index,
                };
                let LedgerAnswer::ExtractPage(page) = self.query_ledger(node, query).await? else {
                    return Err(build_answer_failure());
                };
                bytes.extend_from_slice(&page);
                if page.len() < EXTRACT_PAGE_BYTES {
                    return verify(bytes).await;
                }
            }
            Err(NodeFailure::Misbehaving(format!(
                "its extract has over {MAX_EXTRACT_PAGE_COUNT} pages"
            )))
        };
        Ok(self.collect_answers(1, fetch).await?.remove(0))
    }

    /// Returns the command with `digest` from block `height`. Its signatures are not checked.
    pub async fn fetch_command(
        &self,
        height: Height,
        digest: Digest,
    ) -> Result<SignedCommand, ClientError> {
        let fetch = async |node| match self
            .query_ledger(node, LedgerQuery::Command { height, digest })
            .await?
        {
            LedgerAnswer::Command(command)
                if command.compute_digest() == digest && !command.action.is_redacted() =>
            {
                Ok(*command)
            }
            _ => Err(build_answer_failure()),
        };
        Ok(self.collect_answers(1, fetch).await?.remove(0))
    }

    /// Returns the banks that any of f+1 nodes names for [`LedgerQuery::Payers`]. So none is
    /// missing, and [`Self::get_transfer`] tells which are true.
    pub async fn find_payers(
        &self,
        id: TransferId,
        first_payer: BankId,
        min_height: Height,
    ) -> Result<BTreeSet<BankId>, ClientError> {
        let query = LedgerQuery::Payers {
            id,
            first_payer,
            min_height,
        };
        let fetch = async |node| match self.query_ledger(node, query.clone()).await? {
            LedgerAnswer::Payers(payers) => Ok(payers),
            _ => Err(build_answer_failure()),
        };
        let answers = self.collect_answers(self.cluster().committee().weak_quorum(), fetch);
        Ok(answers.await?.into_iter().flatten().collect())
    }

    async fn query_ledger(
        &self,
        node: NodeId,
        query: LedgerQuery,
    ) -> Result<LedgerAnswer, NodeFailure> {
        match self.query_node(node, NodeQuery::Ledger(query)).await? {
            Answer::Ledger(answer) => Ok(answer),
            _ => Err(build_answer_failure()),
        }
    }

    /// Returns the results of `fetch` for `count` nodes.
    async fn collect_answers<T>(
        &self,
        count: usize,
        fetch: impl AsyncFn(NodeId) -> Result<T, NodeFailure>,
    ) -> Result<Vec<T>, ClientError> {
        let mut query = HedgedQuery::new(self, |node| fetch(node));
        let mut answers = Vec::new();
        while answers.len() < count {
            answers.push(query.receive_answer(count - answers.len()).await?);
        }
        Ok(answers)
    }
}
