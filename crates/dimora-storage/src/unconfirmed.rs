//! The heights whose certificate this node has stored without executing the block: in a repair, from
//! an archive, or before the checkpoint of a restore. Such a header rests on its signers alone (T2).
//!
//! The file `unconfirmed` lists the ranges, and is durable before the certificates are.

use std::ops::Range;

use dimora_types::Height;
use parking_lot::Mutex;

use crate::directory::DataDirectory;
use crate::error::{Result, tolerate_damage};

pub(crate) const UNCONFIRMED_NAME: &str = "unconfirmed";

pub(crate) struct UnconfirmedHeights {
    directory: DataDirectory,
    /// Ascending and disjoint.
    ranges: Mutex<Vec<Range<Height>>>,
}

impl UnconfirmedHeights {
    /// If both copies of the file are damaged, every height up to `last_height` is unconfirmed.
    pub fn open(directory: DataDirectory, last_height: Height) -> Result<Self> {
        let ranges = match directory.contains_value(UNCONFIRMED_NAME)? {
            true => tolerate_damage(directory.repair_value(UNCONFIRMED_NAME))?,
            false => Some(Vec::new()),
        };
        let is_damaged = ranges.is_none();
        let heights = Self {
            directory,
            ranges: Mutex::new(ranges.unwrap_or_default()),
        };
        if is_damaged {
            heights.insert(Height(1)..last_height + 1)?;
        }
        Ok(heights)
    }

    pub fn contains(&self, height: Height) -> bool {
        self.ranges.lock().iter().any(|it| it.contains(&height))
    }

    pub fn insert(&self, heights: Range<Height>) -> Result<()> {
        let mut ranges = self.ranges.lock().clone();
        ranges.push(heights);
        self.replace(ranges)
    }

    /// Only one thread may write.
    pub fn replace(&self, mut ranges: Vec<Range<Height>>) -> Result<()> {
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let is_adjacent = next.start <= kept.end;
            if is_adjacent {
                kept.end = kept.end.max(next.end);
            }
            is_adjacent
        });
        if ranges != *self.ranges.lock() {
            (self.directory).write_value_with_copy(UNCONFIRMED_NAME, &ranges)?;
            *self.ranges.lock() = ranges;
        }
        Ok(())
    }
}
