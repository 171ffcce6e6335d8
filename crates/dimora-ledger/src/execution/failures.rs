//! Bounds the signature checks that one operator or node can waste in a block.

use std::collections::BTreeMap;

use dimora_types::{Digest, Submitter};

use crate::limits::MAX_FAILED_VERIFICATION_COUNT;

/// The requests of this block whose content did not verify. A request counts once, so that a node
/// cannot block a submitter by replaying one of its mistakes.
#[derive(Default)]
pub(super) struct FailedVerifications(BTreeMap<Submitter, Vec<Digest>>);

impl FailedVerifications {
    pub fn contains(&self, submitter: Submitter) -> bool {
        self.0.contains_key(&submitter)
    }

    /// Calls `verify`, unless the request has failed before or its submitter is at the limit.
    pub fn verify<T>(
        &mut self,
        submitter: Submitter,
        request_digest: Digest,
        verify: impl FnOnce() -> Option<T>,
    ) -> Option<T> {
        let failed = self.0.get(&submitter).map_or(&[][..], Vec::as_slice);
        if failed.len() >= MAX_FAILED_VERIFICATION_COUNT || failed.contains(&request_digest) {
            return None;
        }
        let result = verify();
        if result.is_none() {
            self.0.entry(submitter).or_default().push(request_digest);
        }
        result
    }
}
