//! Replacement evidence: one file per view, written with the next checkpoint.
//!
//! Every correct node stores the same evidence for a view, so a file that is ahead of the
//! checkpoint is harmless.

use std::collections::{BTreeMap, BTreeSet};

use dimora_types::{Evidence, View};
use parking_lot::Mutex;

use super::ReadableState;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::EVIDENCE_NAMES;

#[derive(Default)]
pub(crate) struct EvidenceSet {
    /// The views that have evidence, with the evidence itself until it is in a file.
    views: BTreeMap<View, Option<Box<Evidence>>>,
    /// The views whose file could not be read, or that only the ledger lists, even from a pruned block.
    pub missing_views: BTreeSet<View>,
    /// The views whose file exists, and was unreadable at the start.
    unread_views: Vec<View>,
}

/// Returns `unsaved`, or else reads the file of `view`.
pub(crate) fn load_evidence(
    directory: &DataDirectory,
    view: View,
    unsaved: Option<Box<Evidence>>,
) -> Result<Evidence> {
    match unsaved {
        Some(evidence) => Ok(*evidence),
        None => directory.read_value(&EVIDENCE_NAMES.format_name(view.0)),
    }
}

/// Writes the files of the evidence that has none.
pub(super) fn save_evidence(readable: &Mutex<ReadableState>) -> Result<()> {
    let state = readable.lock();
    let (directory, unsaved) = (state.directory.clone(), state.evidence.list_unsaved());
    drop(state);
    for (view, evidence) in unsaved {
        directory.write_value(&EVIDENCE_NAMES.format_name(view.0), &evidence)?;
        readable.lock().evidence.views.insert(view, None);
    }
    Ok(())
}

/// Accepts the file of each missing view that is intact now.
pub(crate) fn reread_evidence(readable: &Mutex<ReadableState>) {
    let state = readable.lock();
    let (directory, views) = (
        state.directory.clone(),
        state.evidence.missing_views.clone(),
    );
    drop(state);
    for view in views {
        if load_evidence(&directory, view, None).is_ok() {
            let evidence = &mut readable.lock().evidence;
            evidence.views.entry(view).or_default();
            evidence.missing_views.remove(&view);
        }
    }
}

impl EvidenceSet {
    /// Sets damaged files aside, and returns true if there was one. An unreadable file stays for
    /// [`reread_evidence`].
    pub(super) fn open(directory: &DataDirectory) -> Result<(Self, bool)> {
        let (mut set, mut is_damaged) = (Self::default(), false);
        for view in directory.list_numbers(EVIDENCE_NAMES)? {
            let result = load_evidence(directory, View(view), None);
            let is_unreadable = result.as_ref().is_err_and(StorageError::is_unreadable);
            if tolerate_damage(result)?.is_some() {
                set.views.insert(View(view), None);
            } else if is_unreadable {
                set.missing_views.insert(View(view));
                set.unread_views.push(View(view));
            } else {
                directory.quarantine_file(&EVIDENCE_NAMES.format_name(view))?;
                is_damaged = true;
            }
        }
        Ok((set, is_damaged))
    }

    /// An unreadable file counts, since it is not gone.
    pub(super) fn count_files(&self) -> u64 {
        let is_unlisted = |view: &&View| !matches!(self.views.get(view), Some(None));
        let unread_count = self.unread_views.iter().filter(is_unlisted).count();
        (unread_count + self.views.values().filter(|it| it.is_none()).count()) as u64
    }

    pub fn is_incomplete(&self) -> bool {
        !self.missing_views.is_empty()
    }

    pub(super) fn record_missing_views(&mut self, ledger_views: impl Iterator<Item = View>) {
        let views = ledger_views.filter(|view| !self.views.contains_key(view));
        self.missing_views.extend(views);
    }

    pub fn insert(&mut self, view: View, evidence: Evidence) {
        self.views.insert(view, Some(Box::new(evidence)));
        self.missing_views.remove(&view);
    }

    pub fn list_saved_views(&self) -> Vec<View> {
        let saved = self.views.iter().filter(|(_, unsaved)| unsaved.is_none());
        saved.map(|(view, _)| *view).collect()
    }

    fn list_unsaved(&self) -> Vec<(View, Evidence)> {
        let entries = self.views.iter();
        entries
            .filter_map(|(view, evidence)| Some((*view, *evidence.clone()?)))
            .collect()
    }

    /// Returns up to `limit` views from `first_view`, each with its evidence if it has no file yet.
    pub fn list_views(&self, first_view: View, limit: usize) -> Vec<(View, Option<Box<Evidence>>)> {
        let entries = self.views.range(first_view..).take(limit);
        entries
            .map(|(view, evidence)| (*view, evidence.clone()))
            .collect()
    }
}
