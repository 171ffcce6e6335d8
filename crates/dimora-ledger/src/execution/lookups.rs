//! Connects the lookups of the current transfer or resolution with what was prepared for it. A key
//! that was not prepared gives the same result, only slower.

use dimora_types::{
    BankId, Fingerprint, Guard, SignedRequest, Transfer, TransferKey, TransferRecord,
};

use super::Execution;
use crate::prefetch::{
    PREFETCH_DISTANCE, prefetch_later_elements, prefetch_request, prefetch_value,
};
use crate::prepared::{PreparedBlock, PreparedItem};
use crate::store::{LedgerStore, derive_guard_key};

/// An item's own key, four guards, and the transfer that it returns.
const MAX_ITEM_KEY_COUNT: usize = 6;

pub(super) struct ItemCursor<'a> {
    prepared: &'a PreparedBlock,
    /// The items of the current request, and of the later ones.
    items: &'a [PreparedItem],
    key_index: u32,
    permanent_key_index: u32,
    /// The payer and the guard of each prepared key that follows the current item's own.
    guards: Vec<(BankId, [u8; 16])>,
}

impl<'a> ItemCursor<'a> {
    pub fn new(prepared: &'a PreparedBlock) -> Self {
        Self {
            prepared,
            items: &prepared.items,
            key_index: 0,
            permanent_key_index: 0,
            guards: Vec::new(),
        }
    }

    #[inline]
    pub fn finish_request(&mut self, request: &SignedRequest) {
        if request.submitter().as_bank().is_some() {
            self.items = &self.items[request.item_count()..];
        }
    }

    /// `index` is that of a transfer or a resolution in the current request.
    #[inline]
    pub fn select_item(&mut self, index: u16) {
        let item = &self.items[usize::from(index)];
        self.key_index = item.key_index;
        self.permanent_key_index = item.permanent_key_index;
        self.guards.clear();
    }

    #[inline]
    pub fn select_transfer(&mut self, index: u16, payer: BankId, transfer: &Transfer) {
        self.select_item(index);
        for guard in transfer.repeat_checks.list_guards() {
            self.guards.push((payer, guard.key));
        }
    }

    /// Returns the fingerprint of the current request's transfer at `index`.
    #[inline]
    pub fn get_fingerprint(&self, index: u16) -> Fingerprint {
        self.items[usize::from(index)].fingerprint
    }

    pub fn get_guard_key(&self, payer: BankId, guard: &Guard) -> TransferKey {
        match (self.guards.iter()).position(|it| *it == (payer, guard.key)) {
            Some(index) => self.prepared.keys[self.key_index as usize + 1 + index],
            None => derive_guard_key(payer, guard),
        }
    }
}

#[inline]
fn find_key_index(keys: &[TransferKey], start: u32, key: &TransferKey) -> Option<u32> {
    let mut item_keys = keys[start as usize..].iter().take(MAX_ITEM_KEY_COUNT);
    (item_keys.position(|it| it == key)).map(|offset| start + offset as u32)
}

impl<S: LedgerStore> Execution<'_, S> {
    #[inline(always)]
    pub(super) fn prefetch_for_request(&self, request: &SignedRequest) {
        prefetch_request(request);
        if let Some(id) = request.submitter().as_bank()
            && let Some(bank) = self.ledger.directory().get_bank(id)
        {
            prefetch_value(&bank.public_key);
            self.ledger.books.prefetch_book(id);
        }
    }

    /// `index` is that of the current transfer in its request.
    #[inline(always)]
    pub(super) fn prefetch_for_later_item(&self, index: u16) {
        if let Some(item) = (self.cursor.items).get(usize::from(index) + PREFETCH_DISTANCE) {
            prefetch_later_elements(item);
            prefetch_later_elements(&self.cursor.prepared.keys[item.key_index as usize]);
            self.ledger.books.prefetch_book(item.payee);
        }
    }

    #[inline(always)]
    pub(super) fn read_record(
        &mut self,
        key: &TransferKey,
    ) -> Result<Option<TransferRecord>, S::Error> {
        let key_index = find_key_index(&self.cursor.prepared.keys, self.cursor.key_index, key);
        (self.ledger.id_log).find_listed_record(self.store, key, key_index)
    }

    pub(super) fn read_permanent_record(
        &mut self,
        key: &TransferKey,
    ) -> Result<Option<TransferRecord>, S::Error> {
        let keys = &self.cursor.prepared.permanent_keys;
        let key_index = find_key_index(keys, self.cursor.permanent_key_index, key);
        self.store.get_permanent_record(key, key_index)
    }
}
