//! A homogeneous ribbon filter (Dillinger, Hübschle-Schneider, Sanders and Walzer, 2022).
//!
//! Each key is a linear equation over 64 adjacent slots, and each of the filter's columns solves
//! all equations. An absent key satisfies one column with probability 1/2. The right-hand sides
//! are zero, so construction never fails and accepts duplicates.
//!
//! The filter is a sequence of blocks of 64 slots, and a block is one word per column.

use dimora_ledger::prefetch::prefetch_lines;

const BLOCK_SLOT_COUNT: usize = u64::BITS as usize;

/// A lookup reads two adjacent blocks.
pub(super) const MIN_BLOCK_COUNT: usize = 2;

/// The columns of a block that fill one cache line.
pub(super) const LINE_COLUMN_COUNT: usize = 8;

/// A lookup of an absent key nearly always reads only the first line of each block.
pub(super) const MAX_COLUMN_COUNT: usize = 2 * LINE_COLUMN_COUNT;

struct Equation {
    first_slot: usize,
    /// Bit 0 belongs to `first_slot`, and is set.
    coefficients: u64,
}

/// The finalizer of SplitMix64. It is part of the file format.
#[inline]
fn mix_bits(bits: u64) -> u64 {
    let bits = bits.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

impl Equation {
    #[inline]
    fn new(hash: u64, block_count: usize) -> Self {
        let bits = mix_bits(hash);
        let start_count = (block_count - 1) * BLOCK_SLOT_COUNT;
        Self {
            first_slot: ((u128::from(bits) * start_count as u128) >> 64) as usize,
            coefficients: mix_bits(bits) | 1,
        }
    }
}

/// Appends the filter of `hashes` to `words`.
pub(super) fn append_filter(hashes: &[u64], column_count: usize, words: &mut Vec<u64>) {
    // The paper's overhead of (4 + columns / 4) / 64 minimizes the space per bit of accuracy.
    let slot_count = hashes.len() + hashes.len() * (16 + column_count) / 256;
    let block_count = slot_count / BLOCK_SLOT_COUNT + MIN_BLOCK_COUNT;
    let rows = eliminate_equations(hashes, block_count);

    let start = words.len();
    words.resize(start + block_count * column_count, 0);
    // For each column, the solution from the current slot on.
    let mut solutions = [0u64; MAX_COLUMN_COUNT];
    let blocks = words[start..].chunks_exact_mut(column_count);
    for (block_index, block) in blocks.enumerate().rev() {
        let slots = block_index * BLOCK_SLOT_COUNT..(block_index + 1) * BLOCK_SLOT_COUNT;
        for slot in slots.rev() {
            // A slot without an equation must be random, or every key would pass.
            let row = rows[slot];
            let free_bits = u64::from(row == 0) * mix_bits(slot as u64);
            for (column, solution) in solutions[..column_count].iter_mut().enumerate() {
                *solution <<= 1;
                let parity = u64::from((*solution & row).count_ones());
                *solution |= (parity ^ (free_bits >> column)) & 1;
            }
        }
        block.copy_from_slice(&solutions[..column_count]);
    }
}

/// Returns, for each slot, the coefficients of the one equation that starts there, or zero.
fn eliminate_equations(hashes: &[u64], block_count: usize) -> Vec<u64> {
    let mut rows = vec![0; block_count * BLOCK_SLOT_COUNT];
    for hash in hashes {
        let equation = Equation::new(*hash, block_count);
        let (mut slot, mut coefficients) = (equation.first_slot, equation.coefficients);
        loop {
            if rows[slot] == 0 {
                rows[slot] = coefficients;
                break;
            }
            coefficients ^= rows[slot];
            if coefficients == 0 {
                break;
            }
            slot += coefficients.trailing_zeros() as usize;
            coefficients >>= coefficients.trailing_zeros();
        }
    }
    rows
}

/// The two blocks that decide about one hash. Creating it reads neither.
#[derive(Clone, Copy)]
pub(crate) struct RibbonLookup<'a> {
    words: &'a [[u8; 8]],
    coefficients: u64,
    shift: u32,
}

impl<'a> RibbonLookup<'a> {
    #[inline]
    pub(super) fn new(words: &'a [[u8; 8]], column_count: usize, hash: u64) -> Self {
        let equation = Equation::new(hash, words.len() / column_count);
        let start = equation.first_slot / BLOCK_SLOT_COUNT * column_count;
        Self {
            words: &words[start..start + 2 * column_count],
            coefficients: equation.coefficients,
            shift: (equation.first_slot % BLOCK_SLOT_COUNT) as u32,
        }
    }

    /// Prefetches the first [`LINE_COLUMN_COUNT`] columns of both blocks.
    #[inline]
    pub fn prefetch_blocks(&self) {
        let column_count = self.words.len() / 2;
        prefetch_lines::<1, _>(self.words);
        prefetch_lines::<1, _>(&self.words[column_count..]);
        if column_count < LINE_COLUMN_COUNT {
            prefetch_lines::<1, _>(&self.words[self.words.len() - 1..]);
        }
    }

    #[inline]
    pub fn is_match(&self) -> bool {
        let mask = u128::from(self.coefficients) << self.shift;
        let (low, high) = self.words.split_at(self.words.len() / 2);
        let has_even_parity = |(low, high): (&[u8; 8], &[u8; 8])| {
            let [low, high] = [*low, *high].map(u64::from_le_bytes);
            ((low & mask as u64) ^ (high & (mask >> 64) as u64)).count_ones() & 1 == 0
        };
        // Few absent keys pass the first four columns, so that branch is predictable.
        let test_columns = |(low, high): (&[[u8; 8]], &[[u8; 8]])| {
            let columns = low.iter().zip(high).map(has_even_parity);
            columns.fold(true, |is_match, is_even| is_match & is_even)
        };
        let half_count = LINE_COLUMN_COUNT / 2;
        (low.chunks(half_count).zip(high.chunks(half_count))).all(test_columns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn may_contain(words: &[[u8; 8]], column_count: usize, hash: u64) -> bool {
        RibbonLookup::new(words, column_count, hash).is_match()
    }

    fn build_filter(hashes: &[u64], column_count: usize) -> Vec<[u8; 8]> {
        let mut words = Vec::new();
        append_filter(hashes, column_count, &mut words);
        words.into_iter().map(u64::to_le_bytes).collect()
    }

    #[test]
    fn every_key_passes_at_every_size_and_with_duplicates() {
        for key_count in (0..200).chain([1000, 32_768]) {
            let hashes: Vec<_> = (0..key_count).chain(0..key_count / 3).collect();
            for column_count in [1, 6, LINE_COLUMN_COUNT, MAX_COLUMN_COUNT] {
                let words = build_filter(&hashes, column_count);
                let is_passed = |hash: &u64| may_contain(&words, column_count, *hash);
                assert!(hashes.iter().all(is_passed), "{key_count} keys");
            }
        }
    }

    #[test]
    fn all_columns_take_under_19_bits_per_key_and_pass_under_1_in_5000() {
        let words = build_filter(&(0..32_768).collect::<Vec<_>>(), MAX_COLUMN_COUNT);
        assert!(words.len() * 64 < 19 * 32_768);
        let passed = (100_000..600_000).filter(|hash| may_contain(&words, MAX_COLUMN_COUNT, *hash));
        assert!(passed.count() < 100);
    }

    #[test]
    fn six_columns_take_under_7_bits_per_key_and_pass_under_2_percent() {
        let words = build_filter(&(0..32_768).collect::<Vec<_>>(), 6);
        assert!(words.len() * 64 < 7 * 32_768);
        let absent_hashes = 100_000..200_000;
        let passed_count = absent_hashes
            .filter(|hash| may_contain(&words, 6, *hash))
            .count();
        assert!(passed_count < 2000, "{passed_count} of 100000");
    }
}
