//! Rule version 1, the encoding of its books, and the upgrade from it.

mod partitions;

use std::io;
use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Digest, MAX_CURRENCY_COUNT, RuleVersion, View, decode_list};
pub(crate) use partitions::PartitionDigests;

use super::{Rules, version_2};
use crate::books::{BookChanges, StoredPending};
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

impl Ledger {
    /// Returns the digest of the books if the ledger is at rule version 1.
    pub(crate) fn compute_version_1_books(&mut self, changes: &BookChanges) -> Option<Digest> {
        (self.version == RuleVersion::V1)
            .then(|| (self.partition_digests).compute_digest(&self.books, changes))
    }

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
