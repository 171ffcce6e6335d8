//! Sequences of Borsh values in a private temporary file, so that memory does not depend on the
//! size of an import.

use std::io::{self, BufReader, Read, Seek};

use borsh::BorshDeserialize;

/// A larger spool moves to an unnamed temporary file.
pub const MAX_MEMORY_SPOOL_BYTES: usize = 1 << 20;
/// The expected number of keys in memory during one pass of a search for equal keys.
pub const KEYS_PER_PASS: u64 = 400_000;

/// Iterates over the first `count` values.
pub fn read_spool<T: BorshDeserialize>(
    mut spool: impl Read + Seek,
    count: u64,
) -> io::Result<impl Iterator<Item = io::Result<T>>> {
    spool.rewind()?;
    let mut reader = BufReader::new(spool);
    Ok((0..count).map(move |_| T::deserialize_reader(&mut reader)))
}
