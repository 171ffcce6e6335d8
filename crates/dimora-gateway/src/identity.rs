//! Keeps a payment's identity the same when the bank that its BIC names changes.
//!
//! An alias changes its bank in only one way: a branch's BIC names the head office until the branch
//! registers. Such a branch and its head office therefore share the keys of their guards, and
//! [`BankResolver::find_head_office`] never changes its answer.
//!
//! Release 0.3.0 wrote those keys with the branch's own id, and the ledger keeps some of them for
//! good. A bank may also still run that release. So a transfer to such a branch checks and writes
//! these *branch guards* too, as its extra guards.
//!
//! [`BankResolver::find_head_office`]: crate::banks::BankResolver::find_head_office

use dimora_client::{Client, ClientError};
use dimora_types::{
    BankId, ClusterFile, Guard, GuardLookup, GuardMode, Height, MAX_GUARD_LOOKUP_COUNT, Outcome,
    Query, Transfer,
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

pub(crate) fn convert_to_check(guard: Guard) -> Guard {
    Guard {
        mode: GuardMode::CheckOnly,
        ..guard
    }
}

/// Returns for each of `items` whether one of its guards would stop it as a new id.
pub(crate) async fn find_guard_conflicts(
    client: &Client,
    items: &[AmendableTransfer],
) -> Result<Vec<bool>, ClientError> {
    let lookups = items.iter().map(|item| GuardLookup {
        created_at: item.transfer.created_at,
        checks: item.transfer.repeat_checks,
    });
    let lookups: Vec<_> = lookups.collect();
    let mut reads = Vec::new();
    for page in lookups.chunks(MAX_GUARD_LOOKUP_COUNT) {
        let count = page.len();
        reads.push(
            client.read(Query::Guards(page.to_vec()), move |outcome| match outcome {
                Outcome::Guards(conflicts) if conflicts.len() == count => Some(conflicts.clone()),
                _ => None,
            }),
        );
    }
    let answers = try_join_all(reads).await?;
    Ok(answers.into_iter().flat_map(|it| it.value).collect())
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
