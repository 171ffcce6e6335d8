//! The content of a simulated disk, as the process sees it and as a power loss would leave it.
//!
//! This is the weakest behaviour that the `Disk` trait allows: any subset of the unsynced changes
//! survives, and an unsynced write is torn at any byte.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::random::Random;

#[derive(Clone, Debug)]
pub enum FileChange {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl FileChange {
    fn apply_to(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => {
                let end = offset + bytes.len();
                content.resize(content.len().max(end), 0);
                content[*offset..end].copy_from_slice(bytes);
            }
            Self::Resize(size) => content.resize(*size, 0),
        }
    }

    /// Returns the parts of this change that reached the medium before the power failed.
    fn tear(self, random: &mut Random) -> Vec<Self> {
        let Self::Write { offset, bytes } = self else {
            return if random.draw_bool(0.5) {
                vec![self]
            } else {
                vec![]
            };
        };
        let split = random.draw_index(bytes.len() + 1);
        let prefix = Self::Write {
            offset,
            bytes: bytes[..split].to_vec(),
        };
        let suffix = Self::Write {
            offset: offset + split,
            bytes: bytes[split..].to_vec(),
        };
        // The new size may be durable although the data is not, which reads as zeros.
        let extension = Self::Write {
            offset: offset + bytes.len(),
            bytes: vec![],
        };
        match random.draw_index(6) {
            0 => vec![],
            1 => vec![prefix],
            2 => vec![prefix, extension],
            3 => vec![suffix],
            _ => vec![prefix, suffix],
        }
    }
}

/// An unsynced change, with what it takes to undo it.
#[derive(Clone, Debug)]
struct UnsyncedChange {
    change: FileChange,
    previous_size: usize,
    /// Restores the bytes that `change` overwrote or cut off.
    restoration: FileChange,
}

#[derive(Clone, Debug, Default)]
pub struct Inode {
    pub content: Vec<u8>,
    unsynced_changes: Vec<UnsyncedChange>,
    /// Each open file holds a clone.
    pub reference: Arc<()>,
}

impl Inode {
    pub fn apply_change(&mut self, change: FileChange) {
        let previous_size = self.content.len();
        let (start, end) = match &change {
            FileChange::Write { offset, bytes } => (*offset, offset + bytes.len()),
            FileChange::Resize(size) => (*size, usize::MAX),
        };
        let offset = start.min(previous_size);
        let bytes = self.content[offset..end.min(previous_size)].to_vec();
        change.apply_to(&mut self.content);
        let restoration = FileChange::Write { offset, bytes };
        self.unsynced_changes.push(UnsyncedChange {
            change,
            previous_size,
            restoration,
        });
    }

    pub fn sync_content(&mut self) {
        self.unsynced_changes.clear();
    }

    /// Returns the content to its last synced state, and returns the changes made since.
    fn undo_changes(&mut self) -> Vec<FileChange> {
        for unsynced in self.unsynced_changes.iter().rev() {
            self.content.resize(unsynced.previous_size, 0);
            unsynced.restoration.apply_to(&mut self.content);
        }
        self.unsynced_changes
            .drain(..)
            .map(|unsynced| unsynced.change)
            .collect()
    }
}

/// One atomic change: a creation, a removal, or a rename, which is both.
#[derive(Clone, Debug)]
pub struct DirectoryChange {
    pub removed_name: Option<String>,
    pub added_entry: Option<(String, usize)>,
}

impl DirectoryChange {
    fn apply_to(&self, entries: &mut BTreeMap<String, usize>) {
        if let Some(name) = &self.removed_name {
            entries.remove(name);
        }
        entries.extend(self.added_entry.clone());
    }
}

/// A copy of a whole disk.
#[derive(Clone, Debug, Default)]
pub struct DiskImage {
    pub(super) inodes: BTreeMap<usize, Inode>,
    /// Maps a file name to a key of `inodes`.
    pub(super) entries: BTreeMap<String, usize>,
    synced_entries: BTreeMap<String, usize>,
    unsynced_changes: Vec<DirectoryChange>,
}

impl DiskImage {
    pub(super) fn apply_change(&mut self, change: DirectoryChange) {
        change.apply_to(&mut self.entries);
        self.unsynced_changes.push(change);
    }

    pub(super) fn sync_entries(&mut self) {
        self.unsynced_changes.clear();
        self.synced_entries = self.entries.clone();
        let linked: BTreeSet<usize> = self.entries.values().copied().collect();
        self.inodes
            .retain(|key, inode| linked.contains(key) || Arc::strong_count(&inode.reference) > 1);
    }

    pub(super) fn lose_power(&mut self, random: &mut Random) {
        let loses_everything = random.draw_bool(0.3);
        for change in self.unsynced_changes.drain(..) {
            if !loses_everything && random.draw_bool(0.5) {
                change.apply_to(&mut self.synced_entries);
            }
        }
        self.entries = self.synced_entries.clone();
        for inode in self.inodes.values_mut() {
            for change in inode
                .undo_changes()
                .into_iter()
                .filter(|_| !loses_everything)
            {
                change
                    .tear(random)
                    .iter()
                    .for_each(|part| part.apply_to(&mut inode.content));
            }
        }
    }

    /// Panics unless `key` is in `entries` or belongs to an open file.
    pub(super) fn get_inode(&mut self, key: usize) -> &mut Inode {
        self.inodes
            .get_mut(&key)
            .expect("an inode lives while it is linked or open")
    }

    /// Flips one bit. Every file is equally likely, so that small files are hit too, and the last
    /// 256 bytes are favoured, because damage there resembles a torn write.
    pub(super) fn flip_bit(&mut self, random: &mut Random) {
        let has_content = |inode: &usize| !self.inodes[inode].content.is_empty();
        let candidates: Vec<usize> = self.entries.values().copied().filter(has_content).collect();
        if candidates.is_empty() {
            return;
        }
        let inode = self.get_inode(random.choose_value(&candidates));
        let size = inode.content.len();
        let span = if random.draw_bool(0.25) {
            size.min(256)
        } else {
            size
        };
        let (offset, mask) = (
            size - 1 - random.draw_index(span),
            1 << random.draw_index(8),
        );
        inode.content[offset] ^= mask;
    }
}
