//! Replacement evidence: one file per view, written with the next checkpoint.
//!
//! Every correct node stores the same evidence for a view, so a file that is ahead of the
//! checkpoint is harmless.

use std::collections::BTreeMap;

use dimora_types::{Evidence, View};

use crate::directory::{DataDirectory, NamePattern};
use crate::error::{Result, tolerate_damage};

pub(crate) const EVIDENCE_NAMES: NamePattern = NamePattern {
    prefix: "evidence",
    extension: "dat",
};

/// The views that have evidence, with the evidence itself until it is in a file.
pub(crate) struct EvidenceSet(BTreeMap<View, Option<Box<Evidence>>>);

impl EvidenceSet {
    /// Removes damaged files, which would make every later backup invalid. They are not rebuilt,
    /// because that takes an execution of the whole log, and the other nodes serve the evidence.
    pub(super) fn open(directory: &DataDirectory) -> Result<Self> {
        let mut views = BTreeMap::new();
        for view in directory.list_numbers(EVIDENCE_NAMES)? {
            let name = EVIDENCE_NAMES.format_name(view);
            if tolerate_damage(directory.read_value::<Evidence>(&name))?.is_some() {
                views.insert(View(view), None);
            } else {
                directory.remove_file(&name)?;
            }
        }
        Ok(Self(views))
    }

    pub(super) fn insert(&mut self, view: View, evidence: Evidence) {
        self.0.insert(view, Some(Box::new(evidence)));
    }

    pub(super) fn list_unsaved(&self) -> Vec<(View, Evidence)> {
        let entries = self.0.iter();
        entries
            .filter_map(|(view, evidence)| Some((*view, *evidence.clone()?)))
            .collect()
    }

    pub(super) fn mark_saved(&mut self, views: &[View]) {
        self.0.extend(views.iter().map(|view| (*view, None)));
    }

    /// Returns up to `limit` views from `first_view`, each with its evidence if it has no file yet.
    pub fn list_views(&self, first_view: View, limit: usize) -> Vec<(View, Option<Box<Evidence>>)> {
        let entries = self.0.range(first_view..).take(limit);
        entries
            .map(|(view, evidence)| (*view, evidence.clone()))
            .collect()
    }
}
