//! The heights whose certificate this node has stored without executing the block: in a repair, from
//! an archive, or before the checkpoint of a restore. Such a header rests on its signers alone, who may
//! include a stolen key, so the node never signs it (T2).
//!
//! The file lists the ranges, and is durable before the certificates are. A directory of format 2 has no list,
//! so all its heights are listed at first, and the form of each segment tells where a repair has been.

use std::ops::Range;

use dimora_types::Height;

use crate::directory::DataDirectory;
use crate::error::{Result, tolerate_damage};
use crate::layout::UNCONFIRMED_NAME;

/// Ascending, disjoint and not adjacent.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct UnconfirmedHeights(Vec<Range<Height>>);

impl UnconfirmedHeights {
    /// If both copies of the file are damaged or absent, every height is listed.
    pub fn read(directory: &DataDirectory) -> Result<Self> {
        let mut ranges = None;
        if directory.contains_value(UNCONFIRMED_NAME)? {
            ranges = tolerate_damage(directory.repair_value(UNCONFIRMED_NAME))?;
        }
        Ok(Self(
            ranges.unwrap_or_else(|| Vec::from_iter(Some(1..Height::MAX))),
        ))
    }

    pub fn write(&self, directory: &DataDirectory) -> Result<()> {
        directory.write_value_with_copy(UNCONFIRMED_NAME, &self.0)
    }

    pub fn contains(&self, height: Height) -> bool {
        let index = self.0.partition_point(|range| range.end <= height);
        self.0.get(index).is_some_and(|range| range.start <= height)
    }

    pub fn insert(&mut self, mut heights: Range<Height>) {
        let first_index = self.0.partition_point(|range| range.end < heights.start);
        let end_index = self.0.partition_point(|range| range.start <= heights.end);
        for range in self.0.drain(first_index..end_index) {
            heights = heights.start.min(range.start)..heights.end.max(range.end);
        }
        self.0.insert(first_index, heights);
    }

    pub fn remove(&mut self, heights: Range<Height>) {
        let first_index = self.0.partition_point(|range| range.end <= heights.start);
        let end_index = self.0.partition_point(|range| range.start < heights.end);
        if first_index < end_index {
            let remainders = [
                self.0[first_index].start..heights.start,
                heights.end..self.0[end_index - 1].end,
            ];
            let remainders = remainders.into_iter().filter(|range| !range.is_empty());
            self.0.splice(first_index..end_index, remainders);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt as _, SeedableRng as _};

    use super::*;

    #[test]
    fn the_ranges_match_a_set_of_heights() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let (mut heights, mut expected) = (UnconfirmedHeights::default(), [false; 40]);
        for _ in 0..2000 {
            let (start, is_inserted) = (random.random_range(0..32), random.random());
            let end = start + random.random_range(1..8);
            match is_inserted {
                true => heights.insert(start..end),
                false => heights.remove(start..end),
            }
            expected[start as usize..end as usize].fill(is_inserted);
            assert_eq!(
                std::array::from_fn(|it| heights.contains(it as u64)),
                expected
            );
            assert!(heights.0.windows(2).all(|it| it[0].end < it[1].start));
        }
    }
}
