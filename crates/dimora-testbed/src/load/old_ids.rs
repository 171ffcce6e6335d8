//! Selects settled transfers of all ages in the id window, which their banks send again.

use std::collections::HashMap;
use std::time::Duration;

use dimora_client::read_wall_clock;
use dimora_ledger::testing::IdPreload;
use dimora_types::{BankId, Transfer};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;

/// One arrival in this many is accompanied by a preloaded id.
pub(super) const PRELOADED_ID_INTERVAL: u64 = 256;

/// One settled arrival in this many is sampled, and followed by an earlier sample.
pub(super) const SAMPLE_INTERVAL: u64 = 512;

/// Per bank.
const MAX_SAMPLE_COUNT: usize = 256;

/// An id that expires sooner is not replayed, since its answer would depend on the latency.
const MIN_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct OldIds {
    preload: Option<IdPreload>,
    id_window: Duration,
    reservoirs: Mutex<HashMap<BankId, Reservoir>>,
}

/// A uniform sample of `offered_count` transfers, less those that have expired.
#[derive(Default)]
struct Reservoir {
    offered_count: usize,
    transfers: Vec<Transfer>,
}

impl OldIds {
    pub fn new(preload: Option<IdPreload>, id_window: Duration) -> Self {
        Self {
            preload,
            id_window,
            ..Self::default()
        }
    }

    /// Returns up to `count` preloaded transfers of `payer`.
    pub(super) fn select_preloaded(&self, payer: BankId, count: u32) -> Vec<Transfer> {
        let select_transfer = |_| {
            let preload = self.preload.as_ref()?;
            Some(preload.build_transfer(preload.select_index(payer, rand::random())?))
        };
        let transfers = (0..count).filter_map(select_transfer);
        transfers.filter(|it| self.is_retained(it)).collect()
    }

    /// Offers `settled` to the sample of `payer`, and returns a random member of that sample.
    pub(super) fn exchange_sample(&self, payer: BankId, settled: &Transfer) -> Option<Transfer> {
        let mut reservoirs = self.reservoirs.lock();
        let Reservoir {
            offered_count,
            transfers,
        } = reservoirs.entry(payer).or_default();
        transfers.retain(|it| self.is_retained(it));
        *offered_count += 1;
        if transfers.len() < MAX_SAMPLE_COUNT {
            transfers.push(settled.clone());
        } else if let Some(replaced) = transfers.get_mut(rand::random_range(0..*offered_count)) {
            *replaced = settled.clone();
        }
        let selected = transfers.choose(&mut rand::rng());
        selected.filter(|it| self.is_retained(it)).cloned()
    }

    fn is_retained(&self, transfer: &Transfer) -> bool {
        transfer.created_at.saturating_add(self.id_window)
            >= read_wall_clock().saturating_add(MIN_LIFETIME)
    }
}
