//! The pending transfers of all banks. Every operation but [`PendingSet::undo_step`] costs a
//! logarithm of their number.
//!
//! They are a list in which the last one takes the index of a removed one. The order is part of the
//! state, so no choice of ids can unbalance the hash tree.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BankId, Digest, Timestamp, Transfer, TransferId, TransferKey, hash_value};

use crate::clock::Step;
use crate::digest_tree::DigestTree;

/// A two-phase transfer whose amount is reserved.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingTransfer {
    pub transfer: Transfer,
    pub reserved_at: Timestamp,
    pub expires_at: Timestamp,
}

#[derive(Clone, Debug)]
struct Element {
    key: TransferKey,
    digest: Digest,
    pending: Box<PendingTransfer>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PendingSet {
    elements: Vec<Element>,
    tree: DigestTree,
    indexes: BTreeMap<TransferKey, usize>,
    expiries: BTreeMap<BankId, BTreeSet<(Timestamp, TransferId)>>,
    /// The first element of each payer's `expiries`.
    next_expiries: BTreeSet<(Timestamp, TransferKey)>,
}

impl PendingSet {
    pub fn len(&self) -> usize {
        self.elements.len()
    }

    pub fn count_for_payer(&self, payer: BankId) -> usize {
        self.expiries.get(&payer).map_or(0, BTreeSet::len)
    }

    pub fn get(&self, key: &TransferKey) -> Option<&PendingTransfer> {
        Some(&self.elements[*self.indexes.get(key)?].pending)
    }

    /// Returns each transfer and its payer, in the order of the list.
    pub fn iter(&self) -> impl Iterator<Item = (BankId, &PendingTransfer)> {
        self.elements
            .iter()
            .map(|element| (element.key.payer, &*element.pending))
    }

    /// Returns each transfer of `payer` and its digest, by ascending id.
    pub fn list_for_payer(
        &self,
        payer: BankId,
    ) -> impl Iterator<Item = (&PendingTransfer, Digest)> {
        let [first, last] = [0, u128::MAX].map(|id| TransferKey {
            payer,
            id: id.into(),
        });
        let elements = self
            .indexes
            .range(first..=last)
            .map(|(_, index)| &self.elements[*index]);
        elements.map(|element| (&*element.pending, element.digest))
    }

    pub fn insert(&mut self, payer: BankId, pending: PendingTransfer) {
        let key = TransferKey {
            payer,
            id: pending.transfer.id,
        };
        self.remove(&key);
        self.update_expiries(payer, |expiries| {
            expiries.insert((pending.expires_at, key.id))
        });
        self.tree.mark_changed(self.len());
        self.indexes.insert(key, self.len());
        let digest = hash_value("dimora/pending/1", &pending);
        self.elements.push(Element {
            key,
            digest,
            pending: Box::new(pending),
        });
    }

    pub fn remove(&mut self, key: &TransferKey) -> Option<PendingTransfer> {
        let index = self.indexes.remove(key)?;
        let pending = *self.elements.swap_remove(index).pending;
        if let Some(moved) = self.elements.get(index) {
            self.indexes.insert(moved.key, index);
        }
        self.tree.mark_changed(index);
        self.tree.mark_changed(self.len());
        self.update_expiries(key.payer, |expiries| {
            expiries.remove(&(pending.expires_at, key.id))
        });
        Some(pending)
    }

    /// Returns the oldest transfer of each payer that has expired at `time`, oldest first.
    pub fn list_next_expired(&self, time: Timestamp) -> impl Iterator<Item = TransferKey> {
        let expired = self
            .next_expiries
            .iter()
            .take_while(move |(expires_at, _)| *expires_at <= time);
        expired.map(|(_, key)| *key)
    }

    /// Moves the reservations that followed `step` back by its size.
    pub fn undo_step(&mut self, step: &Step) {
        let moved = self
            .elements
            .iter()
            .filter(|element| step.get_shift_ms(element.pending.reserved_at) > 0);
        for key in moved.map(|element| element.key).collect::<Vec<_>>() {
            let Some(mut pending) = self.remove(&key) else {
                continue;
            };
            let shift_ms = step.get_shift_ms(pending.reserved_at);
            for time in [&mut pending.reserved_at, &mut pending.expires_at] {
                time.0 = time.0.saturating_sub(shift_ms);
            }
            self.insert(key.payer, pending);
        }
    }

    /// Orders the list by key. A version 1 snapshot does not keep the order.
    pub fn sort_by_key(&mut self) {
        self.elements.sort_unstable_by_key(|element| element.key);
        for (index, stored_index) in self.indexes.values_mut().enumerate() {
            *stored_index = index;
            self.tree.mark_changed(index);
        }
    }

    pub fn compute_digest(&mut self) -> Digest {
        self.tree
            .compute_digest(self.elements.len(), |index, buffer| {
                let element = &self.elements[index];
                buffer.extend_from_slice(&element.key.payer.0.to_le_bytes());
                buffer.extend_from_slice(&element.digest.0);
            })
    }

    fn update_expiries(
        &mut self,
        payer: BankId,
        update: impl FnOnce(&mut BTreeSet<(Timestamp, TransferId)>) -> bool,
    ) {
        let expiries = self.expiries.entry(payer).or_default();
        let to_next_expiry =
            |&(time, id): &(Timestamp, TransferId)| (time, TransferKey { payer, id });
        if let Some(first) = expiries.first() {
            self.next_expiries.remove(&to_next_expiry(first));
        }
        update(expiries);
        self.next_expiries
            .extend(expiries.first().map(to_next_expiry));
    }
}
