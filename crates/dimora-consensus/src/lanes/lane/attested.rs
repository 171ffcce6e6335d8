//! Keeps a tip that only the log or f+1 replies attest from becoming a vote (T1).
//!
//! A forged backup or a revoked key can supply such a tip. An ack above it would claim that its
//! requests are verified, and a prepare with f hostile ones would make all nodes skip their checks.

use dimora_types::Tip;

use super::Lane;

impl Lane {
    /// Notes that a block with f+1 replies names `tip`.
    pub fn mark_attested(&mut self, tip: Tip) {
        self.is_root_proven &= tip.height <= self.certified().height;
        self.attested_height = self.attested_height.max(tip.height);
        self.committed_height = self.committed_height.max(tip.height);
        self.record_tip(tip);
    }

    /// Notes that a quorum has certified `tip`, in this lane or in a master proposal.
    pub fn confirm_root(&mut self, tip: Tip) {
        self.is_root_proven |= tip.height > self.certified().height || tip == self.certified();
    }

    /// Returns true if no block is known at the height of `tip`, except through a commit certificate.
    /// A correct primary adds no other tip, unless f+1 correct nodes have prepared it already.
    pub fn is_above_blocks(&self, tip: Tip) -> bool {
        tip.height > self.attested_height.max(self.store.delivered().height)
    }
}
