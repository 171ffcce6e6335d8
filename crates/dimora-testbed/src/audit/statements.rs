//! Reads accounts as a bank would: from a running cluster, through the client library.

use anyhow::{Context, Result};
use dimora_client::{Client, ClientConfig, ClientError, ClusterContext};
use dimora_types::{BankId, Currency, MAX_PAGE_ENTRY_COUNT};
use futures::{StreamExt, TryStreamExt};

use super::{apply_evidence, fetch_evidence};
use crate::checker::{Account, BalanceChange, LedgerImage, Violations};
use crate::deployment::Deployment;
use crate::history::AccountSnapshot;
use crate::terms::ViewLog;

const CONCURRENT_BANK_COUNT: usize = 64;
/// The busiest bank has thousands of pages, and each takes a wide-area round trip.
const CONCURRENT_PAGE_COUNT: usize = 8;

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
        .buffered(CONCURRENT_BANK_COUNT);
    tokio::runtime::Runtime::new()?.block_on(answers.try_collect())
}

/// Returns, for each of `banks`, the entries that follow its state in `openings`.
pub fn read_statements(
    deployment: &Deployment,
    banks: &[BankId],
    openings: &[AccountSnapshot],
) -> Result<Vec<Account>> {
    query_banks(deployment, banks, async |index, client| {
        let opening = openings[index];
        let mut statement = client.open_statement(Currency::EUR).await?;
        statement.seek_after_current_entry(opening.entry_count)?;
        let read_page = async |position| {
            let mut reader = statement.clone();
            reader.seek_after_current_entry(position)?;
            reader.read_page(MAX_PAGE_ENTRY_COUNT).await
        };
        let positions = opening.entry_count..statement.account().entry_count;
        let mut pages = futures::stream::iter(positions.step_by(MAX_PAGE_ENTRY_COUNT))
            .map(read_page)
            .buffered(CONCURRENT_PAGE_COUNT);
        let mut account = Account {
            opening,
            ..Account::default()
        };
        while let Some(page) = pages.try_next().await? {
            page.entries.iter().for_each(|it| account.push_entry(it));
        }
        for entry in &mut account.entries {
            entry.counterparty = deployment.bank_offset.convert_to_rank(entry.counterparty);
        }
        Ok(account)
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
    // Evidence can hold the signature of a key that the operators have installed during the run.
    let fetch = async |_, client: Client| {
        client.update_cluster().await?;
        Ok((fetch_evidence(&client, views.first).await, client.cluster()))
    };
    for (items, cluster) in query_banks(deployment, &banks[..1], fetch)? {
        for evidence in items {
            apply_evidence(&evidence, cluster.committee(), views, violations);
        }
    }
    Ok(ledger)
}
