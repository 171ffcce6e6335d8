//! A data directory whose bytes are altered and whose checksums are then made valid again, as in a
//! backup from an untrusted source. The simulator covers damage that the checksums detect.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use dimora_sim::SimulatedDisk;
use dimora_storage::{Disk, Store, VerifyOptions, verify_ledger};
use dimora_types::*;

use crate::Target;
use crate::samples::*;
use crate::stored_ledger::{BLOCK_COUNT, BLOCKS, build_options, build_store};

/// The input is a list of patches: an index among the checksummed regions (u16), an offset in the
/// region (u16), and the bits to flip.
pub const DATA_DIRECTORY: Target = Target {
    name: "data_directory",
    check_input: check_directory,
    build_seeds: || vec![Vec::new(), vec![0; PATCH_BYTES], vec![0; 4 * PATCH_BYTES]],
};

const PATCH_BYTES: usize = 5;
const SALT_RANGE: Range<usize> = 44..52;
const BUCKET_COVERED_BYTES: usize = 60;

/// Bytes of one file, and the CRC-32 that covers them, the file's salt and `offset`.
struct Region {
    file_index: usize,
    offset: usize,
    covered: Range<usize>,
    checksum_offset: usize,
}

struct Image {
    files: Vec<(String, Vec<u8>)>,
    regions: Vec<Region>,
}

static IMAGE: LazyLock<Image> = LazyLock::new(|| build_image().expect("the store works"));

impl Region {
    fn compute_checksum(&self, file: &[u8]) -> Option<[u8; 4]> {
        let salt = u64::from_le_bytes(file.get(SALT_RANGE)?.try_into().ok()?);
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&(salt ^ self.offset as u64).to_le_bytes());
        hasher.update(file.get(self.covered.clone())?);
        Some(hasher.finalize().to_le_bytes())
    }
}

/// Tries the layouts of a record and of an index bucket at every offset.
fn find_regions(file_index: usize, file: &[u8]) -> impl Iterator<Item = Region> {
    let candidates = file
        .windows(8)
        .enumerate()
        .flat_map(move |(offset, bytes)| {
            let length = u32::from_le_bytes([bytes[4], bytes[5], bytes[6], bytes[7]]) as usize;
            let bucket_end = offset + BUCKET_COVERED_BYTES;
            [
                (offset + 4..offset + 9 + length, offset),
                (offset..bucket_end, bucket_end),
            ]
            .map(|(covered, checksum_offset)| Region {
                file_index,
                offset,
                covered,
                checksum_offset,
            })
        });
    candidates.filter(|region| {
        region
            .compute_checksum(file)
            .is_some_and(|sum| file[region.checksum_offset..].starts_with(&sum))
    })
}

fn build_image() -> Result<Image, Box<dyn std::error::Error>> {
    let disk = Arc::new(SimulatedDisk::default());
    let store = build_store(disk.clone())?;
    store.writer.close()?;

    let (mut names, mut files, mut regions) = (disk.list_files()?, Vec::new(), Vec::new());
    names.sort();
    for name in names {
        let file = disk.open_file(&name)?;
        let mut bytes = vec![0; file.get_size()? as usize];
        file.read_at(0, &mut bytes)?;
        regions.extend(find_regions(files.len(), &bytes));
        let has_region = regions
            .last()
            .is_some_and(|region| region.file_index == files.len());
        assert!(
            has_region || bytes.len() < 64,
            "the checksum layout of {name} has changed"
        );
        files.push((name, bytes));
    }
    Ok(Image { files, regions })
}

fn build_disk(input: &[u8]) -> std::io::Result<Arc<SimulatedDisk>> {
    let mut files = IMAGE.files.clone();
    for patch in input.chunks_exact(PATCH_BYTES) {
        let [index, offset] =
            [0, 2].map(|at| usize::from(u16::from_le_bytes([patch[at], patch[at + 1]])));
        let region = &IMAGE.regions[index % IMAGE.regions.len()];
        let file = &mut files[region.file_index].1;
        file[region.covered.start + offset % region.covered.len()] ^= patch[4];
        let checksum = region
            .compute_checksum(file)
            .expect("the region is inside the file");
        file[region.checksum_offset..][..4].copy_from_slice(&checksum);
    }
    let disk = Arc::new(SimulatedDisk::default());
    for (name, bytes) in files {
        disk.create_file(&name)?.write_at(0, &bytes)?;
    }
    Ok(disk)
}

/// Any operation may fail, and none may panic.
fn check_directory(input: &[u8]) -> bool {
    let disk = build_disk(input).expect("the simulated disk works");
    // Verification writes its indexes to a real directory, which is too slow for every input.
    let is_verified = input.first().is_some_and(|byte| byte % 16 != 0)
        || verify_ledger(
            disk.clone(),
            &CLUSTER.file,
            VerifyOptions::default(),
            |_, _| {},
        )
        .is_ok();
    let Ok(mut store) = Store::open(disk, &CLUSTER.file, build_options()) else {
        return false;
    };
    let mut is_readable = store.reader.read_evidence(View(0), 4).is_ok();
    for height in 1..=BLOCK_COUNT {
        is_readable &=
            store.reader.read_block(height).is_ok() & store.reader.read_certificate(height).is_ok();
        is_readable &= store.reader.read_outcomes(height..height + 1).is_ok();
    }
    for bank in [1, 2].map(BankId) {
        let range = HistoryRange {
            bank,
            currency: Currency::EUR,
            first_sequence: 1,
            entry_count: 90,
        };
        is_readable &= store.reader.read_history(&range).is_ok();
    }
    let is_executed = store
        .executor
        .execute(&BLOCKS[BLOCK_COUNT as usize])
        .is_ok();
    is_verified & is_readable & is_executed & store.executor.write_checkpoint().is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "opens the directory about 56,000 times, which takes minutes"]
    fn no_single_altered_byte_causes_a_panic() {
        let mut refused_count = 0;
        for (index, region) in (0u16..).zip(&IMAGE.regions) {
            for offset in 0..region.covered.len() as u16 {
                for mask in [0x01, 0xc0] {
                    let patch = [&index.to_le_bytes()[..], &offset.to_le_bytes(), &[mask]].concat();
                    refused_count += usize::from(!check_directory(&patch));
                }
            }
        }
        assert!(refused_count > 0, "the patches do not reach the store");
    }
}
