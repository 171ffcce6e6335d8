//! The era under whose id a committee checks signatures.

use std::borrow::Cow;
use std::sync::Arc;

use crate::committee::Committee;
use crate::era::{Era, EraRecord};
use crate::hash::Digest;
use crate::ids::Height;

impl Committee {
    /// Every era that has started, from era 0 on.
    pub fn eras(&self) -> &[Arc<Era>] {
        &self.eras
    }

    pub fn era(&self) -> &Arc<Era> {
        self.eras.last().expect("era 0 is always listed")
    }

    /// What every signature covers. In era 0 it is the cluster id.
    pub fn era_id(&self) -> &Digest {
        &self.era().id
    }

    /// Returns the era that has ordered the ledger's block at `height`.
    pub fn get_era(&self, height: Height) -> &Arc<Era> {
        &self.eras[self.find_era_index(|record| record.base_height() < height)]
    }

    /// Returns the committee for the proposal and the requests of the ledger's block at `height`.
    pub fn at_height(&self, height: Height) -> Cow<'_, Self> {
        self.at_era(self.find_era_index(|record| record.base_height() < height))
    }

    /// Returns the era whose start has removed a block that the era at `index` certified.
    pub fn find_rollback(&self, index: usize, height: Height, digest: &Digest) -> Option<&Era> {
        let mut later = (index + 1..self.eras.len()).filter(|it| !self.is_replaced(*it));
        let found = later.find(|it| {
            self.is_replaced(index) || !self.eras[*it].record.keeps_block(height, digest)
        })?;
        Some(&self.eras[found])
    }

    pub(crate) fn find_era_index(&self, has_begun: impl Fn(&EraRecord) -> bool) -> usize {
        let is_match =
            |&index: &usize| has_begun(&self.eras[index].record) && !self.is_replaced(index);
        (0..self.eras.len()).rfind(is_match).unwrap_or(0)
    }

    /// Returns true if a later era has taken the place of `record`.
    pub fn is_superseded(&self, record: &EraRecord) -> bool {
        (self.eras.iter()).any(|era| era.record.replaces(record))
    }

    /// A record can replace one whose start the operators never saw. It keeps no block of that era.
    fn is_replaced(&self, index: usize) -> bool {
        (self.eras.get(index + 1)).is_some_and(|next| next.record.previous != self.eras[index].id)
    }

    /// Returns the present keys with the eras up to `index`.
    pub fn at_era(&self, index: usize) -> Cow<'_, Self> {
        let mut committee = Cow::Borrowed(self);
        if index + 1 < self.eras.len() {
            committee.to_mut().eras.truncate(index + 1);
        }
        committee
    }
}
