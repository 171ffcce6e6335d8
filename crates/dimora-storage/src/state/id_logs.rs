//! The id log and the permanent log, which storage treats alike: each has page files and an index.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::Ledger;
use dimora_types::IdLogKind;

use crate::directory::DataDirectory;
use crate::error::Result;
use crate::ids::{
    FlushedIds, IdCheckpoint, IdFlush, IdIndex, IdProber, PageFile, PageFlush, get_id_log,
};
use crate::index::IndexContext;
use crate::options::StoreOptions;

/// One value for each [`IdLogKind`].
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PerLog<T> {
    pub window: T,
    pub permanent: T,
}

impl<T> PerLog<T> {
    pub fn get(&self, log: IdLogKind) -> &T {
        match log {
            IdLogKind::Window => &self.window,
            IdLogKind::Permanent => &self.permanent,
        }
    }

    pub fn get_mut(&mut self, log: IdLogKind) -> &mut T {
        match log {
            IdLogKind::Window => &mut self.window,
            IdLogKind::Permanent => &mut self.permanent,
        }
    }

    fn iter(&self) -> impl Iterator<Item = &T> {
        [&self.window, &self.permanent].into_iter()
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        [&mut self.window, &mut self.permanent].into_iter()
    }
}

impl PerLog<IdIndex> {
    pub fn open(
        context: &IndexContext,
        options: &StoreOptions,
        checkpoints: PerLog<IdCheckpoint>,
        ledger: &Ledger,
    ) -> Result<Self> {
        let open =
            |log, checkpoint| IdIndex::open(context.clone(), log, options, checkpoint, ledger);
        Ok(Self {
            window: open(IdLogKind::Window, checkpoints.window)?,
            permanent: open(IdLogKind::Permanent, checkpoints.permanent)?,
        })
    }

    pub fn get_probers(&self) -> PerLog<IdProber> {
        PerLog {
            window: self.window.get_prober(),
            permanent: self.permanent.get_prober(),
        }
    }

    /// The number of records that are in no run yet. Only a checkpoint lowers it.
    pub fn active_record_count(&self) -> u64 {
        self.iter().map(IdIndex::active_record_count).sum()
    }

    /// Returns true if opening has built runs, which a crash before the next checkpoint would lose.
    pub fn is_rebuilt(&self) -> bool {
        self.iter().any(IdIndex::is_rebuilt)
    }

    /// Returns the files of the last checkpoint, by ascending id.
    pub fn list_page_files(&self) -> Vec<PageFile> {
        self.iter().flat_map(IdIndex::page_files).cloned().collect()
    }

    /// Each log has the whole `budget_bytes`, so that a large one does not leave the other unverified.
    pub fn verify_newest_files(&self, budget_bytes: u64) -> Result<()> {
        self.iter()
            .try_for_each(|index| index.verify_newest_files(budget_bytes))
    }

    pub fn advance_merges(&mut self) -> Result<()> {
        self.iter_mut().try_for_each(IdIndex::advance_merges)
    }

    pub fn stop_merges(&mut self) {
        self.iter_mut().for_each(IdIndex::stop_merges);
    }

    /// The previous flush must have been finished.
    pub fn start_flush(&mut self, ledger: &Ledger) -> PerLog<IdFlush> {
        let mut start_flush = |log| {
            self.get_mut(log)
                .start_flush(get_id_log(ledger, log), ledger.time())
        };
        PerLog {
            window: start_flush(IdLogKind::Window),
            permanent: start_flush(IdLogKind::Permanent),
        }
    }

    /// Like [`Self::start_flush`], for the pages alone.
    pub fn start_page_flush(&mut self, ledger: &Ledger) -> PerLog<PageFlush> {
        let mut start_flush = |log| self.get_mut(log).start_page_flush(get_id_log(ledger, log));
        PerLog {
            window: start_flush(IdLogKind::Window),
            permanent: start_flush(IdLogKind::Permanent),
        }
    }

    pub fn finish_flush(&mut self, flushed: FlushedLogs) {
        self.window.finish_flush(flushed.window);
        self.permanent.finish_flush(flushed.permanent);
    }
}

/// What a flush has written, for the indexes to take over.
pub(crate) type FlushedLogs = PerLog<FlushedIds>;

impl FlushedLogs {
    /// Returns the files by ascending id.
    pub fn list_page_files(&self) -> Vec<PageFile> {
        self.iter().flat_map(|it| &it.files).cloned().collect()
    }
}

impl PerLog<PageFlush> {
    pub fn write_files(self, directory: &DataDirectory) -> Result<FlushedLogs> {
        Ok(PerLog {
            window: FlushedIds::from_pages(self.window.write_files_early(directory)?),
            permanent: FlushedIds::from_pages(self.permanent.write_files_early(directory)?),
        })
    }
}

impl PerLog<IdFlush> {
    /// Makes the new pages and runs durable, and sets `checkpoints` to what lists them.
    pub fn write_files(&mut self, checkpoints: &mut PerLog<IdCheckpoint>) -> Result<FlushedLogs> {
        let mut write_files = |log| -> Result<FlushedIds> {
            let (checkpoint, flushed) = self.get_mut(log).write_files()?;
            *checkpoints.get_mut(log) = checkpoint;
            Ok(flushed)
        };
        Ok(PerLog {
            window: write_files(IdLogKind::Window)?,
            permanent: write_files(IdLogKind::Permanent)?,
        })
    }

    /// The checkpoint must be durable.
    pub fn remove_obsolete_files(&self) -> Result<()> {
        self.iter().try_for_each(IdFlush::remove_obsolete_files)
    }
}
