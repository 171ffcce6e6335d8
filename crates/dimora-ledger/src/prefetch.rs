//! Software prefetches. They change no value, and an address outside every allocation is ignored.
//!
//! Each stage of execution reads what another core has written, and writes to memory that another core
//! has freed. The hardware prefetcher stops at each page, and a load that misses blocks retirement.

use branches::{prefetch_read_data, prefetch_write_data};
use dimora_types::SignedRequest;

/// The number of loop iterations by which a prefetch precedes its use.
pub const PREFETCH_DISTANCE: usize = 12;

const CACHE_LINE_BYTES: usize = 64;
const STREAM_DISTANCE_BYTES: usize = 1024;

/// The `LOCALITY` of `branches` for the first-level cache.
const FIRST_LEVEL: i32 = 0;

/// Prefetches each cache line of `value`.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        prefetch_read_data::<_, FIRST_LEVEL>(start.wrapping_add(offset));
    }
    if size_of::<T>() > align_of::<T>() {
        prefetch_read_data::<_, FIRST_LEVEL>(start.wrapping_add(size_of::<T>() - 1));
    }
}

/// Prefetches the first `LINE_COUNT` cache lines from the start of `values`.
#[inline(always)]
pub fn prefetch_lines<const LINE_COUNT: usize, T>(values: &[T]) {
    for index in 0..LINE_COUNT {
        let start = values.as_ptr().wrapping_byte_add(index * CACHE_LINE_BYTES);
        prefetch_read_data::<_, FIRST_LEVEL>(start);
    }
}

/// For a loop that reads a slice in order, and has reached `element`.
#[inline(always)]
pub fn prefetch_later_elements<T>(element: &T) {
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        let start = std::ptr::from_ref(element).wrapping_byte_add(STREAM_DISTANCE_BYTES + offset);
        prefetch_read_data::<_, FIRST_LEVEL>(start);
    }
}

/// For a loop that appends one element, or up to a cache line, to the vector that holds `values`.
#[inline(always)]
pub fn prefetch_spare_capacity<T>(values: &[T]) {
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        let end = values.as_ptr_range().end;
        prefetch_write_data::<_, FIRST_LEVEL>(
            end.wrapping_byte_add(STREAM_DISTANCE_BYTES + offset),
        );
    }
}

/// Prefetches the first bytes of `request`, which are all of a short transfer, and the rows after it in its batch.
#[inline(always)]
pub fn prefetch_request(request: &SignedRequest) {
    prefetch_later_elements(request);
    let (sender, content) = request.split_body();
    prefetch_lines::<1, _>(sender);
    prefetch_lines::<3, _>(content);
}
