//! Account entries together with their counterparties and their opened customer details.

use dimora_client::{ClientError, UnreadableDetails};
use dimora_types::{AccountEntry, Bank};

use crate::banks::BankResolver;
use crate::details::CustomerDetails;

pub struct ResolvedEntry {
    /// Its reference is the decrypted one, if the details have opened.
    pub entry: AccountEntry,
    pub counterparty: Option<Bank>,
    pub details: Option<Result<CustomerDetails, UnreadableDetails>>,
}

pub async fn resolve_entries(
    banks: &BankResolver,
    entries: Vec<AccountEntry>,
) -> Result<Vec<ResolvedEntry>, ClientError> {
    let contents = banks.keyring().read_details(&entries).await?;
    let mut resolved_entries = Vec::with_capacity(entries.len());
    for (mut entry, content) in entries.into_iter().zip(contents) {
        let details = content.map(|content| {
            let content = content?;
            entry.reference = content.reference;
            CustomerDetails::from_bytes(&content.details).ok_or(UnreadableDetails::Invalid)
        });
        resolved_entries.push(ResolvedEntry {
            counterparty: banks.get_counterparty(&entry).await?,
            entry,
            details,
        });
    }
    Ok(resolved_entries)
}
