//! The store on which a variant of a block of rule version 4 executes.

use std::collections::BTreeMap;

use dimora_types::{Evidence, TransferKey, TransferRecord, View};

use crate::id_log::{IdLog, PageRecords, RecordLocation};
use crate::postings::BlockPostings;
use crate::store::{LedgerStore, StoredRecord};

/// One way to execute a block. See [`crate::Ledger::find_variant`].
#[derive(Clone, Debug, Default)]
pub struct BlockVariant {
    /// What the block reads under each of these keys, until it writes the key.
    pub(super) guards: BTreeMap<TransferKey, Option<TransferRecord>>,
}

impl BlockVariant {
    /// Returns the store on which the block must execute, in place of `store`.
    pub fn wrap_store<E>(
        self,
        store: &mut dyn LedgerStore<Error = E>,
    ) -> impl LedgerStore<Error = E> {
        VariantStore {
            store,
            variant: self,
            trial: None,
        }
    }
}

/// What the blocks of a trial have written.
pub(super) struct TrialRecords {
    /// The store has no record in this page or a later one.
    first_page_number: u64,
    /// The newest record of each key in each page.
    records: BTreeMap<(TransferKey, u64), TransferRecord>,
    pages: BTreeMap<u64, PageRecords>,
    permanent_records: BTreeMap<TransferKey, TransferRecord>,
}

impl TrialRecords {
    pub fn new(id_log: &IdLog) -> Self {
        Self {
            first_page_number: id_log.open_page_number()
                + u64::from(!id_log.open_page().is_empty()),
            records: BTreeMap::new(),
            pages: BTreeMap::new(),
            permanent_records: BTreeMap::new(),
        }
    }

    fn find_record(&self, key: &TransferKey, end_page_number: u64) -> Option<StoredRecord> {
        let mut versions = self.records.range((*key, 0)..(*key, end_page_number));
        let (&(_, page_number), &record) = versions.next_back()?;
        Some(StoredRecord {
            page_number,
            record,
        })
    }
}

pub(super) struct VariantStore<'a, E> {
    store: &'a mut dyn LedgerStore<Error = E>,
    pub variant: BlockVariant,
    /// If present, it takes the writes in place of `store`, which has not prepared the block's keys.
    trial: Option<&'a mut TrialRecords>,
}

impl<'a, E> VariantStore<'a, E> {
    pub fn start_trial(
        store: &'a mut dyn LedgerStore<Error = E>,
        records: &'a mut TrialRecords,
    ) -> Self {
        Self {
            store,
            variant: BlockVariant::default(),
            trial: Some(records),
        }
    }
}

impl<E> LedgerStore for VariantStore<'_, E> {
    type Error = E;

    fn get_record(
        &mut self,
        key: &TransferKey,
        key_index: Option<u32>,
    ) -> Result<Option<StoredRecord>, E> {
        if let Some(record) = self.variant.guards.get(key) {
            // Every page after the closed generations counts as listed.
            let page_number = u64::MAX;
            return Ok(record.map(|record| StoredRecord {
                page_number,
                record,
            }));
        }
        let Some(trial) = &self.trial else {
            return self.store.get_record(key, key_index);
        };
        match trial.find_record(key, u64::MAX) {
            None => self.store.get_record(key, None),
            found => Ok(found),
        }
    }

    fn get_earlier_record(
        &mut self,
        key: &TransferKey,
        end_page_number: u64,
    ) -> Result<Option<StoredRecord>, E> {
        match (self.trial.as_ref()).and_then(|trial| trial.find_record(key, end_page_number)) {
            None => self.store.get_earlier_record(key, end_page_number),
            found => Ok(found),
        }
    }

    fn put_record(
        &mut self,
        key: TransferKey,
        record: TransferRecord,
        location: RecordLocation<'_>,
    ) {
        self.variant.guards.remove(&key);
        let Some(trial) = &mut self.trial else {
            return self.store.put_record(key, record, location);
        };
        trial.records.insert((key, location.page_number), record);
        (trial.pages.entry(location.page_number).or_default()).push((key, record));
    }

    fn get_permanent_record(
        &mut self,
        key: &TransferKey,
        key_index: Option<u32>,
    ) -> Result<Option<TransferRecord>, E> {
        let Some(trial) = &self.trial else {
            return self.store.get_permanent_record(key, key_index);
        };
        match trial.permanent_records.get(key) {
            None => self.store.get_permanent_record(key, None),
            found => Ok(found.copied()),
        }
    }

    fn put_permanent_record(
        &mut self,
        key: TransferKey,
        record: TransferRecord,
        location: RecordLocation<'_>,
    ) {
        match &mut self.trial {
            Some(trial) => _ = trial.permanent_records.insert(key, record),
            None => self.store.put_permanent_record(key, record, location),
        }
    }

    fn read_id_page(&mut self, page_number: u64) -> Result<PageRecords, E> {
        let Some(trial) = &self.trial else {
            return self.store.read_id_page(page_number);
        };
        let mut records = match page_number < trial.first_page_number {
            true => self.store.read_id_page(page_number)?,
            false => PageRecords::new(),
        };
        records.extend(trial.pages.get(&page_number).into_iter().flatten());
        Ok(records)
    }

    fn append_postings(&mut self, postings: &BlockPostings) {
        if self.trial.is_none() {
            self.store.append_postings(postings);
        }
    }

    fn put_evidence(&mut self, view: View, evidence: &Evidence) {
        if self.trial.is_none() {
            self.store.put_evidence(view, evidence);
        }
    }
}
