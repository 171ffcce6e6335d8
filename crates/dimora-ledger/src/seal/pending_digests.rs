//! The hash tree over the list of pending transfers.

use dimora_types::{BankId, Digest};

use crate::books::PendingChange;
use crate::digest_tree::DigestTree;

#[derive(Clone, Debug, Default)]
pub(super) struct PendingDigests {
    /// The payer and the digest of each transfer, in the order of the list.
    elements: Vec<(BankId, Digest)>,
    tree: DigestTree,
}

impl PendingDigests {
    pub fn apply_changes(&mut self, changes: Vec<PendingChange>) {
        for change in changes {
            match change {
                PendingChange::Push(stored) => {
                    self.tree.mark_changed(self.elements.len());
                    (self.elements).push((stored.get_key().payer, stored.compute_digest()));
                }
                PendingChange::SwapRemove(index) => {
                    self.elements.swap_remove(index);
                    self.tree.mark_changed(index);
                    self.tree.mark_changed(self.elements.len());
                }
                PendingChange::Clear => *self = Self::default(),
            }
        }
    }

    pub fn compute_digest(&mut self) -> Digest {
        (self.tree).compute_digest(self.elements.len(), |index, buffer| {
            let (payer, digest) = &self.elements[index];
            buffer.extend_from_slice(&payer.0.to_le_bytes());
            buffer.extend_from_slice(&digest.0);
        })
    }
}
