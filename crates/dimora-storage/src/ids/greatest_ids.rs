//! Each payer's greatest id. A greater one is new, so a bank with time-ordered ids needs no lookup.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BankId, TransferId, TransferKey};

/// By payer.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct GreatestIds(Vec<Option<TransferId>>);

impl GreatestIds {
    /// Returns true if the id of `key` is above every id of its payer.
    #[inline]
    pub fn is_exceeded_by(&self, key: &TransferKey) -> bool {
        let greatest = self.0.get(key.payer.0 as usize).copied().flatten();
        greatest.is_none_or(|it| u128::from_be_bytes(it.0) < u128::from_be_bytes(key.id.0))
    }

    /// `key.payer` must be a registered bank or `NO_BANK`, since those have dense ids.
    #[inline]
    pub fn include_key(&mut self, key: &TransferKey) {
        if self.is_exceeded_by(key) {
            let payer_index = key.payer.0 as usize;
            if payer_index >= self.0.len() {
                self.0.resize(payer_index + 1, None);
            }
            self.0[payer_index] = Some(key.id);
        }
    }

    pub fn include_all(&mut self, other: &Self) {
        for (payer, id) in (0..).map(BankId).zip(&other.0) {
            if let Some(id) = *id {
                self.include_key(&TransferKey { payer, id });
            }
        }
    }
}
