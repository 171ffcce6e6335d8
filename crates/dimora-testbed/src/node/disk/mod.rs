//! A real directory with injected faults: slow syncs, a full disk, and power loss.
//!
//! Writes go to the real files at once, and an undo log keeps what they replaced until they are
//! synced. A power loss applies the undo log, so the next process finds only synced data and one
//! torn write. A sync that is still in progress has no effect.

#[cfg(test)]
mod tests;
mod undo;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_storage::{Disk, DiskFile, DiskSpace};
use parking_lot::Mutex;
use rustix::io::Errno;

use self::undo::{FileId, UndoLog};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiskFaults {
    pub sync_delay_us: u64,
    pub is_full: bool,
}

#[derive(Default)]
struct State {
    faults: DiskFaults,
    is_powered_off: bool,
    /// `None` in a run without a power loss, which then does not pay for the extra reads.
    undo_log: Option<UndoLog>,
}

#[derive(Clone)]
pub struct FaultDisk {
    disk: Arc<dyn Disk>,
    state: Arc<Mutex<State>>,
}

struct FaultFile {
    owner: FaultDisk,
    id: FileId,
    file: Arc<dyn DiskFile>,
}

impl FaultDisk {
    pub fn new(disk: Arc<dyn Disk>, can_lose_power: bool) -> Self {
        let state = State {
            undo_log: can_lose_power.then(UndoLog::default),
            ..State::default()
        };
        Self {
            disk,
            state: Arc::new(Mutex::new(state)),
        }
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        self.state.lock().faults = faults;
    }

    /// Reverts everything unsynced, and returns the number of changes that this dropped. Every
    /// later change or sync blocks for ever, so the caller has to end the process.
    pub fn cut_power(&self, seed: u64) -> io::Result<usize> {
        let mut state = self.state.lock();
        state.is_powered_off = true;
        state
            .undo_log
            .take()
            .map_or(Ok(0), |log| log.revert_changes(&*self.disk, seed))
    }

    fn lock_state(&self) -> parking_lot::MutexGuard<'_, State> {
        let state = self.state.lock();
        if state.is_powered_off {
            drop(state);
            loop {
                std::thread::park();
            }
        }
        state
    }

    /// Runs `change`, through `track` if there is an undo log. Only then is the lock held.
    fn apply_change<T>(
        &self,
        needs_space: bool,
        change: impl Fn() -> io::Result<T>,
        track: impl FnOnce(&mut UndoLog, &dyn Fn() -> io::Result<T>) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut state = self.lock_state();
        if needs_space && state.faults.is_full {
            return Err(Errno::NOSPC.into());
        }
        if let Some(log) = &mut state.undo_log {
            return track(log, &change);
        }
        drop(state);
        change()
    }

    /// Syncs a file, or the directory if `file` is `None`.
    fn sync_changes(
        &self,
        file: Option<FileId>,
        sync: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let state = self.lock_state();
        let (faults, sequence) = (
            state.faults,
            state.undo_log.as_ref().map(UndoLog::last_sequence),
        );
        drop(state);
        if faults.is_full {
            return Err(Errno::NOSPC.into());
        }
        std::thread::sleep(Duration::from_micros(faults.sync_delay_us));
        sync()?;
        if let Some((log, sequence)) = self.lock_state().undo_log.as_mut().zip(sequence) {
            log.forget_changes(file, sequence);
        }
        Ok(())
    }

    fn wrap_file(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        let id = self
            .lock_state()
            .undo_log
            .as_mut()
            .map_or(0, |log| log.identify_file(name));
        Arc::new(FaultFile {
            owner: self.clone(),
            id,
            file,
        })
    }
}

impl Disk for FaultDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let create = || self.disk.create_file(name);
        let file = self.apply_change(true, create, |log, create| {
            create().inspect(|_| log.record_creation(name))
        })?;
        Ok(self.wrap_file(name, file))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.disk.open_file(name)?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let rename = || self.disk.rename_file(source, target);
        self.apply_change(false, rename, |log, rename| {
            let replaced = self.disk.open_file(target).ok();
            rename().map(|()| log.record_rename(source, target, replaced))
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let remove = || self.disk.remove_file(name);
        self.apply_change(false, remove, |log, remove| {
            let file = self.disk.open_file(name)?;
            remove().map(|()| log.record_removal(name, file))
        })
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.sync_changes(None, || self.disk.sync_directory())
    }

    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        let is_full = self.lock_state().faults.is_full;
        let exhaust = |space| {
            if is_full {
                DiskSpace {
                    available_bytes: 0,
                    ..space
                }
            } else {
                space
            }
        };
        Ok(self.disk.get_space()?.map(exhaust))
    }
}

impl FaultFile {
    fn apply_write(
        &self,
        offset: u64,
        length: usize,
        write: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        self.owner.apply_change(true, write, |log, write| {
            log.record_overwrite(self.id, &self.file, offset, Some(length))?;
            write()
        })
    }
}

impl DiskFile for FaultFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.apply_write(offset, bytes.len(), || self.file.write_at(offset, bytes))
    }

    fn write_uncached_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.apply_write(offset, bytes.len(), || {
            self.file.write_uncached_at(offset, bytes)
        })
    }

    fn release_cache(&self) {
        self.file.release_cache();
    }

    fn prefetch(&self, offsets: Range<u64>) {
        self.file.prefetch(offsets);
    }

    fn disable_read_ahead(&self) {
        self.file.disable_read_ahead();
    }

    fn get_size(&self) -> io::Result<u64> {
        self.file.get_size()
    }

    fn get_file_id(&self) -> io::Result<u128> {
        self.file.get_file_id()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let resize = || self.file.set_size(size);
        self.owner.apply_change(false, resize, |log, resize| {
            log.record_overwrite(self.id, &self.file, size, None)?;
            resize()
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.owner.sync_changes(Some(self.id), || self.file.sync())
    }
}
