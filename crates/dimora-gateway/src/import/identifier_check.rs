//! Compares the identifiers that a transaction states with those of its original. They are in the
//! encrypted details, which only an entry points to.
//!
//! Invariant: a return or a decision whose identifiers cannot be compared executes only if it states its
//! original's amount, which has been.

use std::collections::{BTreeSet, HashMap, HashSet};

use dimora_client::{ClientError, StatementReader, Verified};
use dimora_types::{AccountEntry, AccountState, TransferKey};
use futures::future::try_join_all;

use super::error::Problem;
use super::exception_check::CheckedException;
use super::stated_original::OriginalPayment;
use super::transaction::{ExceptionAction, ExceptionKind};
use crate::banks::BankResolver;
use crate::entry_search::{
    EntryTargets, NoticeSearch, find_entries, get_recalled_key, get_transfer_key,
};
use crate::resolved_entry::resolve_entries;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IdentifierState {
    /// It is also the state of a transaction that states none.
    Compared,
    /// Those of the original are not known.
    Unread,
    /// The original has none, so a recall of it must state them.
    NeedsRecall,
}

/// `items` have been compared with their records. `accounts` count the entries of those.
pub(super) async fn check_identifiers(
    banks: &BankResolver,
    accounts: &Verified<Vec<AccountState>>,
    items: &mut [&mut CheckedException],
) -> Result<(), ClientError> {
    for currency in BTreeSet::from_iter(items.iter().filter_map(|it| it.currency)) {
        let statement = StatementReader::new(banks.client(), accounts, currency)?;
        let mut unread = select_items(items, IdentifierState::Unread);
        unread.retain(|it| it.currency == Some(currency));
        check_entries(banks, &statement, &mut unread).await?;
    }
    check_recalls(banks, accounts, items).await?;
    for item in select_items(items, IdentifierState::Unread) {
        let moves_money = match item.exception.action {
            ExceptionAction::Send(_) => item.exception.kind == ExceptionKind::Return,
            ExceptionAction::Resolve(_) => true,
            _ => false,
        };
        // A rejected original may have no entry, and nothing can move its money.
        let is_open = item.record.is_some_and(|it| it.status.is_success());
        if moves_money && is_open && !item.exception.stated.has_amount() {
            item.problem = Some(Problem::UnverifiedIdentifiers);
        }
    }
    Ok(())
}

/// Returns those `items` that are in `state` and have no problem.
fn select_items<'a>(
    items: &'a mut [&mut CheckedException],
    state: IdentifierState,
) -> Vec<&'a mut CheckedException> {
    let items = items.iter_mut().map(|item| &mut **item);
    (items.filter(|it| it.problem.is_none() && it.identifier_state == state)).collect()
}

/// Returns `None` if `result` has failed for lack of the details secret.
fn skip_without_secret<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(ClientError::DetailsKeyMissing { .. } | ClientError::DetailsSecretFile { .. }) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

async fn check_entries(
    banks: &BankResolver,
    statement: &StatementReader,
    items: &mut [&mut CheckedException],
) -> Result<(), ClientError> {
    let own_bank = banks.client().bank()?;
    let mut targets = EntryTargets::new();
    for item in items.iter() {
        if let Some(record) = item.record {
            let keys = targets.entry(record.height).or_default();
            keys.insert(item.get_original_key(own_bank));
        }
    }
    let entries = find_entries(statement, own_bank, targets).await?;
    let found_keys: HashSet<_> = (entries.iter())
        .filter_map(|it| get_transfer_key(it, own_bank))
        .collect();
    let pairs = resolve_entries(banks, entries, move |resolved| {
        let key = get_transfer_key(&resolved.entry, own_bank);
        (key, OriginalPayment::from_entry(&resolved))
    });
    let payments =
        HashMap::<_, _>::from_iter(skip_without_secret(pairs.await)?.unwrap_or_default());
    for item in items {
        let key = item.get_original_key(own_bank);
        // A status request has no effect, so it is answered without the comparison.
        let has_effect = matches!(
            item.exception.action,
            ExceptionAction::Resolve(_) | ExceptionAction::Send(_)
        );
        if let Some(payment) = payments.get(&Some(key)) {
            item.check_payment(payment);
        } else if has_effect && found_keys.contains(&key) {
            item.problem = Some(Problem::UnusableDetailsSecret);
        }
    }
    Ok(())
}

/// A recall can precede its payment, and is then booked in its sender's first currency, as is any recall
/// without an amount from release 0.3.0. So the search covers every account, and goes beyond the payment.
async fn check_recalls(
    banks: &BankResolver,
    accounts: &Verified<Vec<AccountState>>,
    items: &mut [&mut CheckedException],
) -> Result<(), ClientError> {
    let mut searches = Vec::new();
    for account in &accounts.value {
        let statement = StatementReader::new(banks.client(), accounts, account.currency)?;
        searches.push(NoticeSearch::new(statement));
    }
    loop {
        let mut quoting = select_items(items, IdentifierState::NeedsRecall);
        if quoting.is_empty() {
            return Ok(());
        }
        let rounds = try_join_all(searches.iter_mut().map(NoticeSearch::read_notices)).await?;
        if rounds.iter().all(Option::is_none) {
            break;
        }
        let notices = rounds.into_iter().flatten().flatten().collect();
        compare_recalls(banks, notices, &mut quoting).await?;
    }
    let own_bank = banks.client().bank()?;
    for item in select_items(items, IdentifierState::NeedsRecall) {
        let height = item.record.map_or(0, |it| it.height);
        if searches.iter().all(|it| it.has_covered(height)) {
            let id = item.get_original_key(own_bank).id;
            let stated = &item.exception.stated;
            item.problem = stated.check_identifiers(id, &Default::default()).err();
        } else {
            item.identifier_state = IdentifierState::Unread;
        }
    }
    Ok(())
}

/// An item keeps its state unless one of `notices` states its identifiers, or may do so and is unreadable.
async fn compare_recalls(
    banks: &BankResolver,
    mut notices: Vec<AccountEntry>,
    items: &mut [&mut CheckedException],
) -> Result<(), ClientError> {
    let own_bank = banks.client().bank()?;
    let keys: HashSet<_> = (items.iter().map(|it| it.get_original_key(own_bank))).collect();
    notices.retain(|it| get_recalled_key(it).is_some_and(|key| keys.contains(&key)));
    let pairs = resolve_entries(banks, notices, |resolved| {
        let identifiers = resolved
            .details
            .map(|it| it.map(|it| it.list_original_identifiers()));
        (
            get_recalled_key(&resolved.entry),
            identifiers.unwrap_or(Ok(Default::default())).ok(),
        )
    });
    let Some(pairs) = skip_without_secret(pairs.await)? else {
        (items.iter_mut()).for_each(|it| it.problem = Some(Problem::UnusableDetailsSecret));
        return Ok(());
    };
    let mut recalls = HashMap::<Option<TransferKey>, Vec<_>>::new();
    for (key, identifiers) in pairs {
        recalls.entry(key).or_default().push(identifiers);
    }
    for item in items {
        let key = item.get_original_key(own_bank);
        let recalls = recalls.get(&Some(key)).map_or(&[][..], Vec::as_slice);
        let check = |identifiers| item.exception.stated.check_identifiers(key.id, identifiers);
        if recalls.iter().flatten().any(|it| check(it).is_ok()) {
            item.identifier_state = IdentifierState::Compared;
        } else if recalls.contains(&None) {
            item.identifier_state = IdentifierState::Unread;
        }
    }
    Ok(())
}
