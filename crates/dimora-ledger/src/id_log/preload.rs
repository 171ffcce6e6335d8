//! An id window for tests and benchmarks, whose records are a function of their index.
//!
//! A ledger that opens with them has another state hash than its cluster file gives, so only nodes
//! with the same preload agree with it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    Amount, BankId, ClusterFile, Currency, Fingerprint, PaymentDetails, RecordExtension,
    RuleVersion, Timestamp, Transfer, TransferId, TransferKey, TransferRecord, TransferStatus,
    convert_to_ms,
};

use super::page::OpenPage;
use super::{
    GENERATION_DURATION_DIVISOR, Generation, IdLog, MAX_GENERATION_PAGE_COUNT, hash_id_page,
};
use crate::{Ledger, StoredRecord};

/// They fit in [`MAX_GENERATION_PAGE_COUNT`] pages.
const MAX_GENERATION_ID_COUNT: u64 = 6_000_000;

/// The banks take turns after this many ids.
const PAYER_ID_COUNT: u64 = 16;

/// The low half of an id is its index, after the two bits of a UUID's variant.
const UUID_VARIANT: u64 = 1 << 63;

/// `id_count` settled transfers of all banks, whose ages are spread evenly over the id window.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct IdPreload {
    id_count: u64,
    bank_count: u32,
    id_window_ms: u64,
    end_time: Timestamp,
    /// The ids are UUIDs of version 7 if this is set, and otherwise of version 4.
    pub is_time_ordered: bool,
    /// Records of rule version 1 are 12 bytes shorter.
    pub has_version_1_records: bool,
}

impl IdPreload {
    /// The newest id is created just before `end_time`, and the oldest one id window earlier.
    pub fn new(cluster: &ClusterFile, id_count: u64, end_time: Timestamp) -> Self {
        Self {
            id_count,
            bank_count: cluster.spec().banks.len() as u32,
            id_window_ms: convert_to_ms(cluster.id_window()),
            end_time,
            is_time_ordered: false,
            has_version_1_records: false,
        }
    }

    fn get_generation_id_count(&self) -> u64 {
        let count = self.id_count.div_ceil(GENERATION_DURATION_DIVISOR.into());
        count.clamp(1, MAX_GENERATION_ID_COUNT)
    }

    pub fn generation_count(&self) -> u64 {
        self.id_count.div_ceil(self.get_generation_id_count())
    }

    /// Only the oldest generation can be shorter than the others.
    fn list_indexes(&self, generation_index: u64) -> Range<u64> {
        let size = self.get_generation_id_count();
        let end = self.id_count - (self.generation_count() - 1 - generation_index) * size;
        end.saturating_sub(size)..end
    }

    fn get_creation_time(&self, index: u64) -> Timestamp {
        let newer_share = (self.id_count - index) as f64 / self.id_count as f64;
        let age_ms = (newer_share * self.id_window_ms as f64) as u64;
        Timestamp(self.end_time.0.saturating_sub(age_ms))
    }

    /// All ids of a generation are retained as long as its newest.
    pub fn get_expiry(&self, index: u64) -> Timestamp {
        let offset_from_end = (self.id_count - 1 - index) % self.get_generation_id_count();
        Timestamp(self.get_creation_time(index + offset_from_end).0 + self.id_window_ms)
    }

    /// Maps a random number to the index of one of the ids of `payer`, of any age.
    pub fn select_index(&self, payer: BankId, random: u64) -> Option<u64> {
        let round_size = PAYER_ID_COUNT * u64::from(self.bank_count);
        let round = (random / PAYER_ID_COUNT).checked_rem(self.id_count.div_ceil(round_size))?;
        let offset = u64::from(payer.0 - 1) * PAYER_ID_COUNT + random % PAYER_ID_COUNT;
        Some(round * round_size + offset).filter(|index| *index < self.id_count)
    }

    pub fn get_key(&self, index: u64) -> TransferKey {
        let scattered_bits = index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (first_48_bits, version) = match self.is_time_ordered {
            true => (self.get_creation_time(index).0, 7),
            false => (scattered_bits >> 16, 4),
        };
        let high_half = (first_48_bits << 16) | (version << 12) | (scattered_bits >> 52);
        let id = (u128::from(high_half) << 64) | u128::from(UUID_VARIANT | index);
        TransferKey {
            payer: BankId((index / PAYER_ID_COUNT % u64::from(self.bank_count)) as u32 + 1),
            id: TransferId(id.to_be_bytes()),
        }
    }

    fn get_payee(payer: BankId) -> BankId {
        BankId(1 + u32::from(payer.0 == 1))
    }

    /// Returns the transfer that its payer would send again.
    pub fn build_transfer(&self, index: u64) -> Transfer {
        let TransferKey { payer, id } = self.get_key(index);
        let (payee, created_at) = (Self::get_payee(payer), self.get_creation_time(index));
        Transfer::new(id, payee, Amount(1), Currency::EUR, created_at)
    }

    fn build_record(&self, index: u64) -> TransferRecord {
        let version = match self.has_version_1_records {
            true => RuleVersion::V1,
            false => RuleVersion::CURRENT,
        };
        let transfer = self.build_transfer(index);
        let fingerprint = Fingerprint::compute(&transfer, version);
        TransferRecord {
            status: TransferStatus::Settled,
            details: PaymentDetails::with_fingerprint(&transfer, fingerprint),
            height: 1,
            retain_until: self.get_expiry(index),
            extension: RecordExtension::default(),
        }
    }

    /// The page number is the first of the record's generation.
    pub fn find_record(&self, key: &TransferKey) -> Option<StoredRecord> {
        let index = u128::from_be_bytes(key.id.0) as u64 ^ UUID_VARIANT;
        (index < self.id_count && self.get_key(index) == *key).then(|| {
            let newer_count = (self.id_count - 1 - index) / self.get_generation_id_count();
            StoredRecord {
                page_number: (self.generation_count() - 1 - newer_count)
                    * MAX_GENERATION_PAGE_COUNT,
                record: self.build_record(index),
            }
        })
    }

    /// Returns a generation without pages. Its page numbers do not depend on the other generations.
    pub fn start_generation(&self, generation_index: u64) -> Generation {
        let first_index = self.list_indexes(generation_index).start;
        let first_number = generation_index * MAX_GENERATION_PAGE_COUNT;
        Generation {
            pages: first_number..first_number,
            opened_at: self.get_creation_time(first_index),
            retain_until: self.get_expiry(first_index),
            ..Generation::default()
        }
    }

    /// Calls `write_page` with each page of the generation, in order.
    pub fn build_generation<E>(
        &self,
        generation_index: u64,
        mut write_page: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<Generation, E> {
        let indexes = self.list_indexes(generation_index);
        let (mut generation, mut page) = (self.start_generation(generation_index), OpenPage::new());
        let mut record = self.build_record(indexes.start);
        for index in indexes.clone() {
            let key = self.get_key(index);
            record.details.payee = Self::get_payee(key.payer);
            page.append_record(&key, &record);
            if page.is_full_for(&record) || index + 1 == indexes.end {
                let bytes = page.take_page();
                generation.digest = hash_id_page(&generation.digest, &bytes);
                generation.pages.end += 1;
                write_page(&bytes)?;
            }
        }
        Ok(generation)
    }

    /// Returns the genesis state with `generations`, which are the oldest ones, in order.
    pub fn build_ledger(cluster: &ClusterFile, generations: Vec<Generation>) -> Ledger {
        let mut ledger = Ledger::new(cluster);
        let end = generations.last().map_or(0, |it| it.pages.end);
        ledger.id_log = IdLog::new();
        ledger.id_log.closed = generations;
        ledger.id_log.current.pages = end..end;
        ledger.update_state_hash();
        ledger
    }
}
