//! What only rule version 1 needs: the hash and the encoding of its books, and the upgrade from it.

use std::io;
use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::push_varints;
use dimora_types::{BankId, Digest, Hasher, MAX_CURRENCY_COUNT, RuleVersion, View, decode_list};

use crate::books::{BookChanges, Books, encode_accounts};
use crate::ledger::Ledger;
use crate::limits::MAX_PENDING_COUNT;
use crate::seal::Sealer;

/// The banks are hashed in partitions of consecutive ids.
const PARTITION_BANK_COUNT: u32 = 16;

/// The digest of each partition.
#[derive(Clone, Debug, Default)]
pub(crate) struct PartitionDigests(Vec<[u8; 32]>);

impl PartitionDigests {
    /// Returns the digest of `books`, of which `changes` are new since the last call.
    pub fn compute_digest(&mut self, books: &Books, changes: &BookChanges) -> Digest {
        let bank_count = books.list_books().len() as u32;
        (self.0).resize(bank_count.div_ceil(PARTITION_BANK_COUNT) as usize, [0; 32]);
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
                for stored in books.pending.list_for_payer(bank) {
                    buffer.extend_from_slice(&stored.compute_digest().0);
                }
            }
            let mut hasher = Hasher::new("dimora/partition/1");
            self.0[partition as usize] = hasher.add_bytes(&buffer).finish().0;
        }
        let digests = self.0.as_flattened();
        Hasher::new("dimora/books/1").add_bytes(digests).finish()
    }
}

impl Ledger {
    /// Migrates the state to rule version 2, before the first such block, which is in `view`.
    pub(crate) fn upgrade_from_version_1(&mut self, view: View) {
        // A version 1 snapshot does not keep the order of the pending transfers.
        let list = self.books.pending.take_list();
        let mut sorted: Vec<_> = list.iter().collect();
        sorted.sort_by_cached_key(|stored| stored.get_key());
        for stored in sorted {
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
        for (bank, book) in self.books.list_books() {
            let pending_count = self.books.pending.count_for_payer(bank) as u32;
            (&book.accounts[..], pending_count).serialize(bytes)?;
            for stored in self.books.pending.list_for_payer(bank) {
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
