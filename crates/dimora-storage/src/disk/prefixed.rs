//! A [`Disk`] within another, so that unfinished work needs no subdirectory.

use std::io;
use std::sync::Arc;

use super::{Disk, DiskFile, DiskSpace};
use crate::layout::is_managed_file;

/// The store's files on `disk` whose names start with `prefix`, under their names without it.
pub(crate) struct PrefixedDisk {
    pub disk: Arc<dyn Disk>,
    pub prefix: &'static str,
}

impl PrefixedDisk {
    fn add_prefix(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl Disk for PrefixedDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.create_file(&self.add_prefix(name))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open_file(&self.add_prefix(name))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let names = self.disk.list_files()?;
        let own_names = names.iter().filter_map(|it| it.strip_prefix(self.prefix));
        Ok((own_names
            .filter(|name| is_managed_file(name))
            .map(str::to_owned))
        .collect())
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.disk
            .rename_file(&self.add_prefix(source), &self.add_prefix(target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(&self.add_prefix(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        self.disk.get_space()
    }
}
