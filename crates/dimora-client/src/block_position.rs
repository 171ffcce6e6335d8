//! A block's height together with its era, since a resumption uses heights again.

use dimora_types::{ClusterFile, Digest, Height};

#[derive(Clone, Copy, Debug)]
pub(crate) struct BlockPosition {
    height: Height,
    /// The era that has ordered the block.
    era_id: Digest,
}

impl BlockPosition {
    /// `cluster` must be the file under which the block, or something in it, was read.
    pub fn new(cluster: &ClusterFile, height: Height) -> Self {
        let era_id = cluster.committee().get_era(height).id;
        Self { height, era_id }
    }

    /// Returns true if `cluster` has a later era whose base is below the block.
    pub fn is_rolled_back(&self, cluster: &ClusterFile) -> bool {
        Self::new(cluster, self.height).era_id != self.era_id
    }
}
