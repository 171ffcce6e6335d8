//! Reads account entries as a bank would: from a running cluster, in verified statement pages.

use anyhow::{Context, Result};
use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_types::{BankId, Currency, MAX_PAGE_ENTRY_COUNT};
use futures::{StreamExt, TryStreamExt};

use crate::checker::Entry;
use crate::deployment::Deployment;
use crate::history::AccountSnapshot;

const CONCURRENCY: usize = 64;

/// Returns, for each of `banks`, the entries that follow its state in `openings`.
pub fn read_statements(
    deployment: &Deployment,
    banks: &[BankId],
    openings: &[AccountSnapshot],
) -> Result<Vec<Vec<Entry>>> {
    let context = ClusterContext::new(deployment.cluster.clone());
    let read_statement = async |bank: &BankId| {
        let client = Client::new(
            context.clone(),
            deployment.read_bank_key(*bank)?,
            ClientConfig::default(),
        )?;
        let entries = read_entries(&client, openings[bank.0 as usize - 1].entry_count).await;
        entries.with_context(|| format!("cannot read the statement of bank {bank}"))
    };
    let statements = futures::stream::iter(banks)
        .map(read_statement)
        .buffered(CONCURRENCY);
    tokio::runtime::Runtime::new()?.block_on(statements.try_collect())
}

async fn read_entries(client: &Client, skipped_count: u64) -> Result<Vec<Entry>> {
    let mut reader = client.open_statement(Currency::EUR).await?;
    reader.seek_after(skipped_count)?;
    let mut entries = Vec::new();
    while !reader.is_finished() {
        entries.extend(
            reader
                .read_page(MAX_PAGE_ENTRY_COUNT)
                .await?
                .entries
                .iter()
                .map(Entry::from),
        );
    }
    Ok(entries)
}
