//! What the store knows to be damaged, missing or stalled.

use dimora_types::{Height, Timestamp};

use super::Reader;
use crate::error::{Result, catch_damage};

impl Reader {
    /// The damaged or missing block for which execution waits until a peer has supplied it.
    pub fn get_awaited_height(&self) -> Option<Height> {
        self.state.damage.get_awaited_height()
    }

    /// A block from [`Self::get_first_height`] on that the scrub has found damaged or missing, and that
    /// no repair has supplied yet.
    pub fn get_damaged_height(&self) -> Option<Height> {
        self.state.damage.find_block(self.get_first_height())
    }

    /// Returns true once a scrub pass has visited every file. Until then damage may be unreported.
    pub fn has_scrubbed_all(&self) -> bool {
        self.state.damage.has_scrubbed_all()
    }

    /// Returns true while entries or evidence are lost, or entries are unreadable. Pruning is no loss.
    pub fn is_history_incomplete(&self) -> bool {
        self.state.history.lock_entries().get_first_intact_height() > self.get_first_height()
    }

    /// Returns true from a read error in the history until the scrub has read that run, or it is replaced.
    pub fn has_history_read_error(&self) -> bool {
        self.state.history.lock_entries().has_read_error()
    }

    /// Returns true if an absent entry may be lost instead of pruned. An unreadable one is not absent.
    pub(super) fn has_lost_history(&self) -> bool {
        let first_height = self.get_first_retained_height();
        self.state.history.lock_entries().get_max_lost_height() >= first_height
    }

    /// Returns true from the scrub's finding until the rebuild has replaced the damaged pages, or until
    /// they expire. It covers the permanent log too.
    pub fn is_id_log_damaged(&self) -> bool {
        let files = self.state.checkpoint.list_page_files();
        self.is_awaiting_pages()
            || (files.iter()).any(|file| self.state.damage.contains_page_file(file.id()))
    }

    /// Returns true while execution waits for pages from a peer. [`Self::get_awaited_height`] names block 1
    /// meanwhile, but the node needs that only if no peer has the pages.
    pub fn is_awaiting_pages(&self) -> bool {
        self.state.damage.is_awaiting_pages()
    }

    /// How often the start and the scrub have found damage, a query a read error, or a check a deleted file.
    /// A torn last commit is none, and neither are the blocks that a restored node lacks.
    pub fn get_damage_count(&self) -> u64 {
        let disk = self.log.directory.restoring_disk.as_ref();
        self.state.damage.get_finding_count() + disk.map_or(0, |it| it.get_loss_count())
    }

    /// Returns true while a file that another process has deleted or replaced cannot be written again.
    pub fn has_missing_file(&self) -> bool {
        let disk = self.log.directory.restoring_disk.as_ref();
        disk.is_some_and(|it| it.has_missing_file())
    }

    /// Returns true while a call to the archive has lasted over [`crate::StoreOptions::archive_timeout`].
    pub fn is_archive_stalled(&self) -> bool {
        (self.settings.archive_disk.as_ref()).is_some_and(|disk| disk.is_stalled())
    }

    /// When the last complete backup began, as of [`crate::Maintenance::read_backup_time`].
    pub fn get_last_backup_time(&self) -> Option<Timestamp> {
        *self.last_backup_time.lock()
    }

    /// Converts damage to `None`, and has the history and the evidence rebuilt.
    pub(super) fn record_damage<T>(&self, result: Result<T>) -> Result<Option<T>> {
        let result = catch_damage(result)?;
        if let Err(error) = &result {
            let last_height = self.get_last_height();
            let is_new_read_error = self
                .state
                .history
                .lock_entries()
                .record_damage(error, last_height);
            // The count starts a scrub pass, which finds out when a read error has passed.
            if is_new_read_error {
                self.state.damage.count_finding();
            }
        }
        Ok(result.ok())
    }
}
