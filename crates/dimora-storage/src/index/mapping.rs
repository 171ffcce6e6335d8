//! Zeroed memory for a large filter or table. It returns to the kernel when it is dropped, which the allocator's would
//! not, and it uses huge pages, because a lookup of a small page nearly always misses the TLB.

use std::io;
use std::ops::{Deref, DerefMut, Range};

use memmap2::MmapMut;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const CACHE_LINE_BYTES: usize = 64;

pub(crate) struct Mapping {
    memory: MmapMut,
    /// Starts in the first cache line of a huge page. The rest of `memory` is never touched, and so never resident.
    range: Range<usize>,
}

impl Mapping {
    /// The byte at `aligned_offset` starts a cache line.
    pub fn allocate(size_bytes: usize, aligned_offset: usize) -> io::Result<Self> {
        let padding_bytes = aligned_offset.next_multiple_of(CACHE_LINE_BYTES) - aligned_offset;
        let memory = MmapMut::map_anon(padding_bytes + size_bytes + HUGE_PAGE_BYTES)?;
        let address = memory.as_ptr().addr();
        let start = address.next_multiple_of(HUGE_PAGE_BYTES) - address;
        // A kernel that refuses the advice uses small pages.
        #[cfg(target_os = "linux")]
        {
            use memmap2::Advice::{HugePage, NoHugePage};
            // A kernel that uses huge pages unasked would round each of the many filters up to one.
            drop(memory.advise(NoHugePage));
            drop(memory.advise_range(HugePage, start, size_bytes - size_bytes % HUGE_PAGE_BYTES));
        }
        Ok(Self {
            memory,
            range: start + padding_bytes..start + padding_bytes + size_bytes,
        })
    }
}

impl Deref for Mapping {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.memory[self.range.clone()]
    }
}

impl DerefMut for Mapping {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.range.clone()]
    }
}
