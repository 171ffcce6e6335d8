//! The files of one cluster's data directory.
//!
//! A file is written under a temporary name and renamed once it is durable, so a file that has
//! its final name and an invalid beginning is damaged, never torn.

mod value_writer;
mod values;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use dimora_types::{Digest, IdLogKind, encode};
use siphasher::sip::SipHasher13;
pub(crate) use values::read_either_copy;

use crate::disk::{
    Disk, DiskFile, PrefixedDisk, RestoringDisk, contains_file, copy_content, quarantine_file,
    remove_file,
};
use crate::error::{IoContext, Result, tolerate_damage};
use crate::layout::{
    CHECKPOINT_NAME, JOURNAL_NAME, NamePattern, SEGMENT_NAMES, TEMPORARY_SUFFIX, get_run_names,
    is_managed_file,
};
use crate::record::RecordFile;

const DIRECTORY_NAME: &str = "the data directory";

#[derive(Clone)]
pub(crate) struct DataDirectory {
    pub disk: Arc<dyn Disk>,
    /// The names of the index runs that are opened and created through this handle.
    pub run_names: NamePattern,
    /// The same as `disk`, if this is the data directory of a running store.
    pub restoring_disk: Option<Arc<RestoringDisk>>,
    cluster_id: Digest,
    seed: u128,
    created_file_count: Arc<AtomicU64>,
}

impl DataDirectory {
    /// The salts of new files derive from `seed`.
    pub fn new(disk: Arc<dyn Disk>, cluster_id: Digest, seed: u128) -> Self {
        Self {
            disk,
            run_names: get_run_names(IdLogKind::Window),
            restoring_disk: None,
            cluster_id,
            seed,
            created_file_count: Arc::default(),
        }
    }

    /// Returns another directory of the same cluster.
    pub fn with_disk(&self, disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            restoring_disk: None,
            ..self.clone()
        }
    }

    /// Returns this directory with protection against the deletion and the replacement of its open files.
    pub fn with_restoration(&self) -> Self {
        let disk = Arc::new(RestoringDisk::new(self.disk.clone()));
        Self {
            restoring_disk: Some(disk.clone()),
            ..self.with_disk(disk)
        }
    }

    /// Writes the open files again that another process has deleted or replaced. Returns false, and
    /// logs the cause, if one is still missing. Its handle works meanwhile.
    pub fn restore_open_files(&self) -> bool {
        (self.restoring_disk.as_ref()).is_none_or(|disk| disk.restore_files())
    }

    /// Returns the files whose names start with `prefix` as a directory of their own.
    pub fn with_prefix(&self, prefix: &'static str) -> Self {
        let disk = self.disk.clone();
        self.with_disk(Arc::new(PrefixedDisk { disk, prefix }))
    }

    pub fn with_run_names(&self, run_names: NamePattern) -> Self {
        Self {
            run_names,
            ..self.clone()
        }
    }

    pub fn list_files(&self) -> Result<Vec<String>> {
        let mut names = self.disk.list_files().add_context("list", DIRECTORY_NAME)?;
        names.sort_unstable();
        Ok(names)
    }

    pub fn contains_file(&self, name: &str) -> Result<bool> {
        contains_file(&*self.disk, name).add_context("open", name)
    }

    /// Returns the total size of the files whose names pass `is_counted`.
    pub fn measure_files(&self, is_counted: impl Fn(&str) -> bool) -> Result<u64> {
        let names = self.list_files()?;
        let counted_names = names.iter().filter(|name| is_counted(name));
        counted_names.map(|name| self.measure_file(name)).sum()
    }

    /// It reads no content, so the file may be damaged.
    pub fn measure_file(&self, name: &str) -> Result<u64> {
        let size = self.disk.open_file(name).and_then(|file| file.get_size());
        size.add_context("read the size of", name)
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

    /// Returns the highest version among the journal, the checkpoint and the newest segment, or 0. It
    /// fails if one belongs to another cluster or has an unknown version.
    pub fn read_newest_version(&self) -> Result<u32> {
        let segment_height = self.list_numbers(SEGMENT_NAMES)?.pop();
        let segment_name = segment_height.map(|height| SEGMENT_NAMES.format_name(height));
        let mut version = 0;
        for name in [JOURNAL_NAME, CHECKPOINT_NAME]
            .into_iter()
            .chain(segment_name.as_deref())
        {
            match self.open_file(name) {
                Err(error) if error.is_damage() => {}
                file => version = version.max(file?.version),
            }
        }
        Ok(version)
    }

    /// Opens the file of `handle` again, and writes its header anew unless it is intact and has the same salt.
    /// Fails if the store has replaced the file.
    pub fn repair_header(&self, handle: &RecordFile) -> Result<RecordFile> {
        let name = &handle.name;
        let file = self.disk.open_file(name).add_context("open", name)?;
        if file.get_file_id().add_context("open", name)? != handle.get_file_id()? {
            return Err(handle.report_damage(0));
        }
        match tolerate_damage(RecordFile::open(name, file.clone(), self.cluster_id))? {
            Some(opened) if opened.salt == handle.salt => Ok(opened),
            _ => RecordFile::initialize(name, file, self.cluster_id, handle.salt),
        }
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

    /// Changes the name under which a created file will be published.
    pub fn rename_temporary_file(&self, file: &mut RecordFile, name: String) -> Result<()> {
        let [source, target] = [&file.name, &name].map(|it| format!("{it}{TEMPORARY_SUFFIX}"));
        self.rename_without_sync(&source, &target)?;
        file.name = name;
        Ok(())
    }

    /// Makes a created file durable under its name, atomically replacing any earlier file.
    pub fn publish_file(&self, file: &RecordFile) -> Result<()> {
        file.sync()?;
        self.rename_file(&format!("{}{TEMPORARY_SUFFIX}", file.name), &file.name)
    }

    /// Durably copies `source` into this directory, up to its size at the call. An unreadable sector is an error.
    pub fn copy_file(&self, source: &RecordFile) -> Result<u64> {
        self.copy_file_as(source, &source.name)
    }

    pub fn copy_file_as(&self, source: &RecordFile, name: &str) -> Result<u64> {
        let target = self.create_copy(source, name)?;
        self.publish_file(&target)?;
        target.get_size()
    }

    /// Writes a synced copy of `source`, which has a temporary name until [`Self::publish_file`].
    pub fn create_copy(&self, source: &RecordFile, name: &str) -> Result<RecordFile> {
        let (size, target) = (source.get_size()?, self.create_file(name)?);
        copy_content(size, |offset, length| {
            target.write_at(offset, &source.read_bytes(offset, length)?)?;
            target.sync()
        })?;
        Ok(target)
    }

    /// Renames a file durably.
    pub fn rename_file(&self, source: &str, target: &str) -> Result<()> {
        self.disk
            .rename_file(source, target)
            .add_context("rename", source)?;
        self.sync()
    }

    /// The rename is durable after the next [`Self::sync`].
    pub fn rename_without_sync(&self, source: &str, target: &str) -> Result<()> {
        let result = self.disk.rename_file(source, target);
        result.add_context("rename", source)
    }

    /// Removes a file if it exists. The removal is durable after the next [`Self::sync`].
    pub fn remove_file(&self, name: &str) -> Result<()> {
        remove_file(&*self.disk, name).add_context("remove", name)
    }

    /// Durably gives a file the suffix `.damaged` if it exists.
    pub fn quarantine_file(&self, name: &str) -> Result<()> {
        if quarantine_file(&*self.disk, name).add_context("rename", name)? {
            self.sync()?;
        }
        Ok(())
    }

    pub fn remove_all_files(&self) -> Result<()> {
        let names = self.list_files()?;
        names.iter().try_for_each(|name| self.remove_file(name))
    }

    /// Removes a file that was created as `name`, unless it has been published.
    pub fn remove_temporary_file(&self, name: &str) -> Result<()> {
        self.remove_file(&format!("{name}{TEMPORARY_SUFFIX}"))
    }

    pub fn remove_temporary_files(&self) -> Result<()> {
        let names = self.list_files()?;
        let mut temporary_names = names
            .iter()
            .filter(|name| name.ends_with(TEMPORARY_SUFFIX) && is_managed_file(name));
        temporary_names.try_for_each(|name| self.remove_file(name))
    }

    pub fn sync(&self) -> Result<()> {
        self.disk
            .sync_directory()
            .add_context("sync", DIRECTORY_NAME)
    }
}
