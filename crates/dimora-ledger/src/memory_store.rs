//! A [`LedgerStore`] in memory, for tests and for replaying short histories.

use std::collections::BTreeMap;
use std::convert::Infallible;

use dimora_types::{
    AccountEntry, BankId, Currency, Evidence, Timestamp, TransferKey, TransferRecord, View,
};

use crate::id_log::{PageRecords, RecordLocation, decode_id_page};
use crate::postings::BlockPostings;
use crate::store::LedgerStore;

#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    pub records: BTreeMap<TransferKey, TransferRecord>,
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
    /// Drops the records that no longer count at `record_horizon`.
    pub fn prune_records(&mut self, record_horizon: Timestamp) {
        self.records
            .retain(|_, record| record.retain_until >= record_horizon);
    }
}

impl LedgerStore for MemoryStore {
    type Error = Infallible;

    fn get_record(
        &mut self,
        key: &TransferKey,
        _: Option<u32>,
    ) -> Result<Option<TransferRecord>, Infallible> {
        Ok(self.records.get(key).copied())
    }

    fn put_record(
        &mut self,
        key: TransferKey,
        record: TransferRecord,
        location: RecordLocation<'_>,
    ) {
        self.pages.append_record(location);
        self.records.insert(key, record);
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
