//! Reads accounts as a bank would: from a running cluster, through the client library.

use anyhow::{Context, Result};
use dimora_client::{Client, ClientConfig, ClientError, ClusterContext};
use dimora_types::{BankId, Currency, MAX_PAGE_ENTRY_COUNT};
use futures::{StreamExt, TryStreamExt};

use super::{apply_evidence, fetch_evidence};
use crate::checker::{Account, BalanceChange, Entry, LedgerImage, Violations};
use crate::deployment::Deployment;
use crate::history::AccountSnapshot;
use crate::terms::ViewLog;

const CONCURRENCY: usize = 64;

fn query_banks<T>(
    deployment: &Deployment,
    banks: &[BankId],
    query: impl AsyncFn(usize, Client) -> Result<T, ClientError>,
) -> Result<Vec<T>> {
    let context = ClusterContext::new(deployment.cluster.clone());
    let query_bank = async |bank: &BankId| {
        let client = Client::new(
            context.clone(),
            deployment.read_bank_key(*bank)?,
            ClientConfig::default(),
        )?;
        let answer = query(bank.0 as usize - 1, client).await;
        answer.with_context(|| format!("cannot read the account of bank {bank}"))
    };
    let answers = futures::stream::iter(banks)
        .map(query_bank)
        .buffered(CONCURRENCY);
    tokio::runtime::Runtime::new()?.block_on(answers.try_collect())
}

/// Returns, for each of `banks`, the entries that follow its state in `openings`.
pub fn read_statements(
    deployment: &Deployment,
    banks: &[BankId],
    openings: &[AccountSnapshot],
) -> Result<Vec<Account>> {
    query_banks(deployment, banks, async |index, client| {
        let (opening, mut entries) = (openings[index], Vec::new());
        let mut reader = client.open_statement(Currency::EUR).await?;
        reader.seek_after(opening.entry_count)?;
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
        Ok(Account { opening, entries })
    })
}

/// Reads the evidence and every bank's statement, or only its balance if the ledger is pruned.
pub fn query_ledger(
    deployment: &Deployment,
    openings: &[AccountSnapshot],
    is_pruned: bool,
    views: &mut ViewLog,
    violations: &Violations,
) -> Result<LedgerImage> {
    let banks: Vec<_> = (1..=openings.len() as u32).map(BankId).collect();
    let mut ledger = LedgerImage::default();
    if is_pruned {
        ledger.balance_changes = query_banks(deployment, &banks, async |index, client| {
            let closing = AccountSnapshot::find(&client.get_accounts().await?.value).balance;
            Ok(BalanceChange {
                opening: openings[index].balance,
                closing,
            })
        })?;
    } else {
        ledger.accounts = read_statements(deployment, &banks, openings)?;
    }
    let fetch = async |_, client| Ok(fetch_evidence(&client, views.first).await);
    for evidence in query_banks(deployment, &banks[..1], fetch)?.concat() {
        apply_evidence(&evidence, deployment.cluster.committee(), views, violations);
    }
    Ok(ledger)
}
