//! Replacement evidence: one file per view, written with the next checkpoint.
//!
//! Every correct node stores the same evidence for a view, so a file that is ahead of the
//! checkpoint is harmless.

use std::collections::BTreeMap;

use dimora_types::{Evidence, View};
use parking_lot::Mutex;

use super::ReadableState;
use crate::directory::{DataDirectory, NamePattern};
use crate::error::{Result, StorageError, tolerate_damage};

pub(crate) const EVIDENCE_NAMES: NamePattern = NamePattern {
    prefix: "evidence",
    extension: "dat",
};

/// The views that have evidence, with the evidence itself until it is in a file.
#[derive(Default)]
pub(crate) struct EvidenceSet(BTreeMap<View, Option<Box<Evidence>>>);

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
        readable.lock().evidence.0.insert(view, None);
    }
    Ok(())
}

impl EvidenceSet {
    /// Sets damaged files aside, and returns true if there was one. An unreadable file stays for the
    /// next start.
    pub(super) fn open(directory: &DataDirectory) -> Result<(Self, bool)> {
        let (mut views, mut is_damaged) = (BTreeMap::new(), false);
        for view in directory.list_numbers(EVIDENCE_NAMES)? {
            let result = load_evidence(directory, View(view), None);
            let is_unreadable = result.as_ref().is_err_and(StorageError::is_unreadable);
            if tolerate_damage(result)?.is_some() {
                views.insert(View(view), None);
            } else if !is_unreadable {
                directory.quarantine_file(&EVIDENCE_NAMES.format_name(view))?;
                is_damaged = true;
            }
        }
        Ok((Self(views), is_damaged))
    }

    pub(super) fn count_files(&self) -> u64 {
        self.0.values().filter(|it| it.is_none()).count() as u64
    }

    pub(super) fn contains(&self, view: View) -> bool {
        self.0.contains_key(&view)
    }

    pub fn insert(&mut self, view: View, evidence: Evidence) {
        self.0.insert(view, Some(Box::new(evidence)));
    }

    fn list_unsaved(&self) -> Vec<(View, Evidence)> {
        let entries = self.0.iter();
        entries
            .filter_map(|(view, evidence)| Some((*view, *evidence.clone()?)))
            .collect()
    }

    /// Returns up to `limit` views from `first_view`, each with its evidence if it has no file yet.
    pub fn list_views(&self, first_view: View, limit: usize) -> Vec<(View, Option<Box<Evidence>>)> {
        let entries = self.0.range(first_view..).take(limit);
        entries
            .map(|(view, evidence)| (*view, evidence.clone()))
            .collect()
    }
}
