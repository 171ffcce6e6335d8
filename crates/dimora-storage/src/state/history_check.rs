//! Checks the account history of a copy: against each account's running hash, or against the history
//! that an execution from block 1 has derived.

use dimora_ledger::{AccountHistory, HistoryHasher, Ledger};
use dimora_types::{BankId, Currency, Digest};

use super::history::{History, encode_key};
use super::history_chunk::{AccountTail, CHUNK_ENTRY_COUNT, Chunk, ChunkEntry, decode_chunk};
use super::{EntryResolver, SharedState, StoredHistory};
use crate::error::{Result, tolerate_damage};
use crate::index::{KeyHasher, Lookup};
use crate::log::LogReader;

/// An import writes a run after this many chunks, which bounds its memory.
const FLUSH_CHUNK_COUNT: u64 = 1 << 16;

impl StoredHistory {
    fn find_tail(&self, bank: BankId, currency: Currency) -> Option<&AccountTail> {
        let mut tails = self.checkpoint.tails.get(bank.0 as usize)?.iter();
        tails.find(|tail| tail.currency == currency)
    }

    /// Returns `None` if the chunk is absent or damaged.
    fn read_chunk(&self, bank: BankId, currency: Currency, number: u64) -> Result<Option<Chunk>> {
        let lookup = match self.find_tail(bank, currency) {
            Some(tail) if tail.entry_count / CHUNK_ENTRY_COUNT == number => {
                Lookup::InMemory(tail.bytes.clone())
            }
            _ => {
                let key = encode_key(bank, currency, number);
                Lookup::InRuns {
                    runs: self.runs.clone(),
                    hash: KeyHasher::new(self.checkpoint.hash_secret).hash_key(&key),
                    key,
                }
            }
        };
        let bytes = tolerate_damage(lookup.read_value())?.flatten();
        Ok(bytes.and_then(|bytes| decode_chunk(&bytes).ok()))
    }

    /// Calls `visit` with the account's chunks, newest first, for as long as each leads to the
    /// running hash after it. Returns false if one that could be read does not.
    pub fn check_running_hash(
        &self,
        account: &AccountHistory,
        log: &LogReader,
        mut visit: impl FnMut(u64, Chunk) -> Result<()>,
    ) -> Result<bool> {
        let (mut expected_hash, mut resolver) = (account.hash, EntryResolver::new(log));
        let first_number = account.uncovered_count.div_ceil(CHUNK_ENTRY_COUNT);
        for number in (first_number..account.entry_count.div_ceil(CHUNK_ENTRY_COUNT)).rev() {
            let previous_count = number * CHUNK_ENTRY_COUNT;
            let count = CHUNK_ENTRY_COUNT.min(account.entry_count - previous_count) as usize;
            let chunk = self.read_chunk(account.bank, account.currency, number)?;
            let Some(mut chunk) = chunk.filter(|chunk| chunk.entries.len() >= count) else {
                break;
            };
            chunk.entries.truncate(count);
            let is_genuine = check_chunk(
                &mut resolver,
                account.currency,
                number,
                &chunk,
                expected_hash,
            )?;
            let (Some(start_hash), Some(is_genuine)) = (chunk.start_hash, is_genuine) else {
                break;
            };
            if !is_genuine {
                return Ok(false);
            }
            expected_hash = start_hash;
            visit(number, chunk)?;
        }
        Ok(true)
    }

    /// Returns true if the running hash proves every entry of the account.
    pub fn is_account_proved(&self, account: &AccountHistory, log: &LogReader) -> Result<bool> {
        Ok(self.count_proved_entries(account, log)? == account.entry_count)
    }

    pub fn count_proved_entries(&self, account: &AccountHistory, log: &LogReader) -> Result<u64> {
        let mut proved_count = 0;
        self.check_running_hash(account, log, |_, chunk| {
            proved_count += chunk.entries.len() as u64;
            Ok(())
        })?;
        Ok(proved_count)
    }

    /// Returns an account with an entry that `derived` lacks or contradicts. If a node serves this history,
    /// an absent chunk is a difference too, unless the history has recorded a loss. Otherwise the entries after
    /// the last derived one do not count, since the history may be ahead of its log and a restore drops them.
    pub fn find_difference(
        &self,
        derived: &mut History,
        is_served: bool,
    ) -> Result<Option<(BankId, Currency)>> {
        derived.apply_queue();
        for (bank, tails) in (0..).map(BankId).zip(&self.checkpoint.tails) {
            for tail in tails {
                let currency = tail.currency;
                let entry_count = (tail.entry_count).min(derived.get_entry_count(bank, currency));
                if is_served && tail.entry_count > entry_count {
                    return Ok(Some((bank, currency)));
                }
                for number in 0..entry_count.div_ceil(CHUNK_ENTRY_COUNT) {
                    let mut stored = self.read_chunk(bank, currency, number)?.unwrap_or_default();
                    if tail.entry_count > entry_count {
                        let remaining_count = entry_count - number * CHUNK_ENTRY_COUNT;
                        stored.entries.truncate(remaining_count as usize);
                    }
                    if stored.entries.is_empty() && is_served && self.checkpoint.lost_height == 0 {
                        return Ok(Some((bank, currency)));
                    }
                    let bytes = derived
                        .start_chunk_lookup(bank, currency, number)
                        .read_value()?;
                    let expected = decode_chunk(&bytes.unwrap_or_default()).unwrap_or_default();
                    let is_wrong = |(index, entry): (usize, &ChunkEntry)| {
                        *entry != ChunkEntry::Missing && expected.entries.get(index) != Some(entry)
                    };
                    if stored.entries.iter().enumerate().any(is_wrong) {
                        return Ok(Some((bank, currency)));
                    }
                }
            }
        }
        Ok(None)
    }
}

/// Returns whether the entries of chunk `number` lead from its running hash to `expected_hash`, or `None` if it
/// has no such hash, or if one of them cannot be read.
pub(crate) fn check_chunk(
    resolver: &mut EntryResolver,
    currency: Currency,
    number: u64,
    chunk: &Chunk,
    expected_hash: Digest,
) -> Result<Option<bool>> {
    let first_sequence = number * CHUNK_ENTRY_COUNT + 1;
    let entries = resolver.resolve_entries(first_sequence, chunk.entries.iter())?;
    let (Some(start_hash), Some(entries)) = (chunk.start_hash, entries) else {
        return Ok(None);
    };
    let mut hasher = HistoryHasher::new(start_hash);
    for (sequence, entry) in (first_sequence..).zip(&entries) {
        if (entry.sequence, entry.currency) != (sequence, currency) {
            return Ok(Some(false));
        }
        hasher.add_entry(entry);
    }
    Ok(Some(hasher.finish() == expected_hash))
}

/// Fills the empty history of `state` with the chunks of `stored` that the running hashes of `ledger` prove,
/// for `bank` or for all banks. Returns the number of accounts whose stored history contradicts them.
pub(crate) fn import_history(
    stored: Option<&StoredHistory>,
    ledger: &Ledger,
    bank: Option<BankId>,
    log: &LogReader,
    state: &SharedState,
) -> Result<u64> {
    // The evidence up to the checkpoint is missing in any case.
    state.history.lock_entries().record_loss(ledger.height());
    let Some(stored) = stored else {
        return Ok(0);
    };
    let (mut forged_count, mut chunk_count) = (0, 0);
    let is_selected = |account: &AccountHistory| bank.is_none_or(|bank| bank == account.bank);
    for account in ledger.list_histories().filter(is_selected) {
        let is_genuine = stored.check_running_hash(&account, log, |number, chunk| {
            let tail = AccountTail::from_chunk(account.currency, number, &chunk);
            (state.history.lock_entries()).insert_chunk(account.bank, tail, ledger.height());
            chunk_count += 1;
            if chunk_count % FLUSH_CHUNK_COUNT == 0 {
                state.write_history_checkpoint()?;
            }
            Ok(())
        })?;
        forged_count += u64::from(!is_genuine);
    }
    Ok(forged_count)
}
