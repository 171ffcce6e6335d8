//! The current details key of each bank. It has its own hash tree, so a transfer hashes no key.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BankId, DetailsKey, Digest, MAX_BANK_COUNT, decode_list, encode};

use crate::digest_tree::DigestTree;

#[derive(Clone, Debug, Default)]
pub(crate) struct DetailsKeys {
    /// By bank id less one, up to the last bank that has a key.
    keys: Vec<Option<DetailsKey>>,
    tree: DigestTree,
    /// A block that sets no key hashes nothing here.
    digest: Option<Digest>,
}

impl DetailsKeys {
    pub fn get_key(&self, bank: BankId) -> Option<DetailsKey> {
        *self.keys.get((bank.0 as usize).checked_sub(1)?)?
    }

    /// Returns 0 for a bank without a key.
    pub fn get_number(&self, bank: BankId) -> u32 {
        self.get_key(bank).map_or(0, |key| key.number)
    }

    /// Takes only the key with the next number, so a replay never restores a retired one. `bank`
    /// must be registered.
    pub fn set_key(&mut self, bank: BankId, key: DetailsKey) {
        if self.get_number(bank).checked_add(1) != Some(key.number) {
            return;
        }
        let index = bank.0 as usize - 1;
        self.extend_to(index + 1);
        self.keys[index] = Some(key);
        self.tree.mark_changed(index);
        self.digest = None;
    }

    pub fn compute_digest(&mut self) -> Digest {
        *self.digest.get_or_insert_with(|| {
            self.tree.compute_digest(self.keys.len(), |index, buffer| {
                buffer.extend(encode(&self.keys[index]));
            })
        })
    }

    fn extend_to(&mut self, length: usize) {
        while self.keys.len() < length {
            self.tree.mark_changed(self.keys.len());
            self.keys.push(None);
        }
    }
}

impl BorshSerialize for DetailsKeys {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.keys.serialize(writer)
    }
}

impl BorshDeserialize for DetailsKeys {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let keys = decode_list::<MAX_BANK_COUNT, _>(reader)?;
        let mut tree = DigestTree::default();
        (0..keys.len()).for_each(|index| tree.mark_changed(index));
        Ok(Self {
            keys,
            tree,
            digest: None,
        })
    }
}
