//! Keeps the archiver, which may run on its own thread, from a segment that another part rewrites.
//!
//! Nobody waits for a claim. So an archiver that hangs holds up only the segment that it is moving.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use dimora_types::Height;
use parking_lot::Mutex;

use crate::error::{Result, StorageError};

pub(super) struct SegmentClaims {
    claimed_ranges: Mutex<Vec<Range<Height>>>,
    compacted_below: AtomicU64,
}

/// The right to change the files that hold some heights. Dropping it ends the claim.
pub(super) struct Claim<'a> {
    claims: &'a SegmentClaims,
    heights: Range<Height>,
}

impl SegmentClaims {
    pub fn new(compacted_below: Height) -> Self {
        Self {
            claimed_ranges: Mutex::default(),
            compacted_below: AtomicU64::new(compacted_below),
        }
    }

    /// Fails if another claim overlaps `heights`.
    pub fn claim_blocks(&self, heights: &Range<Height>) -> Result<Claim<'_>> {
        let mut ranges = self.claimed_ranges.lock();
        if (ranges.iter()).any(|other| other.start < heights.end && heights.start < other.end) {
            return Err(StorageError::BusySegment(heights.start));
        }
        ranges.push(heights.clone());
        Ok(Claim {
            claims: self,
            heights: heights.clone(),
        })
    }

    /// The segments below this height need no compaction and no table from memory, so they may move.
    pub fn get_compacted_below(&self) -> Height {
        self.compacted_below.load(Ordering::Acquire)
    }

    pub fn set_compacted_below(&self, height: Height) {
        self.compacted_below.store(height, Ordering::Release);
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        (self.claims.claimed_ranges.lock()).retain(|other| *other != self.heights);
    }
}
