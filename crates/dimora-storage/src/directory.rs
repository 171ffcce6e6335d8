//! The files of one cluster's data directory.
//!
//! A file is written under a temporary name and renamed once it is durable, so a file that has
//! its final name and an invalid beginning is damaged, never torn.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Digest, encode};
use siphasher::sip::SipHasher13;

use crate::disk::{Disk, DiskFile};
use crate::error::{IoContext, Result, tolerate_damage};
use crate::record::{FILE_HEADER_BYTES, RecordFile, RecordKind};

const TEMPORARY_SUFFIX: &str = ".tmp";
/// A copy is synced in steps of this size, so that it does not delay the syncs of the log.
const COPY_CHUNK_BYTES: u64 = 4 << 20;
const DIRECTORY_NAME: &str = "the data directory";

#[derive(Clone)]
pub(crate) struct DataDirectory {
    pub disk: Arc<dyn Disk>,
    cluster_id: Digest,
    seed: u128,
    created_file_count: Arc<AtomicU64>,
}

/// The names `<prefix>-<number>.<extension>`, with the number padded so that they sort.
#[derive(Clone, Copy)]
pub(crate) struct NamePattern {
    pub prefix: &'static str,
    pub extension: &'static str,
}

impl NamePattern {
    pub fn format_name(self, number: u64) -> String {
        format!("{}-{number:012}.{}", self.prefix, self.extension)
    }

    pub fn parse_name(self, name: &str) -> Option<u64> {
        let rest = name.strip_prefix(self.prefix)?.strip_prefix('-')?;
        rest.strip_suffix(self.extension)?
            .strip_suffix('.')?
            .parse()
            .ok()
    }
}

impl DataDirectory {
    /// The salts of new files derive from `seed`.
    pub fn new(disk: Arc<dyn Disk>, cluster_id: Digest, seed: u128) -> Self {
        Self {
            disk,
            cluster_id,
            seed,
            created_file_count: Arc::default(),
        }
    }

    /// Returns another directory of the same cluster.
    pub fn with_disk(&self, disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            ..self.clone()
        }
    }

    pub fn list_files(&self) -> Result<Vec<String>> {
        let mut names = self.disk.list_files().add_context("list", DIRECTORY_NAME)?;
        names.sort_unstable();
        Ok(names)
    }

    pub fn contains_file(&self, name: &str) -> Result<bool> {
        Ok(self.list_files()?.iter().any(|other| other == name))
    }

    /// Returns the numbers of the files that match `pattern`, in ascending order.
    pub fn list_numbers(&self, pattern: NamePattern) -> Result<Vec<u64>> {
        let names = self.list_files()?;
        let mut numbers: Vec<_> = names
            .iter()
            .filter_map(|name| pattern.parse_name(name))
            .collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn open_file(&self, name: &str) -> Result<RecordFile> {
        let file = self.disk.open_file(name).add_context("open", name)?;
        RecordFile::open(name, file, self.cluster_id)
    }

    /// Creates a file that has a temporary name until [`Self::publish_file`].
    pub fn create_file(&self, name: &str) -> Result<RecordFile> {
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        self.remove_file(&temporary_name)?;
        let file = self
            .disk
            .create_file(&temporary_name)
            .add_context("create", name)?;
        self.initialize_file(name, file, 0)
    }

    /// Starts a new file on the blocks of `spare_name`, which is created if it does not exist. The
    /// caller renames it to `name`.
    pub fn reuse_file(&self, spare_name: &str, name: &str) -> Result<RecordFile> {
        let previous_salt = if self.contains_file(spare_name)? {
            tolerate_damage(self.open_file(spare_name))?.map(|spare| spare.salt)
        } else {
            None
        };
        let file = if previous_salt.is_some() {
            self.disk.open_file(spare_name)
        } else {
            self.remove_file(spare_name)?;
            self.disk.create_file(spare_name)
        };
        self.initialize_file(
            name,
            file.add_context("open", spare_name)?,
            previous_salt.unwrap_or(0),
        )
    }

    /// The salt depends on `previous_salt`, so that old content stays invalid even if a seed repeats.
    fn initialize_file(
        &self,
        name: &str,
        file: Arc<dyn DiskFile>,
        previous_salt: u64,
    ) -> Result<RecordFile> {
        let number = self.created_file_count.fetch_add(1, Ordering::Relaxed);
        let salt = SipHasher13::new_with_key(&self.seed.to_le_bytes())
            .hash(&encode(&(number, previous_salt)));
        RecordFile::initialize(name, file, self.cluster_id, salt)
    }

    /// Makes a created file durable under its name, atomically replacing any earlier file.
    pub fn publish_file(&self, file: &RecordFile) -> Result<()> {
        file.sync()?;
        self.rename_file(&format!("{}{TEMPORARY_SUFFIX}", file.name), &file.name)
    }

    /// Durably copies `source` into this directory, up to its size at the call.
    pub fn copy_file(&self, source: &RecordFile) -> Result<u64> {
        let (size, target) = (source.get_size()?, self.create_file(&source.name)?);
        for offset in (0..size).step_by(COPY_CHUNK_BYTES as usize) {
            let length = COPY_CHUNK_BYTES.min(size - offset) as usize;
            target.write_at(offset, &source.read_bytes(offset, length)?)?;
            target.sync()?;
        }
        self.publish_file(&target)?;
        Ok(size)
    }

    /// Renames a file durably.
    pub fn rename_file(&self, source: &str, target: &str) -> Result<()> {
        self.disk
            .rename_file(source, target)
            .add_context("rename", source)?;
        self.sync()
    }

    /// Removes a file if it exists. The removal is durable after the next [`Self::sync`].
    pub fn remove_file(&self, name: &str) -> Result<()> {
        match self.disk.remove_file(name) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            other => other.add_context("remove", name),
        }
    }

    pub fn remove_temporary_files(&self) -> Result<()> {
        let names = self.list_files()?;
        let mut temporary_names = names.iter().filter(|name| name.ends_with(TEMPORARY_SUFFIX));
        temporary_names.try_for_each(|name| self.remove_file(name))
    }

    pub fn sync(&self) -> Result<()> {
        self.disk
            .sync_directory()
            .add_context("sync", DIRECTORY_NAME)
    }

    /// Atomically and durably writes a file that holds one value.
    pub fn write_value<T: BorshSerialize + ?Sized>(&self, name: &str, value: &T) -> Result<()> {
        let file = self.create_file(name)?;
        let mut buffer = Vec::new();
        file.encode_record(&mut buffer, FILE_HEADER_BYTES, RecordKind::Value, value);
        file.write_at(FILE_HEADER_BYTES, &buffer)?;
        self.publish_file(&file)
    }

    pub fn read_value<T: BorshDeserialize>(&self, name: &str) -> Result<T> {
        self.open_file(name)?
            .read_value(FILE_HEADER_BYTES, RecordKind::Value)
    }
}
