//! A [`LedgerStore`] in memory, for tests and for replaying short histories.

use std::collections::BTreeMap;
use std::convert::Infallible;

use dimora_types::{AccountEntry, BankId, Currency, Evidence, TransferKey, TransferRecord, View};
use smallvec::SmallVec;

use crate::id_log::{IdLog, PageRecords, RecordLocation, decode_id_page};
use crate::postings::BlockPostings;
use crate::store::{LedgerStore, StoredRecord};

#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    /// The records of each key, oldest first. No list is empty.
    pub records: BTreeMap<TransferKey, SmallVec<[StoredRecord; 1]>>,
    pub permanent_records: BTreeMap<TransferKey, TransferRecord>,
    pub entries: BTreeMap<(BankId, Currency), Vec<AccountEntry>>,
    pub evidence: BTreeMap<View, Evidence>,
    pages: MemoryPages,
}

/// The pages of the id log, by number.
#[derive(Clone, Debug, Default)]
pub struct MemoryPages(BTreeMap<u64, Vec<u8>>);

impl MemoryPages {
    pub fn append_record(&mut self, location: RecordLocation<'_>) {
        let page = self.0.entry(location.page_number).or_default();
        page.extend_from_slice(location.bytes);
    }

    /// Panics if no record was appended to `page_number`.
    pub fn read_page(&self, page_number: u64) -> PageRecords {
        decode_id_page(&self.0[&page_number]).expect("the id log has encoded the page")
    }
}

impl MemoryStore {
    /// Drops the pages that `id_log` no longer lists, as a checkpoint does.
    pub fn prune_records(&mut self, id_log: &IdLog) {
        self.pages.0.retain(|number, _| id_log.lists_page(*number));
        self.records.retain(|_, versions| {
            versions.retain(|stored| id_log.lists_page(stored.page_number));
            !versions.is_empty()
        });
    }

    pub fn get_newest_record(&self, key: &TransferKey) -> Option<TransferRecord> {
        Some(self.records.get(key)?.last()?.record)
    }
}

impl LedgerStore for MemoryStore {
    type Error = Infallible;

    fn get_record(
        &mut self,
        key: &TransferKey,
        _: Option<u32>,
    ) -> Result<Option<StoredRecord>, Infallible> {
        self.get_earlier_record(key, u64::MAX)
    }

    fn get_earlier_record(
        &mut self,
        key: &TransferKey,
        end_page_number: u64,
    ) -> Result<Option<StoredRecord>, Infallible> {
        let mut versions = self.records.get(key).into_iter().flatten();
        Ok(versions
            .rfind(|stored| stored.page_number < end_page_number)
            .copied())
    }

    fn put_record(
        &mut self,
        key: TransferKey,
        record: TransferRecord,
        location: RecordLocation<'_>,
    ) {
        self.pages.append_record(location);
        let page_number = location.page_number;
        (self.records.entry(key).or_default()).push(StoredRecord {
            page_number,
            record,
        });
    }

    fn get_permanent_record(
        &mut self,
        key: &TransferKey,
        _: Option<u32>,
    ) -> Result<Option<TransferRecord>, Infallible> {
        Ok(self.permanent_records.get(key).copied())
    }

    fn put_permanent_record(
        &mut self,
        key: TransferKey,
        record: TransferRecord,
        _: RecordLocation<'_>,
    ) {
        self.permanent_records.insert(key, record);
    }

    fn read_id_page(&mut self, page_number: u64) -> Result<PageRecords, Infallible> {
        Ok(self.pages.read_page(page_number))
    }

    fn append_postings(&mut self, postings: &BlockPostings) {
        for (bank, entry) in postings.list_entries() {
            let entries = self.entries.entry((bank, entry.currency)).or_default();
            entries.push(entry);
        }
    }

    fn put_evidence(&mut self, view: View, evidence: &Evidence) {
        self.evidence.insert(view, evidence.clone());
    }
}
