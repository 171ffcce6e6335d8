//! The division of the members among the shards.

use std::num::NonZeroUsize;

use dimora_types::Submitter;

/// One of a node's shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardId {
    index: usize,
    shard_count: NonZeroUsize,
}

impl ShardId {
    /// The shard of a node that has no other.
    pub const SINGLE: Self = Self {
        index: 0,
        shard_count: NonZeroUsize::MIN,
    };

    pub fn list_all(shard_count: NonZeroUsize) -> impl Iterator<Item = Self> {
        (0..shard_count.get()).map(move |index| Self { index, shard_count })
    }

    /// Returns the shard that must receive the requests of `submitter`.
    pub fn find_owner(submitter: Submitter, shard_count: NonZeroUsize) -> Self {
        let index = (submitter.as_bank()).map_or(0, |bank| bank.0 as usize % shard_count);
        Self { index, shard_count }
    }

    pub fn index(self) -> usize {
        self.index
    }

    pub(crate) fn owns_member(self, submitter: Submitter) -> bool {
        Self::find_owner(submitter, self.shard_count) == self
    }
}
