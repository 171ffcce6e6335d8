//! Replacement evidence: one file per view, written with the next checkpoint.
//!
//! Every correct node stores the same evidence for a view, so a file that is ahead of the
//! checkpoint is harmless.

use std::collections::{BTreeMap, BTreeSet};

use dimora_types::{Evidence, View};
use parking_lot::Mutex;

use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::EVIDENCE_NAMES;

/// No lock is held during I/O.
pub(crate) struct EvidenceStore {
    directory: DataDirectory,
    views: Mutex<Views>,
}

#[derive(Default)]
struct Views {
    /// The views that have evidence, with the evidence itself until it is in a file.
    stored: BTreeMap<View, Option<Box<Evidence>>>,
    /// The views whose file could not be read, or that only the ledger lists, even from a pruned block.
    missing: BTreeSet<View>,
    /// The views whose file exists, and was unreadable at the start.
    unread: Vec<View>,
}

pub(crate) fn read_evidence_file(directory: &DataDirectory, view: View) -> Result<Evidence> {
    directory.read_value(&EVIDENCE_NAMES.format_name(view.0))
}

impl EvidenceStore {
    pub(super) fn new(directory: &DataDirectory) -> Self {
        Self {
            directory: directory.clone(),
            views: Mutex::default(),
        }
    }

    /// Sets damaged files aside, and returns true if there was one. An unreadable file stays for
    /// [`Self::reread_missing_views`].
    pub(super) fn open(directory: &DataDirectory) -> Result<(Self, bool)> {
        let mut store = Self::new(directory);
        let views = store.views.get_mut();
        let mut is_damaged = false;
        for view in directory.list_numbers(EVIDENCE_NAMES)? {
            let result = read_evidence_file(directory, View(view));
            let is_unreadable = result.as_ref().is_err_and(StorageError::is_unreadable);
            if tolerate_damage(result)?.is_some() {
                views.stored.insert(View(view), None);
            } else if is_unreadable {
                views.missing.insert(View(view));
                views.unread.push(View(view));
            } else {
                directory.quarantine_file(&EVIDENCE_NAMES.format_name(view))?;
                is_damaged = true;
            }
        }
        Ok((store, is_damaged))
    }

    pub fn load_evidence(&self, view: View) -> Result<Evidence> {
        let unsaved = self.views.lock().stored.get(&view).cloned().flatten();
        match unsaved {
            Some(evidence) => Ok(*evidence),
            None => read_evidence_file(&self.directory, view),
        }
    }

    pub fn insert(&self, view: View, evidence: Evidence) {
        let mut views = self.views.lock();
        views.stored.insert(view, Some(Box::new(evidence)));
        views.missing.remove(&view);
    }

    /// Writes the files of the evidence that has none.
    pub(super) fn save_evidence(&self) -> Result<()> {
        let unsaved: Vec<_> = (self.views.lock().stored.iter())
            .filter_map(|(view, evidence)| Some((*view, evidence.clone()?)))
            .collect();
        for (view, evidence) in unsaved {
            (self.directory).write_value(&EVIDENCE_NAMES.format_name(view.0), &evidence)?;
            self.views.lock().stored.insert(view, None);
        }
        Ok(())
    }

    /// Accepts the file of each missing view that is intact now.
    pub fn reread_missing_views(&self) {
        let missing_views = self.views.lock().missing.clone();
        for view in missing_views {
            if read_evidence_file(&self.directory, view).is_ok() {
                let mut views = self.views.lock();
                views.stored.entry(view).or_default();
                views.missing.remove(&view);
            }
        }
    }

    /// An unreadable file counts, since it is not gone.
    pub(super) fn count_files(&self) -> u64 {
        let views = self.views.lock();
        let is_unlisted = |view: &&View| !matches!(views.stored.get(view), Some(None));
        let unread_count = views.unread.iter().filter(is_unlisted).count();
        (unread_count + views.stored.values().filter(|it| it.is_none()).count()) as u64
    }

    pub fn is_incomplete(&self) -> bool {
        !self.views.lock().missing.is_empty()
    }

    pub fn list_missing_views(&self) -> Vec<View> {
        self.views.lock().missing.iter().copied().collect()
    }

    /// Returns true unless `view` was known to be missing.
    pub fn record_missing_view(&self, view: View) -> bool {
        self.views.lock().missing.insert(view)
    }

    /// Records those of `ledger_views` that have no evidence here.
    pub(super) fn record_unstored_views(&self, ledger_views: impl Iterator<Item = View>) {
        let Views {
            stored, missing, ..
        } = &mut *self.views.lock();
        missing.extend(ledger_views.filter(|view| !stored.contains_key(view)));
    }

    pub(super) fn clear_missing_views(&self) {
        self.views.lock().missing.clear();
    }

    pub fn list_saved_views(&self) -> Vec<View> {
        let views = self.views.lock();
        let saved = views.stored.iter().filter(|(_, unsaved)| unsaved.is_none());
        saved.map(|(view, _)| *view).collect()
    }

    /// Returns up to `limit` views from `first_view`.
    pub fn list_views(&self, first_view: View, limit: usize) -> Vec<View> {
        let views = self.views.lock();
        let entries = views.stored.range(first_view..).take(limit);
        entries.map(|(view, _)| *view).collect()
    }
}
