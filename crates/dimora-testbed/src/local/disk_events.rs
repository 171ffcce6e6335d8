//! Events that change a node's data directory from outside the node.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::{Rng, RngExt};
use rustix::fs::{Advice, fadvise};

/// A flip is aimed at a byte that is not zero, because preallocated space holds no data.
const MAX_DRAW_COUNT: usize = 1000;

fn list_files(directory: &Path) -> io::Result<Vec<(PathBuf, fs::Metadata)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match entry.metadata()? {
            metadata if metadata.is_dir() => files.extend(list_files(&entry.path())?),
            metadata => files.push((entry.path(), metadata)),
        }
    }
    files.sort_by(|first, second| first.0.cmp(&second.0));
    Ok(files)
}

/// Returns the allocated size of the files, or 0 if `directory` does not exist.
pub fn measure_directory_bytes(directory: &Path) -> u64 {
    list_files(directory)
        .unwrap_or_default()
        .iter()
        .map(|(_, metadata)| metadata.blocks() * 512)
        .sum()
}

pub fn remove_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)
    } else {
        Ok(())
    }
}

/// Evicts the files from the page cache. Dirty pages cannot be evicted, so they are written first.
pub fn evict_directory(directory: &Path) -> io::Result<()> {
    if !directory.exists() {
        return Ok(());
    }
    let evict_file = |path: PathBuf| -> io::Result<()> {
        let file = fs::File::open(path)?;
        file.sync_data()?;
        Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
    };
    for entry in fs::read_dir(directory)? {
        match evict_file(entry?.path()) {
            // A running node removes files meanwhile.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
    }
    Ok(())
}

/// Replaces `target` with a copy of `source`.
pub fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    let files = list_files(source)?;
    remove_directory(target)?;
    for (path, metadata) in files {
        let copy = target.join(path.strip_prefix(source).map_err(io::Error::other)?);
        fs::create_dir_all(copy.parent().unwrap_or(target))?;
        // Only the preloaded files, which never change, have several links.
        if metadata.nlink() > 1 {
            fs::hard_link(path, copy)?;
        } else {
            fs::copy(path, copy)?;
        }
    }
    Ok(())
}

/// Flips `bit_count` bits. Every file is equally likely, or the small ones would never be hit.
/// If `is_preloaded`, it spares the files that nodes share, and those that no replay could rebuild.
pub fn corrupt_directory(
    directory: &Path,
    bit_count: u32,
    is_preloaded: bool,
    rng: &mut impl Rng,
) -> io::Result<()> {
    let mut files = list_files(directory)?;
    files.retain(|(_, metadata)| metadata.len() > 0);
    if is_preloaded {
        files.retain(|(path, metadata)| {
            let is_needed =
                path.extension() == Some("pages".as_ref()) || path.ends_with("checkpoint");
            metadata.nlink() == 1 && !is_needed
        });
    }
    for _ in (0..bit_count).take_while(|_| !files.is_empty()) {
        let (path, metadata) = &files[rng.random_range(0..files.len())];
        let file = OpenOptions::new().read(true).write(true).open(path)?;
        let (mut offset, mut byte) = (0, [0]);
        for _ in 0..MAX_DRAW_COUNT {
            offset = rng.random_range(0..metadata.len());
            file.read_exact_at(&mut byte, offset)?;
            if byte != [0] {
                break;
            }
        }
        file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
    }
    Ok(())
}
