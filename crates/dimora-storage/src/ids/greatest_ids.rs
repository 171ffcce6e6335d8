//! Each payer's greatest id. A greater one is new, whatever ids other payers have sent.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::prefetch::prefetch_value;
use dimora_types::{BankId, TransferKey};

use super::key::get_id_time;

/// By payer, the greatest id without a time and the greatest with one, or else zero. They are kept
/// apart, because a random id exceeds nearly every time-ordered one.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct GreatestIds(Vec<[u128; 2]>);

#[inline]
fn select_kind(key: &TransferKey) -> usize {
    get_id_time(key.id).is_some().into()
}

impl GreatestIds {
    /// Returns true if the id of `key` is above every id of its payer and its kind.
    #[inline]
    pub fn is_exceeded_by(&self, key: &TransferKey) -> bool {
        let greatest = self.0.get(key.payer.0 as usize);
        greatest.is_none_or(|ids| ids[select_kind(key)] < u128::from_be_bytes(key.id.0))
    }

    #[inline]
    pub fn prefetch_payer(&self, payer: BankId) {
        self.0
            .get(payer.0 as usize)
            .inspect(|ids| prefetch_value(*ids));
    }

    /// Returns the time in the greatest time-ordered id of `payer`, or 0.
    pub fn get_greatest_time(&self, payer: BankId) -> u64 {
        let greatest = self
            .0
            .get(payer.0 as usize)
            .map_or(0, |[_, ordered]| *ordered);
        get_id_time(greatest.into()).map_or(0, u64::from)
    }

    /// `key.payer` must be a registered bank or `NO_BANK`, since those have dense ids.
    #[inline]
    pub fn include_key(&mut self, key: &TransferKey) {
        let payer_index = key.payer.0 as usize;
        if payer_index >= self.0.len() {
            self.0.resize(payer_index + 1, [0; 2]);
        }
        let greatest = &mut self.0[payer_index][select_kind(key)];
        *greatest = u128::from_be_bytes(key.id.0).max(*greatest);
    }

    pub fn include_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), [0; 2]);
        for (own, other) in (self.0.as_flattened_mut().iter_mut()).zip(other.0.as_flattened()) {
            *own = *other.max(own);
        }
    }
}
