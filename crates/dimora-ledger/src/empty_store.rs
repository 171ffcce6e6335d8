//! A [`LedgerStore`] without content.

use std::convert::Infallible;
use std::hint::black_box;

use dimora_types::{Evidence, TransferKey, TransferRecord, View};

use crate::id_log::{PageRecords, RecordLocation};
use crate::store::{LedgerStore, StoredRecord};

/// Has no record, and keeps none. Execution on it is correct only while every transfer id is new.
pub struct EmptyStore;

impl LedgerStore for EmptyStore {
    type Error = Infallible;

    fn get_record(
        &mut self,
        _: &TransferKey,
        _: Option<u32>,
    ) -> Result<Option<StoredRecord>, Infallible> {
        Ok(None)
    }

    fn get_earlier_record(
        &mut self,
        _: &TransferKey,
        _: u64,
    ) -> Result<Option<StoredRecord>, Infallible> {
        Ok(None)
    }

    fn put_record(&mut self, key: TransferKey, record: TransferRecord, _: RecordLocation<'_>) {
        // Otherwise the compiler could skip the construction of a record in a benchmark.
        black_box((key, record));
    }

    fn get_permanent_record(
        &mut self,
        _: &TransferKey,
        _: Option<u32>,
    ) -> Result<Option<TransferRecord>, Infallible> {
        Ok(None)
    }

    fn put_permanent_record(&mut self, _: TransferKey, _: TransferRecord, _: RecordLocation<'_>) {}

    fn read_id_page(&mut self, _: u64) -> Result<PageRecords, Infallible> {
        Ok(Vec::new())
    }

    fn put_evidence(&mut self, _: View, _: &Evidence) {}
}
