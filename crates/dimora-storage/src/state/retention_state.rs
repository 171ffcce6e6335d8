//! What this node and its peers have pruned.

use dimora_types::Height;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct RetentionState(Mutex<Values>);

#[derive(Default)]
struct Values {
    pruned_below: Height,
    has_pruned: bool,
    keeps_history: bool,
    lacks_unreleased_blocks: bool,
    is_pruning_forbidden: bool,
    oldest_peer_height: Option<Height>,
    max_unavailable_height: Height,
    peer_first_height: Option<Height>,
    lacks_backfill_space: bool,
    released_loss_height: Height,
}

impl RetentionState {
    /// The blocks below this height are pruned, so history that points at them can go too.
    pub fn get_pruned_below(&self) -> Height {
        self.0.lock().pruned_below
    }

    pub fn set_pruned_below(&self, height: Height) {
        self.0.lock().pruned_below = height;
    }

    /// Returns true if the marker of pruning exists.
    pub fn has_pruned(&self) -> bool {
        self.0.lock().has_pruned
    }

    pub fn set_pruned(&self, has_pruned: bool) {
        self.0.lock().has_pruned = has_pruned;
    }

    /// Returns true if the retention deletes no block.
    pub fn keeps_history(&self) -> bool {
        self.0.lock().keeps_history
    }

    pub fn set_keeps_history(&self, keeps_history: bool) {
        self.0.lock().keeps_history = keeps_history;
    }

    /// Returns true if the node prunes, and the rule has not released the block before its first one.
    pub fn lacks_unreleased_blocks(&self) -> bool {
        self.0.lock().lacks_unreleased_blocks
    }

    pub fn set_lacks_unreleased_blocks(&self, lacks_blocks: bool) {
        self.0.lock().lacks_unreleased_blocks = lacks_blocks;
    }

    /// Returns true if the node prunes, and the rule lets it delete nothing.
    pub fn is_pruning_forbidden(&self) -> bool {
        self.0.lock().is_pruning_forbidden
    }

    pub fn set_pruning_forbidden(&self, is_forbidden: bool) {
        self.0.lock().is_pruning_forbidden = is_forbidden;
    }

    /// Returns the last block whose entries or outcomes fewer than f+1 peers held when all of them were asked, or 0.
    pub fn get_max_unavailable_height(&self) -> Height {
        self.0.lock().max_unavailable_height
    }

    pub fn set_max_unavailable_height(&self, height: Height) {
        self.0.lock().max_unavailable_height = height;
    }

    /// Returns [`Self::get_max_unavailable_height`] if the node prunes and the rule releases that block for all
    /// nodes, or 0.
    pub fn get_released_loss_height(&self) -> Height {
        self.0.lock().released_loss_height
    }

    pub fn set_released_loss_height(&self, height: Height) {
        self.0.lock().released_loss_height = height;
    }

    /// Returns true if the node has no space for the blocks that it lacks, and f+1 peers claim all that any does.
    pub fn leaves_blocks_to_peers(&self) -> bool {
        let values = self.0.lock();
        let heights = values.peer_first_height.zip(values.oldest_peer_height);
        values.lacks_backfill_space
            && heights.is_some_and(|(first, oldest)| first <= oldest.saturating_add(1))
    }

    /// Returns the previous value.
    pub fn replace_lacks_backfill_space(&self, lacks_space: bool) -> bool {
        std::mem::replace(&mut self.0.lock().lacks_backfill_space, lacks_space)
    }

    /// Takes the oldest block that f+1 peers claim to hold.
    pub fn set_peer_first_height(&self, height: Option<Height>) {
        self.0.lock().peer_first_height = height;
    }

    /// Returns the oldest block that any peer claims to hold.
    pub fn get_oldest_peer_height(&self) -> Option<Height> {
        self.0.lock().oldest_peer_height
    }

    pub fn set_oldest_peer_height(&self, height: Option<Height>) {
        self.0.lock().oldest_peer_height = height;
    }
}
