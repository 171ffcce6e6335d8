//! Keeps a payment's identity the same when the bank that its BIC names changes.
//!
//! An alias changes its bank in only one way: a branch's BIC names the head office until the branch
//! registers. Such a branch and its head office therefore share the keys of their guards, and
//! [`BankResolver::find_head_office`] never changes its answer.
//!
//! Release 0.3.0 wrote those keys with the branch's own id, and the ledger keeps some of them for
//! good. So a transfer to such a branch is also checked against these *branch guards*.
//!
//! [`BankResolver::find_head_office`]: crate::banks::BankResolver::find_head_office

use dimora_client::{Client, ClientError};
use dimora_types::{
    BankId, ClusterFile, Guard, GuardLookup, GuardMode, Height, MAX_GUARD_LOOKUP_COUNT, Outcome,
    Query, RepeatChecks, Transfer,
};
use futures::future::try_join_all;

use crate::guards::Guards;
use crate::redating::AmendableTransfer;

/// Returns the guards that `transfer` writes, and its branch guards. `head_office` is that of its payee.
pub(crate) fn derive_stable_guards(
    transfer: &Transfer,
    head_office: Option<BankId>,
    derive_guards: impl Fn(&Transfer) -> Guards,
) -> (Guards, Guards) {
    let payee_guards = derive_guards(transfer);
    let Some(payee) = head_office else {
        return (payee_guards, [None; 2]);
    };
    let to_head_office = Transfer {
        payee,
        ..transfer.clone()
    };
    (derive_guards(&to_head_office), payee_guards)
}

/// Makes the ledger compare the branch guards of `items`. One fits beside a transfer's single guard.
/// Two are looked up, and replace the transfer's own if they are in conflict, so that the ledger
/// records that conflict.
pub(crate) async fn apply_branch_guards(
    client: &Client,
    items: &mut [AmendableTransfer],
) -> Result<(), ClientError> {
    let mut full_items = Vec::new();
    for item in items.iter_mut() {
        match (&mut item.transfer.repeat_checks.guards, item.branch_guards) {
            (_, [None, None]) => {}
            ([_, slot @ None], [Some(guard), None]) | ([slot @ None, _], [None, Some(guard)]) => {
                *slot = Some(convert_to_check(guard));
            }
            _ => full_items.push(item),
        }
    }
    let pages = full_items.chunks_mut(MAX_GUARD_LOOKUP_COUNT);
    let reads: Vec<_> = pages.map(|page| look_up_guards(client, page)).collect();
    try_join_all(reads).await.map(drop)
}

pub(crate) fn convert_to_check(guard: Guard) -> Guard {
    Guard {
        mode: GuardMode::CheckOnly,
        ..guard
    }
}

async fn look_up_guards(
    client: &Client,
    items: &mut [&mut AmendableTransfer],
) -> Result<(), ClientError> {
    let lookups = items.iter().map(|item| GuardLookup {
        created_at: item.transfer.created_at,
        checks: RepeatChecks {
            guards: item.branch_guards,
            ..item.transfer.repeat_checks
        },
    });
    let (query, item_count) = (Query::Guards(lookups.collect()), items.len());
    let answer = client.read(query, |outcome| match outcome {
        Outcome::Guards(conflicts) if conflicts.len() == item_count => Some(conflicts.clone()),
        _ => None,
    });
    for (item, has_conflict) in items.iter_mut().zip(answer.await?.value) {
        if has_conflict {
            item.transfer.repeat_checks.guards = item.branch_guards;
        }
    }
    Ok(())
}

/// Returns true if `bank` has registered in block `height` or later.
pub(crate) fn is_registered_since(cluster: &ClusterFile, bank: BankId, height: Height) -> bool {
    let Some(bank) = cluster.directory().get_bank(bank) else {
        return true;
    };
    let updates = cluster.updates().iter().rev();
    // A command may name another id than the bank got, so the name identifies its registration.
    updates
        .take_while(|update| (update.receipt.as_ref()).is_some_and(|it| it.height >= height))
        .flat_map(|update| update.command.action.list_new_banks())
        .any(|registered| registered.name == bank.name)
}
