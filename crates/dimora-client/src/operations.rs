//! Typed payments and ordered reads. Each is one signed request, and returns with its receipt.
//!
//! A read is ordered like a write, so it reflects every transfer that had a receipt when it began.

use std::sync::Arc;

use dimora_types::{
    AccountState, Bank, BankId, Decision, Label, MAX_TRANSFER_LOOKUP_COUNT, Operation, Outcome,
    Query, Resolution, SignedRequest, Transfer, TransferKey, TransferRecord, TransferResult,
    is_bic,
};
use futures::future::try_join_all;

use crate::client::{Client, Verified, read_wall_clock};
use crate::error::ClientError;

/// The answer of [`Client::get_transfers`].
pub struct TransferRecords {
    /// One for each key.
    pub records: Vec<Option<TransferRecord>>,
    /// The bank's accounts, which count the entries of `records`. It is `None` if there was no key.
    pub accounts: Option<Verified<Vec<AccountState>>>,
}

impl Client {
    /// Pays one transfer. After an error, send the same transfer again: it executes at most once.
    /// The result is a duplicate only if another call has decided it.
    pub async fn send_transfer(
        &self,
        transfer: Transfer,
    ) -> Result<Verified<TransferResult>, ClientError> {
        let answer = self.send_transfers(vec![transfer]).await?;
        Ok(answer.map_value(|results| results[0]))
    }

    /// Pays 1 to 8,192 transfers under one signature, and returns their results in order.
    pub async fn send_transfers(
        &self,
        transfers: Vec<Transfer>,
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        self.execute_for_results(Operation::Transfers(transfers))
            .await
    }

    /// Accepts or rejects a pending two-phase transfer whose payee is this bank.
    pub async fn resolve_transfer(
        &self,
        key: TransferKey,
        decision: Decision,
    ) -> Result<Verified<TransferResult>, ClientError> {
        let resolution = Resolution {
            key,
            decision,
            created_at: read_wall_clock(),
        };
        let answer = self.resolve_transfers(vec![resolution]).await?;
        Ok(answer.map_value(|results| results[0]))
    }

    /// Decides 1 to 8,192 transfers under one signature, and returns their results in order.
    pub async fn resolve_transfers(
        &self,
        resolutions: Vec<Resolution>,
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        self.execute_for_results(Operation::Resolve(resolutions))
            .await
    }

    async fn execute_for_results(
        &self,
        operation: Operation,
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        let request = self.sign(&operation)?;
        // By the time of the receipt, its memory would have left the cache.
        drop(operation);
        self.submit_for_results(request).await
    }

    pub(crate) async fn submit_for_results(
        &self,
        request: Arc<SignedRequest>,
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        let result_count = request.item_count();
        let answer = self.submit_and_extract(request, |outcome| match clear_replays(outcome) {
            Outcome::Transfers(results) if results.len() == result_count => Some(results),
            _ => None,
        });
        answer.await
    }

    /// Signs and submits any operation, and returns its outcome, which is never `Outcome::Failed`.
    pub async fn execute(&self, operation: &Operation) -> Result<Verified<Outcome>, ClientError> {
        self.submit_and_extract(self.sign(operation)?, |outcome| {
            Some(clear_replays(outcome))
        })
        .await
    }

    /// Reads every account of this bank.
    pub async fn get_accounts(&self) -> Result<Verified<Vec<AccountState>>, ClientError> {
        self.read(Query::Accounts, |outcome| match outcome {
            Outcome::Accounts(accounts) => Some(accounts.clone()),
            _ => None,
        })
        .await
    }

    /// Reads a transfer from or to this bank. `None` means that the id window holds no such
    /// transfer at the receipt's height. One that was sent and not answered may still execute.
    pub async fn get_transfer(
        &self,
        key: TransferKey,
    ) -> Result<Verified<Option<TransferRecord>>, ClientError> {
        self.read(Query::Transfer(key), |outcome| match outcome {
            Outcome::Transfer(record) => Some(*record),
            _ => None,
        })
        .await
    }

    /// Like [`Self::get_transfer`] for each of `keys`, in concurrent requests of up to 128 keys.
    pub async fn get_transfers(
        &self,
        keys: &[TransferKey],
    ) -> Result<TransferRecords, ClientError> {
        let reads = keys.chunks(MAX_TRANSFER_LOOKUP_COUNT).map(|page| {
            self.read(Query::Transfers(page.to_vec()), |outcome| match outcome {
                Outcome::Records(records, accounts) if records.len() == page.len() => {
                    Some((records.clone(), accounts.clone()))
                }
                _ => None,
            })
        });
        let answers = try_join_all(Vec::from_iter(reads)).await?;
        let records = answers.iter().flat_map(|it| &it.value.0).copied().collect();
        let count_entries =
            |accounts: &[AccountState]| accounts.iter().map(|it| it.entry_count).sum::<u64>();
        let latest =
            (answers.into_iter()).max_by_key(|it| (it.height(), count_entries(&it.value.1)));
        let accounts = latest.map(|answer| answer.map_value(|value| value.1));
        Ok(TransferRecords { records, accounts })
    }

    /// Finds a bank by name, BIC or member id. Only its id and aliases are certain to be current.
    ///
    /// A registered alias never changes its bank, so the cluster file answers for those that it
    /// lists. The ledger answers for any other, before a branch's BIC falls back to its first 8
    /// characters. The result for an alias that [`is_registered_alias`] denies can change.
    pub async fn find_bank(&self, alias: &str) -> Result<Option<Bank>, ClientError> {
        let listed = self.cluster().directory().find_bank(alias).cloned();
        match (listed, alias.parse::<Label>()) {
            (Some(bank), _) if is_registered_alias(&bank, alias) => Ok(Some(bank)),
            (_, Ok(alias)) => self.read_bank(Query::FindBank(alias)).await,
            (_, Err(_)) => Ok(None),
        }
    }

    /// Finds a bank by id, in the same way as [`Self::find_bank`].
    pub async fn get_bank(&self, bank: BankId) -> Result<Option<Bank>, ClientError> {
        match self.cluster().directory().get_bank(bank) {
            Some(bank) => Ok(Some(bank.clone())),
            None => self.read_bank(Query::GetBank(bank)).await,
        }
    }

    async fn read_bank(&self, query: Query) -> Result<Option<Bank>, ClientError> {
        let answer = self.read(query, |outcome| match outcome {
            Outcome::Bank(bank) => Some(bank.as_deref().cloned()),
            _ => None,
        });
        Ok(answer.await?.value)
    }

    /// Makes any ordered read. `extract` returns `None` if the outcome does not fit `query`.
    pub async fn read<T>(
        &self,
        query: Query,
        extract: impl FnOnce(&Outcome) -> Option<T>,
    ) -> Result<Verified<T>, ClientError> {
        self.submit_and_extract(self.session().identity.sign_query(query)?, extract)
            .await
    }
}

/// Returns `outcome` with only those results as duplicates that another call has decided.
///
/// The nodes execute a resent request again if they no longer have its receipt. The signed outcome then
/// has duplicates, and marks as replays those that the request itself has decided.
fn clear_replays(outcome: &Outcome) -> Outcome {
    let mut outcome = outcome.clone();
    if let Outcome::Transfers(results) = &mut outcome {
        for result in results.iter_mut().filter(|result| result.is_replay) {
            *result = TransferResult::new(result.status, result.height);
        }
    }
    outcome
}

/// Returns true if `bank` has registered `alias` itself, so that it identifies `bank` for good.
pub fn is_registered_alias(bank: &Bank, alias: &str) -> bool {
    let is_match = |registered: &Label| {
        let (registered, alias) = (registered.as_str(), alias.to_ascii_uppercase());
        let party = alias.strip_suffix("XXX").filter(|_| is_bic(&alias));
        registered.eq_ignore_ascii_case(&alias)
            || party == Some(registered)
            || (is_bic(registered) && registered.strip_suffix("XXX") == Some(&alias))
    };
    bank.aliases().any(is_match)
}
