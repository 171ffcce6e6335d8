//! What history a copy of the ledger holds. It is the one basis for deleting, repairing and reporting history.

use dimora_types::Height;

use crate::height_ranges::HeightRanges;

/// The heights whose data a copy holds, without any that is known to be damaged. The entries and the outcomes of
/// the blocks after the checkpoint count as held, since execution derives them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    /// The height after the last block.
    pub end_height: Height,
    pub blocks: HeightRanges,
    /// The account entries. Those of a block are readable only together with it.
    pub entries: HeightRanges,
    /// The records of the outcome stream, to which the same applies.
    pub outcomes: HeightRanges,
}

impl Coverage {
    /// Returns the heights whose block, entries and outcomes are all held.
    pub fn list_complete_ranges(&self) -> HeightRanges {
        let missing_entries = self.blocks.subtract(&self.entries);
        let missing_outcomes = self.blocks.subtract(&self.outcomes);
        (self.blocks.subtract(&missing_entries)).subtract(&missing_outcomes)
    }

    /// Returns the oldest block from which nothing is missing up to the last one.
    pub fn get_first_complete_height(&self) -> Height {
        (self.list_complete_ranges()).find_suffix_start(self.end_height)
    }
}
