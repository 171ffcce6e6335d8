//! Account entries together with their counterparties and their opened customer details.

use dimora_client::{ClientError, UnreadableDetails, map_in_parallel};
use dimora_types::{AccountEntry, Bank, Day};

use crate::banks::BankResolver;
use crate::business_days::BusinessDays;
use crate::details::CustomerDetails;
use crate::id_note::{has_own_note, read_text_id};

/// A reader resolves this many pages at a time, so that the nodes, the link and its own threads overlap.
pub(crate) const MAX_CONCURRENT_PAGE_COUNT: usize = 3;

pub struct ResolvedEntry {
    /// Its reference is the decrypted one, if the details have opened.
    pub entry: AccountEntry,
    pub counterparty: Option<Bank>,
    pub details: Option<Result<CustomerDetails, UnreadableDetails>>,
    /// The text under which the entry's owner has sent the transfer.
    pub text_id: Option<String>,
    /// `None` before rule version 4, or without [`BankResolver::with_business_days`].
    pub business_day: Option<Day>,
}

impl ResolvedEntry {
    /// Returns why `text_id` is absent although the entry has one.
    pub fn get_text_id_error(&self) -> Option<&'static str> {
        (self.text_id.is_none() && has_own_note(&self.entry))
            .then_some(UnreadableDetails::KeyMissing.as_str())
    }
}

/// Returns the result of `convert` for each entry. A large page is converted on several threads.
pub async fn resolve_entries<Output: Send + 'static>(
    banks: &BankResolver,
    entries: Vec<AccountEntry>,
    convert: impl Fn(ResolvedEntry) -> Output + Send + Sync + 'static,
) -> Result<Vec<Output>, ClientError> {
    let dated_entries = entries.iter().filter(|_| banks.reads_business_days);
    let heights: Vec<_> = dated_entries.map(|entry| entry.height).collect();
    let (contents, days) = futures::try_join!(
        banks.keyring().read_details(&entries),
        BusinessDays::fetch(banks.client(), &heights)
    )?;
    let has_notes = entries.iter().any(has_own_note);
    let cipher = has_notes
        .then(|| banks.keyring().create_note_cipher())
        .flatten();
    let mut items = Vec::with_capacity(entries.len());
    for (entry, content) in entries.into_iter().zip(contents) {
        items.push((banks.get_counterparty(&entry).await?, entry, content));
    }
    let outputs = map_in_parallel(items, move |(counterparty, mut entry, content)| {
        let details = content.map(|content| {
            let content = content?;
            entry.reference = content.reference;
            CustomerDetails::from_bytes(&content.details).ok_or(UnreadableDetails::Invalid)
        });
        convert(ResolvedEntry {
            text_id: cipher.as_ref().and_then(|it| read_text_id(it, &entry)),
            business_day: days.find_day(entry.height),
            counterparty,
            entry,
            details,
        })
    });
    outputs.await
}
