//! Proves one peer's chunk of entries by the account's running hash (T1), for when fewer than f+1 peers hold it.
//!
//! The hash after the chunk is this node's own: that of its checkpoint, or the one at which its next chunk starts.

use std::collections::BTreeMap;

use dimora_ledger::AccountHistory;
use dimora_types::{BankId, ChunkRange, Currency};

use crate::error::{Result, tolerate_damage};
use crate::reader::Reader;
use crate::state::{
    CHUNK_ENTRY_COUNT, Chunk, EntryResolver, check_chunk, decode_chunk, get_last_chunk_number,
    read_stored_ledger, retry_read,
};

#[derive(Default)]
pub(super) struct ChunkProver {
    /// Those of the checkpoint, which is read for the first proof.
    accounts: Option<BTreeMap<(BankId, Currency), AccountHistory>>,
}

impl ChunkProver {
    /// Returns the last chunk of `range` if `bytes` encode it. One with an entry of a pruned block has no proof.
    pub fn prove_chunk(
        &mut self,
        reader: &Reader,
        range: &ChunkRange,
        bytes: &[u8],
    ) -> Result<Option<Chunk>> {
        let ChunkRange {
            bank,
            currency,
            entry_count,
        } = *range;
        let number = get_last_chunk_number(entry_count);
        let earlier_count = number * CHUNK_ENTRY_COUNT;
        let fetched = decode_chunk(bytes).ok();
        let fetched = fetched.filter(|it| it.entries.len() as u64 == entry_count - earlier_count);
        let (Some(mut chunk), Some(account)) =
            (fetched, self.find_account(reader, bank, currency)?)
        else {
            return Ok(None);
        };
        let read_own_chunk = |number| reader.state.history.read_chunk(bank, currency, number);
        let (covered_count, expected_hash) =
            if (entry_count..=earlier_count + CHUNK_ENTRY_COUNT).contains(&account.entry_count) {
                (account.entry_count - earlier_count, Some(account.hash))
            } else {
                (
                    CHUNK_ENTRY_COUNT,
                    read_own_chunk(number + 1)?.and_then(|it| it.start_hash),
                )
            };
        let fetched_count = chunk.entries.len();
        let own_entries = read_own_chunk(number)?.unwrap_or_default().entries;
        (chunk.entries).extend(
            own_entries
                .into_iter()
                .take(covered_count as usize)
                .skip(fetched_count),
        );
        let is_covered =
            earlier_count >= account.uncovered_count && chunk.entries.len() as u64 == covered_count;
        let Some(expected_hash) = expected_hash.filter(|_| is_covered) else {
            return Ok(None);
        };
        let mut resolver = EntryResolver::new(&reader.log);
        let is_genuine = check_chunk(&mut resolver, currency, number, &chunk, expected_hash)?;
        chunk.entries.truncate(fetched_count);
        Ok((is_genuine == Some(true)).then_some(chunk))
    }

    fn find_account(
        &mut self,
        reader: &Reader,
        bank: BankId,
        currency: Currency,
    ) -> Result<Option<AccountHistory>> {
        if self.accounts.is_none() {
            let read = || read_stored_ledger(&reader.log.directory, &reader.settings.cluster);
            let ledger = tolerate_damage(retry_read(read))?.flatten();
            let accounts = ledger.iter().flat_map(|ledger| ledger.list_histories());
            self.accounts = Some(accounts.map(|it| ((it.bank, it.currency), it)).collect());
        }
        Ok(self
            .accounts
            .as_ref()
            .and_then(|it| it.get(&(bank, currency)).copied()))
    }
}
