//! The hash of the books under rule version 1.

use std::collections::BTreeMap;

use dimora_types::varint::push_varints;
use dimora_types::{BankId, Digest, Hasher, TransferKey};

use crate::books::{BookChanges, Books, PendingChange, encode_accounts};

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
            PendingChange::Clear => {
                unreachable!("only the upgrades and later rules make this change")
            }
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
