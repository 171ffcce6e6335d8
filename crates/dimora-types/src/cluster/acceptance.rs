//! Makes updates without receipts count, for a party that has compared their digest.
//!
//! The digest is never read from the file, so whoever supplies a file cannot make it count.

use super::{ClusterFile, ClusterFileError};
use crate::cluster_chain::UpdateChain;
use crate::hash::Digest;

impl ClusterFile {
    /// Returns the digest under which [`Self::accept_updates`] accepts the unproven updates.
    pub fn compute_unproven_digest(&self) -> Option<Digest> {
        let (chain, _) = self.apply_updates_without_receipts()?;
        Some(chain.compute_digest())
    }

    /// Returns this file with every update counted. The caller vouches for `digest` as for the
    /// cluster id. Updates after the last one without a receipt need valid receipts.
    pub fn accept_updates(&self, digest: &Digest) -> Result<Self, ClusterFileError> {
        let Some((mut proven, accepted_count)) = self.apply_updates_without_receipts() else {
            return Ok(self.clone());
        };
        if proven.compute_digest() != *digest {
            return Err(ClusterFileError::WrongUpdateDigest(*digest));
        }
        for update in &self.spec.updates[accepted_count..] {
            proven.apply_update(update, &[])?;
        }
        Ok(Self::assemble(
            self.spec().clone(),
            &self.committee,
            self.genesis_directory.clone(),
            proven.clone(),
            proven,
            accepted_count,
        ))
    }

    /// Returns the state after the last unproven update without a receipt, and the number of
    /// updates up to it.
    fn apply_updates_without_receipts(&self) -> Option<(UpdateChain, usize)> {
        let (mut chain, unproven) = (self.proven.clone(), self.unproven_updates());
        let count = 1 + unproven.iter().rposition(|it| it.receipt.is_none())?;
        for update in &unproven[..count] {
            (chain.apply_unproven(update)).expect("`claimed` has applied the same updates");
        }
        Some((chain, self.updates().len() + count))
    }
}
