//! A set of block heights.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::Height;

/// Ascending, disjoint and not adjacent.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeightRanges(Vec<Range<Height>>);

impl From<Range<Height>> for HeightRanges {
    fn from(heights: Range<Height>) -> Self {
        Self::from_iter([heights])
    }
}

impl FromIterator<Range<Height>> for HeightRanges {
    fn from_iter<T: IntoIterator<Item = Range<Height>>>(ranges: T) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|heights| set.insert(heights));
        set
    }
}

impl HeightRanges {
    pub fn as_slice(&self) -> &[Range<Height>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_heights(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    /// Returns the least height from which the set has every height below `end_height`.
    pub fn find_suffix_start(&self, end_height: Height) -> Height {
        let index = self.0.partition_point(|range| range.end < end_height);
        (self.0.get(index)).map_or(end_height, |range| range.start.min(end_height))
    }

    /// Returns the heights of this set that `other` lacks.
    pub fn subtract(&self, other: &Self) -> Self {
        let mut difference = self.clone();
        (other.0.iter()).for_each(|heights| difference.remove(heights.clone()));
        difference
    }

    pub fn contains(&self, height: Height) -> bool {
        let index = self.0.partition_point(|range| range.end <= height);
        self.0.get(index).is_some_and(|range| range.start <= height)
    }

    pub fn insert(&mut self, mut heights: Range<Height>) {
        if heights.is_empty() {
            return;
        }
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
        if first_index < end_index && !heights.is_empty() {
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
        let (mut heights, mut expected) = (HeightRanges::default(), [false; 40]);
        for _ in 0..2000 {
            let (start, is_inserted) = (random.random_range(0..32), random.random());
            let end = start + random.random_range(0..8);
            match is_inserted {
                true => heights.insert(start..end),
                false => heights.remove(start..end),
            }
            expected[start as usize..end as usize].fill(is_inserted);
            assert_eq!(
                std::array::from_fn(|it| heights.contains(it as u64)),
                expected
            );
            let suffix_length = expected[..start as usize]
                .iter()
                .rev()
                .take_while(|it| **it)
                .count();
            assert_eq!(
                heights.find_suffix_start(start),
                start - suffix_length as u64
            );
            assert!(heights.0.windows(2).all(|it| it[0].end < it[1].start));
        }
    }
}
