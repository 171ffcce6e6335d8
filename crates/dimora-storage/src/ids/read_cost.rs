//! Estimates, from memory alone, the time that the old ids of a request will take to read.
//!
//! Every node reads them before it can execute any later block, so admission charges the bank for that
//! time. No outcome depends on the estimate. `journal/old-id-limit.md` has the measurements.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use dimora_ledger::{derive_guard_key, list_operation_keys};
use dimora_types::{SignedRequest, TransferKey};

use super::key::{IndexKey, get_id_time};
use super::prepared::IdProber;

/// The time per old id until one is measured, which is that of a cold page cache, and its bounds.
const INITIAL_KEY_TIME_NS: u32 = 100_000;
const MIN_KEY_TIME_NS: u32 = 2000;
const MAX_KEY_TIME_NS: u32 = 500_000;

/// The mean follows about this many of the latest old ids.
const AVERAGED_KEY_COUNT: usize = 1000;

/// The estimate tests one id in this many, and at least this many ids.
const SAMPLE_STRIDE: usize = 16;

/// Fewer than one new random id in this many passes a filter by chance.
const FALSE_MATCH_DIVISOR: f64 = 16.0;

/// The mean time that the reads for one old id have taken, in nanoseconds.
pub(super) struct ReadCost(AtomicU32);

impl Default for ReadCost {
    fn default() -> Self {
        Self(INITIAL_KEY_TIME_NS.into())
    }
}

impl ReadCost {
    pub fn record_reads(&self, old_key_count: usize, time: Duration) {
        if old_key_count == 0 {
            return;
        }
        let earlier_ns = f64::from(self.0.load(Ordering::Relaxed)) * AVERAGED_KEY_COUNT as f64;
        let total_ns = earlier_ns + time.as_nanos() as f64;
        let mean_ns = (total_ns / (AVERAGED_KEY_COUNT + old_key_count) as f64) as u32;
        (self.0).store(
            mean_ns.clamp(MIN_KEY_TIME_NS, MAX_KEY_TIME_NS),
            Ordering::Relaxed,
        );
    }
}

impl IdProber {
    /// Returns microseconds. New random ids make it negative, to cancel those that seem old by chance.
    pub fn estimate_read_time_us(&self, request: &SignedRequest) -> f64 {
        let Some(bank) = request.submitter().as_bank() else {
            return 0.0;
        };
        let (transfer_count, operation_count) =
            (request.transfer_count(), request.operation_count());
        if transfer_count == 0 {
            return self.estimate_list_us(&list_operation_keys(bank, request.decode_operation()));
        }
        let own_keys = (request.transfer_ids()).map(|id| TransferKey { payer: bank, id });
        let own_keys = Vec::from_iter(select_sample(own_keys, transfer_count));
        if operation_count == transfer_count {
            return self.estimate_sample_us(&own_keys, transfer_count);
        }
        let (mut guards, mut original_keys) = (Vec::new(), Vec::new());
        for transfer in request.transfers() {
            guards.extend(transfer.repeat_checks.list_guards().copied());
            original_keys.extend(transfer.return_of.map(|it| TransferKey {
                payer: transfer.payee,
                id: it.original_id,
            }));
        }
        // An undated id has a marker to read too.
        let own_time_us = self.estimate_sample_us(&own_keys, operation_count - guards.len());
        // A new id can have old guards. Equal payments share one, which is read once.
        guards.sort_unstable_by_key(|guard| u128::from_le_bytes(guard.key));
        guards.dedup_by_key(|guard| guard.key);
        let sampled_guards = select_sample(guards.iter(), guards.len());
        let guard_keys = Vec::from_iter(sampled_guards.map(|it| derive_guard_key(bank, it)));
        own_time_us
            + self.estimate_sample_us(&guard_keys, guards.len())
            + self.estimate_list_us(&original_keys)
    }

    fn estimate_list_us(&self, keys: &[TransferKey]) -> f64 {
        let sample = Vec::from_iter(select_sample(keys.iter().copied(), keys.len()));
        self.estimate_sample_us(&sample, keys.len())
    }

    /// `keys` are a sample of keys that cause `lookup_count` lookups together.
    fn estimate_sample_us(&self, keys: &[TransferKey], lookup_count: usize) -> f64 {
        if keys.is_empty() {
            return 0.0;
        }
        let view = &self.view;
        let open_keys = (keys.iter().enumerate())
            .filter(|(_, key)| view.may_have_key(key))
            .map(|(index, key)| (index, IndexKey::compute(&view.hasher, key)));
        let old_count = view.plan_search(open_keys, None).count_old_keys(keys);
        let random_count = keys
            .iter()
            .filter(|it| get_id_time(it.id).is_none())
            .count();
        let charged_count = old_count as f64 - random_count as f64 / FALSE_MATCH_DIVISOR;
        let lookups_per_sample = lookup_count as f64 / keys.len() as f64;
        let key_time_us = f64::from(self.state.read_cost.0.load(Ordering::Relaxed)) / 1000.0;
        charged_count * lookups_per_sample * key_time_us
    }
}

/// `count` is the number of `items`.
fn select_sample<T>(items: impl Iterator<Item = T>, count: usize) -> impl Iterator<Item = T> {
    let stride = (count / SAMPLE_STRIDE).clamp(1, SAMPLE_STRIDE);
    // A bank must not know which ids are tested.
    items.skip(rand::random_range(0..stride)).step_by(stride)
}
