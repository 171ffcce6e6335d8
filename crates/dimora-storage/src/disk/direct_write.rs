//! Writes that bypass the page cache.
//!
//! A virtual machine may have to fault on its host for each new page of that cache, which took up to 80% of a
//! core at 100 MB/s. Only whole blocks are written directly. The two partial ones go through the cache, so the
//! file has the same size and content as after an ordinary write.

use std::cell::RefCell;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use rustix::fs::OFlags;

use crate::index::Mapping;

/// A multiple of the alignment that common devices require.
const BLOCK_BYTES: usize = 4096;

/// A direct write waits for the device once more, which is not worth the pages of a smaller write.
const MIN_DIRECT_BYTES: usize = 128 << 10;

const BUFFER_BYTES: usize = 4 << 20;

thread_local! {
    /// It is aligned, and allocated at the thread's first direct write.
    static BUFFER: RefCell<Option<Mapping>> = const { RefCell::new(None) };
}

pub(super) fn write_uncached(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    // The flag belongs to the open file description, which readers share, so this needs another one.
    let mut options = OpenOptions::new();
    options
        .write(true)
        .custom_flags(OFlags::DIRECT.bits() as i32);
    let open_direct = || {
        options
            .open(format!("/proc/self/fd/{}", file.as_raw_fd()))
            .ok()
    };
    let Some(direct_file) = (bytes.len() >= MIN_DIRECT_BYTES)
        .then(open_direct)
        .flatten()
    else {
        return file.write_all_at(bytes, offset);
    };
    let (head, rest) =
        bytes.split_at((offset.next_multiple_of(BLOCK_BYTES as u64) - offset) as usize);
    let (blocks, tail) = rest.split_at(rest.len() - rest.len() % BLOCK_BYTES);
    file.write_all_at(head, offset)?;
    let mut offset = offset + head.len() as u64;
    for piece in blocks.chunks(BUFFER_BYTES) {
        match write_blocks(&direct_file, offset, piece) {
            // The file system needs a greater alignment.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                file.write_all_at(piece, offset)?
            }
            result => result?,
        }
        offset += piece.len() as u64;
    }
    file.write_all_at(tail, offset)
}

fn write_blocks(direct_file: &File, offset: u64, blocks: &[u8]) -> io::Result<()> {
    BUFFER.with_borrow_mut(|buffer| {
        let buffer = match buffer {
            Some(buffer) => buffer,
            None => buffer.insert(Mapping::allocate(BUFFER_BYTES, 0)?),
        };
        buffer[..blocks.len()].copy_from_slice(blocks);
        direct_file.write_all_at(&buffer[..blocks.len()], offset)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reads in between fill the page cache up to the end of the file.
    #[test]
    fn appends_of_any_alignment_give_the_content_of_ordinary_writes() {
        let (file, mut expected) = (tempfile::tempfile().unwrap(), Vec::new());
        let lengths = [
            MIN_DIRECT_BYTES,
            1,
            MIN_DIRECT_BYTES + 4095,
            5000,
            BUFFER_BYTES + 9000,
        ];
        for (index, length) in lengths.into_iter().cycle().take(12).enumerate() {
            let bytes = Vec::from_iter((0..length).map(|it| (it % 251 + index) as u8));
            write_uncached(&file, expected.len() as u64, &bytes).unwrap();
            expected.extend(bytes);
            assert_eq!(file.metadata().unwrap().len(), expected.len() as u64);
            let mut content = vec![0; expected.len()];
            file.read_exact_at(&mut content, 0).unwrap();
            assert!(content == expected, "after write {index}");
        }
    }
}
