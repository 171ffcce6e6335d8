//! Changes to the files of a store that need to know their names or their format.

use dimora_storage::Disk;

use super::SimulatedDisk;
use crate::random::Random;

/// In a file with one value: the offsets of the salt, of the record's checksum, of the bytes that
/// the checksum covers, and of the value. `docs/storage.md` has the format.
const SALT_OFFSET: usize = 44;
const CHECKSUM_OFFSET: usize = 56;
const COVERED_OFFSET: usize = 60;
const VALUE_OFFSET: usize = 65;

/// A smaller segment may hold a single group commit.
const MIN_SEGMENT_BYTES: usize = 4096;

impl SimulatedDisk {
    /// Returns another disk with the same content.
    pub fn fork_disk(&self) -> Self {
        let disk = Self::default();
        disk.restore_image(self.copy_image());
        disk
    }

    fn edit_file(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let image = &mut self.lock_state().image;
        if let Some(inode) = image.entries.get(name).copied() {
            edit(&mut image.get_inode(inode).content);
        }
    }

    /// Flips a bit of the value in the file `name`, if that exists, and corrects the checksum.
    pub(crate) fn forge_value(&self, name: &str, random: &mut Random) {
        self.edit_file(name, |bytes| {
            let Some(salt) = bytes.get(SALT_OFFSET..).and_then(|it| it.first_chunk()) else {
                return;
            };
            let seed = u64::from_le_bytes(*salt) ^ CHECKSUM_OFFSET as u64;
            let offset = VALUE_OFFSET + random.draw_index(bytes.len() - VALUE_OFFSET);
            bytes[offset] ^= 1 << random.draw_index(8);
            let checksum =
                crc32fast::hash(&[&seed.to_le_bytes(), &bytes[COVERED_OFFSET..]].concat());
            bytes[CHECKSUM_OFFSET..COVERED_OFFSET].copy_from_slice(&checksum.to_le_bytes());
        });
    }

    /// Cuts a random file at a random byte.
    pub(crate) fn truncate_file(&self, random: &mut Random) {
        for name in random.choose_subset(self.list_files().unwrap_or_default(), 1) {
            self.edit_file(&name, |bytes| {
                bytes.truncate(random.draw_index(bytes.len() + 1))
            });
        }
    }

    /// Flips a bit in the first half of a log segment. That loses no vote, since votes are in the
    /// journal, and it cannot be mistaken for a torn write. Returns false if the segment is too small.
    pub(crate) fn flip_log_bit(&self, random: &mut Random) -> bool {
        let mut names = self.list_files().unwrap_or_default();
        names.retain(|name| name.starts_with("segment-") && name.ends_with(".log"));
        let mut is_flipped = false;
        for name in random.choose_subset(names, 1) {
            self.edit_file(&name, |bytes| {
                is_flipped = bytes.len() >= MIN_SEGMENT_BYTES;
                if is_flipped {
                    let offset = random.draw_index(bytes.len() / 2);
                    bytes[offset] ^= 1 << random.draw_index(8);
                }
            });
        }
        is_flipped
    }
}
