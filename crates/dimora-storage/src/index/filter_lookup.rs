//! One test of a run's filter, in steps, so that the cache misses of many tests overlap.

use super::bucket::{BUCKET_BYTES, Bucket, FilterMask};
use super::ribbon::RibbonLookup;

#[derive(Clone, Copy)]
pub(crate) enum FilterLookup<'a> {
    /// The filter is not in memory, so every hash passes.
    OnDisk,
    Bloom(&'a [u8; BUCKET_BYTES]),
    Ribbon(RibbonLookup<'a>),
}

impl FilterLookup<'_> {
    /// Loads what [`Self::is_match`] reads. A test has too many instructions for the processor to
    /// start the next one's loads meanwhile, and this loop has few.
    pub fn load_all(lookups: impl Iterator<Item = Self>) {
        let load = |lookup: Self| match lookup {
            Self::OnDisk => 0,
            Self::Bloom(bucket) => bucket[0],
            Self::Ribbon(ribbon) => ribbon.load_cache_lines(),
        };
        std::hint::black_box(lookups.map(load).fold(0, |bits, byte| bits ^ byte));
    }

    /// Returns false if the run lacks the hash for which the lookup and `mask` were made.
    #[inline]
    pub fn is_match(&self, mask: &FilterMask) -> bool {
        match self {
            Self::OnDisk => true,
            Self::Bloom(bucket) => Bucket::decode_verified(bucket).may_contain(mask),
            Self::Ribbon(ribbon) => ribbon.is_match(),
        }
    }
}
