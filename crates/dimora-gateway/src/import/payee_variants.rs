//! Finds a CSV payee such as `2` that a spreadsheet may have made of another member's id, `002`.

use std::collections::{BTreeMap, HashMap};

use dimora_client::{Client, ClientError};
use dimora_types::{Bank, BankId, Label};
use futures::future::try_join_all;

use super::error::Problem;
use super::words::is_digits;

const MAX_CONCURRENT_READ_COUNT: usize = 64;

/// Returns the position of the first of `positions` that is also another bank's alias without some
/// leading zeros. `payees` has the bank of each.
pub(super) async fn find_ambiguous_payee(
    client: &Client,
    positions: &BTreeMap<Label, u64>,
    payees: &HashMap<Label, BankId>,
) -> Result<Option<(u64, Problem)>, ClientError> {
    if !positions.keys().any(|payee| is_digits(payee.as_str())) {
        return Ok(None);
    }
    let (cluster, later_banks) = (client.cluster(), read_later_banks(client).await?);
    let mut matches = Vec::new();
    for bank in cluster.directory().banks().iter().chain(&later_banks) {
        for (text, alias) in list_unpadded_aliases(bank) {
            if let Ok(payee) = text.parse::<Label>()
                && positions.contains_key(&payee)
                && payees[&payee] != bank.id
            {
                matches.push((positions[&payee], payee, alias.clone()));
            }
        }
    }
    let first_match = matches.into_iter().min();
    Ok(first_match
        .map(|(position, payee, other)| (position, Problem::AmbiguousPayee { payee, other })))
}

/// Returns the alias of one of `banks` that is `text` with further leading zeros, unless `text` names that bank too.
pub fn find_padded_alias<'a>(banks: &'a [Bank], text: &str) -> Option<&'a Label> {
    let others = banks
        .iter()
        .filter(|bank| bank.aliases().all(|it| it.as_str() != text));
    let mut pairs = is_digits(text).then(|| others.flat_map(list_unpadded_aliases))?;
    pairs.find(|pair| pair.0 == text).map(|pair| pair.1)
}

/// Returns each numeric alias of `bank` without any number of its leading zeros, and that alias.
fn list_unpadded_aliases(bank: &Bank) -> impl Iterator<Item = (&str, &Label)> {
    let aliases = bank.member_id.iter().chain([&bank.name]);
    aliases
        .filter(|alias| is_digits(alias.as_str()))
        .flat_map(|alias| {
            let texts = std::iter::successors(Some(alias.as_str()), |it| it.strip_prefix('0'));
            texts.map(move |text| (text, alias))
        })
}

/// Returns the banks that were registered after the cluster file was written.
async fn read_later_banks(client: &Client) -> Result<Vec<Bank>, ClientError> {
    let mut ids = (client.cluster().directory().next_bank_id().0..).map(BankId);
    let mut banks = Vec::new();
    loop {
        let read_count = MAX_CONCURRENT_READ_COUNT.min(banks.len() + 1);
        let reads = ids.by_ref().take(read_count).map(|id| client.get_bank(id));
        for bank in try_join_all(reads).await? {
            let Some(bank) = bank else { return Ok(banks) };
            banks.push(bank);
        }
    }
}
