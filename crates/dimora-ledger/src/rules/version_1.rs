//! Rule version 1, the hash and the encoding of its books, and the upgrade from it.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::push_varints;
use dimora_types::{
    BankId, Digest, Hasher, MAX_CURRENCY_COUNT, RuleVersion, TransferKey, View, decode_list,
};

use super::{Rules, version_2};
use crate::books::{BookChanges, Books, PendingChange, StoredPending, encode_accounts};
use crate::ledger::Ledger;
use crate::limits::MAX_PENDING_COUNT;
use crate::seal::Sealer;
use crate::shared_list::SharedList;

pub(super) const RULES: Rules = Rules {
    answers_conflicts: false,
    skips_covered_records: false,
    limits_restricted_records: false,
    limits_expiries: false,
    limits_all_pending: false,
    tallies_evidence: false,
    records_early_commands: false,
    checks_new_members: false,
    ..version_2::RULES
};

/// The banks are hashed in partitions of consecutive ids.
const PARTITION_BANK_COUNT: u32 = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct PartitionDigests {
    partitions: Vec<[u8; 32]>,
    /// The key of each pending transfer, in the order of the list.
    pending_keys: Vec<TransferKey>,
    pending_digests: BTreeMap<TransferKey, Digest>,
}

impl PartitionDigests {
    fn apply_pending_change(&mut self, change: &PendingChange) {
        match change {
            PendingChange::Push(stored) => {
                self.pending_keys.push(stored.get_key());
                (self.pending_digests).insert(stored.get_key(), stored.compute_digest());
            }
            PendingChange::SwapRemove(index) => {
                (self.pending_digests).remove(&self.pending_keys.swap_remove(*index));
            }
            PendingChange::Clear => unreachable!("only the upgrades clear the list"),
        }
    }

    /// Returns the digest of `books`, of which `changes` are new since the last call.
    pub fn compute_digest(&mut self, books: &Books, changes: &BookChanges) -> Digest {
        (changes.pending.iter()).for_each(|change| self.apply_pending_change(change));
        let bank_count = books.list_books().len() as u32;
        (self.partitions).resize(bank_count.div_ceil(PARTITION_BANK_COUNT) as usize, [0; 32]);
        let banks = changes.books.iter().map(|(bank, _)| bank);
        let mut partitions: Vec<_> = banks.map(|it| (it.0 - 1) / PARTITION_BANK_COUNT).collect();
        partitions.dedup();
        for partition in partitions {
            let first_bank = partition * PARTITION_BANK_COUNT + 1;
            let last_bank = bank_count.min((partition + 1) * PARTITION_BANK_COUNT);
            let mut buffer = Vec::new();
            for bank in (first_bank..=last_bank).map(BankId) {
                encode_accounts(books.get_accounts(bank), &mut buffer);
                push_varints([books.pending.count_for_payer(bank) as u64], &mut buffer);
                let [first, last] = [0, u128::MAX].map(|id| TransferKey {
                    payer: bank,
                    id: id.into(),
                });
                for (_, digest) in self.pending_digests.range(first..=last) {
                    buffer.extend_from_slice(&digest.0);
                }
            }
            let mut hasher = Hasher::new("dimora/partition/1");
            self.partitions[partition as usize] = hasher.add_bytes(&buffer).finish().0;
        }
        let digests = self.partitions.as_flattened();
        Hasher::new("dimora/books/1").add_bytes(digests).finish()
    }
}

impl Ledger {
    /// Migrates the state to rule version 2, before the first such block, which is in `view`.
    pub(super) fn upgrade_from_version_1(&mut self, view: View) {
        // A version 1 snapshot does not keep the order of the pending transfers.
        self.partition_digests = PartitionDigests::default();
        for stored in sort_by_key(&self.books.pending.take_list()) {
            (self.books.pending).insert(stored.get_key().payer, &stored.decode());
        }
        self.sealer.submit_step(Sealer::start_running_hashes);
        let guards = self.guards.get_mut();
        guards.add_keys(self.cluster.genesis_directory());
        guards.add_keys(&self.registry.directory);
        // Version 1 recorded evidence for views that had not ended.
        self.registry
            .get_mut()
            .evidence_views
            .retain(|ended_view| *ended_view < view);
    }

    /// Writes what follows the id log in a snapshot.
    pub(crate) fn write_version_1(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let mut sorted = sort_by_key(self.books.pending.list()).into_iter();
        for (bank, book) in self.books.list_books() {
            let pending_count = self.books.pending.count_for_payer(bank) as u32;
            (&book.accounts[..], pending_count).serialize(bytes)?;
            for stored in sorted.by_ref().take(pending_count as usize) {
                bytes.extend_from_slice(stored.get_encoding(RuleVersion::V1));
            }
        }
        match NonZeroU64::new(self.id_log.next_compacted_page) {
            Some(page_number) => page_number.serialize(bytes),
            None => Ok(()),
        }
    }

    pub(crate) fn read_version_1(&mut self, reader: &mut &[u8]) -> io::Result<()> {
        for _ in self.registry.directory.banks() {
            let bank = self.books.add_bank();
            for account in decode_list::<MAX_CURRENCY_COUNT, _>(reader)? {
                self.books.set_account(bank, account);
            }
            for pending in decode_list::<MAX_PENDING_COUNT, _>(reader)? {
                self.books.pending.insert(bank, &pending);
            }
        }
        if !reader.is_empty() {
            self.id_log.next_compacted_page = NonZeroU64::deserialize(reader)?.get();
        }
        Ok(())
    }
}

fn sort_by_key(list: &SharedList<StoredPending>) -> Vec<&StoredPending> {
    let mut sorted: Vec<_> = list.iter().collect();
    sorted.sort_by_cached_key(|stored| stored.get_key());
    sorted
}
