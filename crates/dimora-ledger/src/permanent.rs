//! The permanent log, and what each bank has used of it.
//!
//! Invariant: a record that is appended is never dropped, so each use by a bank has a quota. Markers
//! and their guards share a limit that the operators set. Pins have a limit per bank and day.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::push_varints;
use dimora_types::{
    BankId, Digest, Timestamp, TransferKey, TransferRecord, convert_to_ms, hash_value,
};

use crate::digest_tree::DigestTree;
use crate::id_log::{IdLog, RecordLocation};
use crate::limits::{DEFAULT_MARKER_LIMIT, MAX_PERIOD_PIN_COUNT, PIN_PERIOD};

/// The `retain_until` of every permanent record.
pub(crate) const FOR_EVER: Timestamp = Timestamp(u64::MAX);

/// The markers and permanent guards of all banks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarkerUsage {
    pub count: u64,
    /// From this count on, only a bank that has less than an equal share of it can add more.
    pub limit: u64,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct BankUsage {
    marker_count: u64,
    pin_period: u64,
    /// The pins that the bank has made in `pin_period`.
    pin_count: u32,
}

#[derive(Clone, Debug)]
pub(crate) struct PermanentState {
    log: IdLog,
    markers: MarkerUsage,
    /// By bank id, up to the last bank that has a record.
    banks: Vec<BankUsage>,
    tree: DigestTree,
    /// A block that writes no permanent record hashes nothing here.
    digest: Option<Digest>,
}

impl PermanentState {
    fn new(log: IdLog, markers: MarkerUsage, banks: Vec<BankUsage>) -> Self {
        let mut tree = DigestTree::default();
        (0..banks.len()).for_each(|index| tree.mark_changed(index));
        Self {
            log,
            markers,
            banks,
            tree,
            digest: None,
        }
    }

    pub fn log(&self) -> &IdLog {
        &self.log
    }

    pub fn get_marker_usage(&self) -> MarkerUsage {
        self.markers
    }

    pub fn set_marker_limit(&mut self, limit: u64) {
        self.markers.limit = limit;
        self.digest = None;
    }

    /// Returns true if `payer` may send undated transfers.
    pub fn has_marker_room(&self, payer: BankId, bank_count: usize) -> bool {
        let MarkerUsage { count, limit } = self.markers;
        count < limit
            || (count / 2 < limit && self.get_usage(payer).marker_count < limit / bank_count as u64)
    }

    /// Returns true if `bank` may make `count` pins at `time`.
    pub fn has_pin_room(&self, bank: BankId, time: Timestamp, count: u32) -> bool {
        let usage = self.get_usage(bank);
        usage.pin_period != compute_pin_period(time)
            || usage.pin_count.saturating_add(count) <= MAX_PERIOD_PIN_COUNT
    }

    /// Appends a marker or a guard of `payer`.
    pub fn append_marker(
        &mut self,
        payer: BankId,
        key: &TransferKey,
        record: &TransferRecord,
    ) -> RecordLocation<'_> {
        self.markers.count = self.markers.count.saturating_add(1);
        let usage = self.get_usage_mut(payer);
        usage.marker_count = usage.marker_count.saturating_add(1);
        self.log.append_permanent_record(key, record)
    }

    pub fn append_pin(
        &mut self,
        bank: BankId,
        time: Timestamp,
        key: &TransferKey,
        record: &TransferRecord,
    ) -> RecordLocation<'_> {
        let usage = self.get_usage_mut(bank);
        if usage.pin_period != compute_pin_period(time) {
            usage.pin_period = compute_pin_period(time);
            usage.pin_count = 0;
        }
        usage.pin_count += 1;
        self.log.append_permanent_record(key, record)
    }

    /// A close needs no quota, since only ledger time causes one.
    pub fn append_close_record(
        &mut self,
        key: &TransferKey,
        record: &TransferRecord,
    ) -> RecordLocation<'_> {
        self.digest = None;
        self.log.append_permanent_record(key, record)
    }

    pub fn compute_digest(&mut self) -> Digest {
        *self.digest.get_or_insert_with(|| {
            let banks = self.tree.compute_digest(self.banks.len(), |index, buffer| {
                let usage = self.banks[index];
                let numbers = [usage.marker_count, usage.pin_period, usage.pin_count.into()];
                push_varints(numbers, buffer);
            });
            let content = (self.log.compute_digest(), self.markers, banks);
            hash_value("dimora/permanent/1", &content)
        })
    }

    fn get_usage(&self, bank: BankId) -> BankUsage {
        (self.banks.get(bank.0 as usize).copied()).unwrap_or_default()
    }

    fn get_usage_mut(&mut self, bank: BankId) -> &mut BankUsage {
        let index = bank.0 as usize;
        while self.banks.len() <= index {
            self.tree.mark_changed(self.banks.len());
            self.banks.push(BankUsage::default());
        }
        self.tree.mark_changed(index);
        self.digest = None;
        &mut self.banks[index]
    }
}

fn compute_pin_period(time: Timestamp) -> u64 {
    time.0 / convert_to_ms(PIN_PERIOD)
}

impl Default for PermanentState {
    fn default() -> Self {
        let markers = MarkerUsage {
            count: 0,
            limit: DEFAULT_MARKER_LIMIT,
        };
        Self::new(IdLog::new(), markers, Vec::new())
    }
}

impl BorshSerialize for PermanentState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.log, self.markers, &self.banks).serialize(writer)
    }
}

impl BorshDeserialize for PermanentState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (log, markers, banks) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(log, markers, banks))
    }
}
